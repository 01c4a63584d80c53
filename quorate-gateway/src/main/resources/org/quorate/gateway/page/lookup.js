// Lookup of a key or a transaction ID. It only uses GET, so it never aborts a transaction.

import { createElement, setChildren } from "./dom.js";
import { fetchJson } from "./http.js";
import { formatShard } from "./topology.js";

const ID_PATTERN = /^[\da-f]{8}-[\da-f]{4}-[78][\da-f]{3}-[89ab][\da-f]{3}-[\da-f]{12}$/i;
/** A value with a control character other than a tab or a line break is shown as binary. */
const INVISIBLE_PATTERN = /[^\P{Cc}\t\n\r]/u;

/** What remains of an ID that was copied with a few characters too few or too many. */
const MALFORMED_ID_PATTERN = /^[\da-f]{1,10}(-[\da-f]{3,5}){3}-[\da-f]{0,14}$/i;
/** The layout of a long text in several scripts blocks the page for seconds. */
const MAX_SHOWN_CHARACTER_COUNT = 4096;

let lookupController;

function describeValue({ value, value_base64: base64 }) {
  const bytes =
    base64 === undefined
      ? new TextEncoder().encode(value)
      : Uint8Array.from(atob(base64), (character) => character.charCodeAt(0));
  const isText = base64 === undefined && !INVISIBLE_PATTERN.test(value);
  const parts = isText
    ? Array.from(value)
    : Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0"));
  const shown = parts.slice(0, MAX_SHOWN_CHARACTER_COUNT).join(isText ? "" : " ");
  const limitText =
    parts.length > MAX_SHOWN_CHARACTER_COUNT
      ? `; only the first ${MAX_SHOWN_CHARACTER_COUNT} ${isText ? "characters" : "bytes"} are shown`
      : "";
  return { [isText ? "Value" : "Value, hex"]: shown, Size: `${bytes.length} B${limitText}` };
}

async function describeKey(key, signals) {
  const query = new URLSearchParams({ key, timeout_ms: 5000 });
  const [location, snapshot] = await Promise.all([
    fetchJson(`v1/locate?${query}`, { signals }),
    // The owners matter most when the record cannot be read.
    fetchJson(`v1/snapshot?${query}`, { signals }).catch((error) => ({ error })),
  ]);
  const route = {
    Shard: `${formatShard(location.shard)}, epoch ${location.epoch}`,
    Owners: location.owners.map((owner) => owner.id.slice(0, 8)).join(" "),
  };
  if (snapshot.error) {
    const { status, message } = snapshot.error;
    return {
      Key: key,
      Error: status === 503 ? `The record is unavailable: ${message}` : message,
      ...route,
    };
  }
  const [record] = snapshot.records;
  const content =
    record.value === null
      ? { State: record.version === 0 ? "never written" : "absent" }
      : describeValue(record);
  return { Key: key, ...content, Version: record.version, ...route };
}

async function describeTransaction(text, signals) {
  const id = text.trim();
  if (!ID_PATTERN.test(id)) {
    throw new Error("This is not a transaction ID, such as 01a3f2c4-9b10-7c3e-8d21-5f0e6a7b8c9d.");
  }
  const { outcome, reason } = await fetchJson(`v1/transactions/${id}?timeout_ms=5000`, { signals });
  const unknownText =
    reason === "unavailable"
      ? "unknown: no quorum answered, so it may have committed"
      : "none recorded: running, never used or expired";
  return { Transaction: id, Outcome: outcome === "unknown" ? unknownText : outcome };
}

/** An application may also use an ID as a key, so such a record is shown too. */
async function describeEither(text, signals) {
  const hasValue = (record) => "Size" in record;
  if (!ID_PATTERN.test(text.trim())) {
    const record = await describeKey(text, signals);
    return MALFORMED_ID_PATTERN.test(text.trim()) && !hasValue(record)
      ? {
          Note: "This is not a transaction ID, although it resembles one. It was looked up as a key.",
          ...record,
        }
      : record;
  }
  const [transaction, record] = await Promise.all([
    describeTransaction(text, signals),
    describeKey(text, signals).catch(() => ({})),
  ]);
  // After a revival, a key that was never written has a version too.
  return hasValue(record) ? { ...transaction, ...record } : transaction;
}

function showFields(fields) {
  const rows = Object.entries(fields).flatMap(([name, value]) => [
    createElement("dt", "", name),
    createElement("dd", "", createElement("pre", "", value)),
  ]);
  setChildren("lookup-result", ...rows);
}

export function clearLookup() {
  lookupController?.abort();
  showFields({});
}

export async function runLookup(kind) {
  const input = document.getElementById("lookup-text");
  if (!input.reportValidity()) {
    return;
  }
  const describe = { key: describeKey, transaction: describeTransaction, either: describeEither };
  const startTime = new Date();
  // An abandoned request would hold a connection, and the browser would queue the next behind it.
  lookupController?.abort();
  lookupController = new AbortController();
  const { signal } = lookupController;
  const lookup = describe[kind](input.value, [signal]);
  showFields({ Loading: input.value });
  const fields = await lookup.catch((error) => ({ Error: error.message }));
  if (!signal.aborted) {
    showFields({ ...fields, "As of": startTime.toLocaleString("en-GB") });
  }
}
