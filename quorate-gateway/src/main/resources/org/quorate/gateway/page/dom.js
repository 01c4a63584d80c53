// Helpers of the status page. Strings become text nodes, and are never parsed as HTML.

export const UNKNOWN = "unknown";

/** Characters that a browser does not draw, or that reorder text. Tabs and line feeds are drawn. */
const HIDDEN_CHARACTER = /(?![\t\n])[\p{Cc}\p{Cf}\p{Zl}\p{Zp}\p{DI}]/v;
/** In these sequences such characters shape the text: emoji, and joiners within words. */
const SHAPED_TEXT = /\p{RGI_Emoji}|(?<=[\p{L}\p{M}])(?:\u200c|(?<!\p{ASCII})\u200d)/v;
const HIDDEN_PATTERN = new RegExp(`${SHAPED_TEXT.source}|((?:${HIDDEN_CHARACTER.source})+)`, "gv");

/** Hidden characters in `children` become escapes, marked so that no other text looks the same. */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  for (const child of children.flatMap(escapeHiddenCharacters)) {
    element.append(child);
  }
  return element;
}

function escapeHiddenCharacters(child) {
  if (typeof child !== "string") {
    return child;
  }
  const formatEscape = (character) =>
    character === "\r" ? "\\r" : `\\u{${character.codePointAt(0).toString(16)}}`;
  const parts = [];
  let textStart = 0;
  for (const { 1: hidden, index } of child.matchAll(HIDDEN_PATTERN)) {
    if (hidden) {
      const mark = createElement("mark", "", Array.from(hidden, formatEscape).join(""));
      parts.push(child.slice(textStart, index), mark);
      textStart = index + hidden.length;
    }
  }
  return [...parts, child.slice(textStart)];
}

/** Identifies `element` among its siblings from one refresh to the next, and returns it. */
export function setRowKey(key, element) {
  element.dataset.key = key;
  return element;
}

/** Changes only what differs, so that selected text stays selected. */
export function setChildren(id, ...children) {
  updateChildren(document.getElementById(id), createElement("div", "", ...children));
}

function indexChildren(parent) {
  return new Map(
    [...parent.childNodes].map((child, index) => [
      child.dataset?.key ?? `${child.nodeName} ${index}`,
      child,
    ]),
  );
}

function updateChildren(parent, template) {
  const current = indexChildren(parent);
  const expected = indexChildren(template);
  for (const [key, child] of current) {
    if (!expected.has(key)) {
      child.remove();
    }
  }
  let next = parent.firstChild;
  for (const [key, childTemplate] of expected) {
    const child = current.get(key) ?? childTemplate;
    if (!child.isEqualNode(childTemplate)) {
      updateNode(child, childTemplate);
    }
    if (child === next) {
      next = next.nextSibling;
    } else {
      parent.insertBefore(child, next);
    }
  }
}

function updateNode(node, template) {
  if (node instanceof Text) {
    node.data = template.data;
    return;
  }
  Object.assign(node, { className: template.className, title: template.title });
  node.style.cssText = template.style.cssText;
  updateChildren(node, template);
}

export function setListItems(id, items, emptyText) {
  setChildren(id, ...(items.length > 0 ? items : [createElement("li", "empty", emptyText)]));
}

export function formatNumber(value) {
  return value.toLocaleString("en", { maximumFractionDigits: value < 100 ? 1 : 0 });
}

export function formatDuration(milliseconds) {
  const units = [
    ["d", 86_400_000],
    ["h", 3_600_000],
    ["min", 60_000],
  ];
  const [name, size] = units.find((unit) => milliseconds >= 2 * unit[1]) ?? ["s", 1000];
  return `${Math.floor(milliseconds / size)} ${name}`;
}

export function formatTime(time) {
  return new Date(time).toLocaleTimeString("en-GB");
}
