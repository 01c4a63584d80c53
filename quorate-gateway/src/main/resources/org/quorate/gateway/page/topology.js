// Totals, the shard map, peers and handoffs.

import {
  createElement,
  formatDuration,
  formatNumber,
  formatTime,
  setChildren,
  setListItems,
  setRowKey,
  UNKNOWN,
} from "./dom.js";

const MAX_ROW_COUNT = 512;
const MAX_HANDOFF_COUNT = 100;

export const CLOSURE_REASONS = {
  owners: "waiting for three owners",
  import: "waiting for an import",
  adoption_check: "waiting for the check of its adoption",
};

const CONFLICT_REASON = "its histories conflict, until quorate recover --keep chooses one";

/** The latest epoch seen of each prefix. A restarted gateway may report older ones, or none. */
const previousShards = new Map();
let handoffs = [];

export function formatShard(prefix) {
  return `${prefix}*`;
}

export function renderTopology(status) {
  const healthyCount = status.shards.filter((shard) => shard.has_quorum).length;
  const peers = listPeers(status);
  const departedCount = peers.filter((peer) => peer.hasDeparted).length;
  setChildren(
    "peer-total",
    `${status.reachable_node_count} / ${peers.length}`,
    createElement("small", "", departedCount > 0 ? ` ${departedCount} departed` : ""),
  );
  setChildren(
    "shard-total",
    `${healthyCount} / ${healthyCount + status.shards_without_quorum.length + status.unknown_shards.length}`,
  );
  setChildren("record-total", formatRecordTotal(status));
  const isKnown = status.unknown_shards.length === 0;
  setChildren("fault-tolerance", isKnown ? status.fault_tolerance : UNKNOWN);
  setChildren("zones", describeZones(status));
  renderShards(status);
  renderPeers(peers, status.shards);
  renderHandoffs(status.shards);
}

function describeZones(status) {
  const losses = status.critical_zones.map((zone) => `zone ${zone}`);
  if (status.depends_on_volunteers) {
    losses.push("the volunteers");
  }
  if (losses.length > 0) {
    return `The network would not survive the loss of ${losses.join(", or of ")}.`;
  }
  return status.available ? "The network would survive the loss of any one zone." : "";
}

/** Only an active owner knows how many records its shard has. */
function formatRecordTotal(status) {
  const known = status.shards.filter((shard) => shard.active_owner_count > 0);
  if (known.length === 0) {
    return UNKNOWN;
  }
  const prefixes = new Set(known.map((shard) => shard.shard));
  const isComplete = [...status.shards_without_quorum, ...status.unknown_shards].every((prefix) =>
    prefixes.has(prefix),
  );
  const total = formatNumber(known.reduce((sum, shard) => sum + shard.record_count, 0));
  return isComplete ? total : `at least ${total}`;
}

function listPeers(status) {
  const silentNodes = new Map(status.silent_nodes.map((node) => [node.id, node]));
  const listedIds = new Set(status.nodes.map((node) => node.id));
  const silentAddresses = new Set(status.silent_nodes.map((node) => node.address));
  return [
    ...status.nodes.map((node) => ({ ...silentNodes.get(node.id), ...node })),
    ...status.silent_nodes
      .filter((node) => !listedIds.has(node.id))
      .map((node) => ({ ...node, hasDeparted: true })),
    ...status.unreachable_invite_addresses
      .filter((address) => !silentAddresses.has(address))
      .map((address) => ({ address, warnings: [] })),
  ];
}

/** Puts the problems first, and cuts a long list. */
function orderRows(rows, describeRow) {
  const getRank = (row) => ["bad", "warning", "good"].indexOf(describeRow(row)[0]);
  return rows.toSorted((first, second) => getRank(first) - getRank(second)).slice(0, MAX_ROW_COUNT);
}

function createTile(className, prefix, ...lines) {
  const details = lines.map((line) => createElement("small", "", line));
  const title = createElement("code", "", formatShard(prefix));
  return setRowKey(prefix, createElement("div", `shard ${className}`, title, ...details));
}

function describeShard(shard, unknownShards) {
  if (unknownShards.has(shard.shard)) {
    return ["warning", "unknown"];
  }
  if (!shard.has_quorum && !shard.paused_for_handoff) {
    return ["bad", "no quorum"];
  }
  if (shard.awaits) {
    return ["bad", CLOSURE_REASONS[shard.awaits]];
  }
  if (shard.paused_for_handoff || shard.joining_owner_count > 0) {
    return ["warning", "handoff"];
  }
  return shard.at_target ? ["good", "at target"] : ["warning", "degraded"];
}

function renderShards(status) {
  const unknownShards = new Set(status.unknown_shards);
  const describeRow = (shard) => describeShard(shard, unknownShards);
  const tiles = orderRows(status.shards, describeRow).map((shard) => {
    const [className, state] = describeRow(shard);
    const hasConflict = status.conflicts?.some(
      (branch) => branch.shard.startsWith(shard.shard) || shard.shard.startsWith(branch.shard),
    );
    const tile = createTile(
      className,
      shard.shard,
      `${shard.active_owner_count} of ${shard.owners.length} owners active`,
      shard.active_owner_count > 0
        ? `${formatNumber(shard.record_count)} live or deleted`
        : "records unknown",
      `epoch ${shard.epoch}, ${state}`,
      ...(hasConflict ? [CONFLICT_REASON] : shard.wait_reasons),
    );
    tile.title = shard.owners.map((owner) => `${owner.id.slice(0, 8)} ${owner.address}`).join("\n");
    return tile;
  });
  const routed = new Set(status.shards.map((shard) => shard.shard));
  const unrouted = status.shards_without_quorum.filter((prefix) => !routed.has(prefix));
  setChildren(
    "shard-map",
    ...unrouted.map((prefix) => createTile("bad", prefix, "no known route")),
    ...tiles,
  );
}

function describePeer(node) {
  if (node.hasDeparted) {
    return ["warning", "departed"];
  }
  if (!node.reachable) {
    return ["bad", ["unreachable", ...node.warnings].join(": ")];
  }
  if (node.warnings.length > 0) {
    return ["warning", node.warnings.join(" ")];
  }
  if (!node.eligible && node.eligibility_wait_ms > 0) {
    return ["warning", `may take shards in ${formatDuration(node.eligibility_wait_ms)}`];
  }
  return node.eligible ? ["good", "up"] : ["warning", "not eligible"];
}

function formatPresence(node) {
  if (node.reachable) {
    return formatDuration(node.uptime_ms);
  }
  return node.last_seen ? `last seen ${formatTime(node.last_seen)}` : "–";
}

function renderPeers(peers, shards) {
  const ownerships = Map.groupBy(
    shards.flatMap((shard) => shard.owners),
    (owner) => owner.id,
  );
  const nodes = peers.toSorted((first, second) =>
    first.address.localeCompare(second.address, "en", { numeric: true }),
  );
  const rows = orderRows(nodes, describePeer).map((node) => {
    const [className, state] = describePeer(node);
    const cells = [
      createElement("code", "", node.id?.slice(0, 8) ?? "–"),
      createElement("code", "", node.address),
      createElement("span", `status ${className}`, state),
      node.id ? (ownerships.get(node.id)?.length ?? 0) : "–",
      node.lock_count ?? "–",
      formatPresence(node),
      node.volunteer ? `${node.zone}, volunteer` : (node.zone ?? "–"),
      node.subject || "–",
    ];
    const row = createElement("tr", "", ...cells.map((cell) => createElement("td", "", cell)));
    return setRowKey(node.id ?? node.address, row);
  });
  setChildren("peers", ...rows);
}

function listMissingOwners(shard, other) {
  const otherIds = new Set(other.owners.map((owner) => owner.id));
  return shard.owners
    .filter((owner) => !otherIds.has(owner.id))
    .map((owner) => owner.id.slice(0, 8));
}

function describeHandoff(shard) {
  let previous;
  for (let length = shard.shard.length; length >= 0 && !previous; length--) {
    previous = previousShards.get(shard.shard.slice(0, length));
  }
  if (!previous || (previous.shard === shard.shard && previous.epoch >= shard.epoch)) {
    return null;
  }
  const changes = [
    ...(previous.shard === shard.shard ? [] : [`split from ${formatShard(previous.shard)}`]),
    ...listMissingOwners(shard, previous).map((id) => `+${id}`),
    ...listMissingOwners(previous, shard).map((id) => `−${id}`),
  ];
  return ` epoch ${shard.epoch}: ${changes.join(", ") || "same peers"}`;
}

function createHandoffItem({ label, shard, description }) {
  const item = createElement(
    "li",
    "",
    createElement("time", "", label),
    createElement("code", "", formatShard(shard.shard)),
    description,
  );
  return setRowKey(item.textContent, item);
}

function renderHandoffs(shards) {
  const label = formatTime(Date.now());
  const finished = shards
    .map((shard) => ({ label, shard, description: describeHandoff(shard) }))
    .filter((handoff) => handoff.description);
  handoffs = [...finished, ...handoffs].slice(0, MAX_HANDOFF_COUNT);
  for (const shard of shards) {
    if (shard.epoch > (previousShards.get(shard.shard)?.epoch ?? -1)) {
      previousShards.set(shard.shard, shard);
    }
  }
  const running = shards
    .filter((shard) => shard.joining_owner_count > 0)
    .map((shard) => ({
      label: "running",
      shard,
      description: ` epoch ${shard.epoch}: ${shard.joining_owner_count} joining`,
    }));
  setListItems("handoffs", [...running, ...handoffs].map(createHandoffItem), "None so far.");
}
