// Lookup of a key or a transaction ID. It only uses GET, so it never aborts a transaction.

import { createElement, setChildren } from "./dom.js";
import { fetchJson } from "./http.js";
import { formatShard } from "./topology.js";

const ID_PATTERN = /^[\da-f]{8}-[\da-f]{4}-[78][\da-f]{3}-[89ab][\da-f]{3}-[\da-f]{12}$/i;
/** A value with a control character other than a tab or a line break is shown as binary. */
const INVISIBLE_PATTERN = /[^\P{Cc}\t\n\r]/u;

let latestLookup;

function describeValue({ value, value_base64: base64 }) {
  const bytes =
    base64 === undefined
      ? new TextEncoder().encode(value)
      : Uint8Array.from(atob(base64), (character) => character.charCodeAt(0));
  const content =
    base64 === undefined && !INVISIBLE_PATTERN.test(value)
      ? { Value: value }
      : { "Value, hex": Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join(" ") };
  return { ...content, Size: `${bytes.length} B` };
}

async function describeKey(key) {
  const query = new URLSearchParams({ key, timeout_ms: 5000 });
  const [location, snapshot] = await Promise.all([
    fetchJson(`v1/locate?${query}`),
    // The owners matter most when the record cannot be read.
    fetchJson(`v1/snapshot?${query}`).catch((error) => ({ error })),
  ]);
  const route = {
    Shard: `${formatShard(location.shard)}, epoch ${location.epoch}`,
    Owners: location.owners.map((owner) => owner.id.slice(0, 8)).join(" "),
  };
  if (snapshot.error) {
    return { Key: key, Error: snapshot.error.message, ...route };
  }
  const [record] = snapshot.records;
  const content =
    record.value === null
      ? { State: record.version === 0 ? "never written" : "absent" }
      : describeValue(record);
  return { Key: key, ...content, Version: record.version, ...route };
}

async function describeTransaction(text) {
  const id = text.trim();
  if (!ID_PATTERN.test(id)) {
    throw new Error("This is not a transaction ID, such as 01a3f2c4-9b10-7c3e-8d21-5f0e6a7b8c9d.");
  }
  const { outcome, reason } = await fetchJson(`v1/transactions/${id}?timeout_ms=5000`);
  const unknownText =
    reason === "unavailable"
      ? "unknown: no quorum answered, so it may have committed"
      : "none recorded: running, never used or expired";
  return { Transaction: id, Outcome: outcome === "unknown" ? unknownText : outcome };
}

/** An application may also use an ID as a key, so such a record is shown too. */
async function describeEither(text) {
  if (!ID_PATTERN.test(text.trim())) {
    return describeKey(text);
  }
  const [transaction, record] = await Promise.all([
    describeTransaction(text),
    describeKey(text).catch(() => ({})),
  ]);
  return record.Version ? { ...transaction, ...record } : transaction;
}

function showFields(fields) {
  const rows = Object.entries(fields).flatMap(([name, value]) => [
    createElement("dt", "", name),
    createElement("dd", "", createElement("pre", "", value)),
  ]);
  setChildren("lookup-result", ...rows);
}

export function clearLookup() {
  latestLookup = undefined;
  showFields({});
}

export async function runLookup(kind) {
  const input = document.getElementById("lookup-text");
  if (!input.reportValidity()) {
    return;
  }
  const describe = { key: describeKey, transaction: describeTransaction, either: describeEither };
  const startTime = new Date();
  const lookup = describe[kind](input.value);
  latestLookup = lookup;
  showFields({ Loading: input.value });
  const fields = await lookup.catch((error) => ({ Error: error.message }));
  if (lookup === latestLookup) {
    showFields({ ...fields, "As of": startTime.toLocaleString("en-GB") });
  }
}
