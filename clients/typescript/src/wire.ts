// The gateway's JSON forms.

import type {
  Addition,
  ChangeEvent,
  ChangePage,
  ProcedureValue,
  Snapshot,
  TransactionRequest,
  Value,
  VersionedValue,
} from "./types.js";

interface RecordJson {
  key: string;
  version: number | string;
  value?: string | null;
  value_base64?: string;
}

export interface SnapshotJson {
  records: RecordJson[];
  lock_holder?: string;
  timestamp?: string;
}

/** Keeps a long version or result, which JSON.parse would round. No JSON string can match. */
export function parseJson<T>(text: string): T {
  const json = JSON.parse(text.replace(/"version":(\d{16,})/g, '"version":"$1"'));
  if (typeof json?.result === "number" && !Number.isSafeInteger(json.result)) {
    json.result = BigInt(/"result":(-?\d+)/.exec(text)?.[1] ?? json.result);
  }
  return json;
}

/** Well below the limit on a URL of any common proxy. */
const MAX_QUERY_LENGTH = 2_000;

export interface HttpRequest {
  readonly method: string;
  /** The path and the query. */
  readonly target: string;
  readonly body?: string;
}

export function encodeKeyRequest(path: string, keys: readonly string[]): HttpRequest {
  // Unlike URLSearchParams, this throws on an unpaired surrogate instead of changing the key.
  const query = keys.map((key) => `key=${encodeURIComponent(key)}`).join("&");
  return query.length <= MAX_QUERY_LENGTH
    ? { method: "GET", target: `${path}?${query}` }
    : { method: "POST", target: path, body: JSON.stringify({ keys }) };
}

export interface ChangePageJson {
  readonly changes: readonly (Omit<ChangeEvent, "keyHash"> & { readonly key_hash?: string })[];
  readonly cursor: string;
  readonly has_more: boolean;
}

export function decodeChangePage(json: ChangePageJson): ChangePage {
  const changes = json.changes.map(({ key_hash: keyHash, ...event }) =>
    keyHash === undefined ? event : { keyHash },
  );
  return { changes, cursor: json.cursor, hasMore: json.has_more };
}

export function decodeSnapshot(json: SnapshotJson): Snapshot {
  return new Map(json.records.map((record) => [record.key, decodeRecord(record)]));
}

function decodeRecord(json: RecordJson): VersionedValue {
  const { key, value = null, value_base64: base64 } = json;
  const isSafe = Number.isSafeInteger(Number(json.version));
  const record = { version: isSafe ? Number(json.version) : BigInt(json.version) };
  const rejectText = () => {
    throw new TypeError(`the value of "${key}" is not UTF-8; read its "bytes"`);
  };
  const properties =
    base64 === undefined
      ? {
          value: { value, enumerable: true },
          bytes: { get: () => (value === null ? null : new TextEncoder().encode(value)) },
        }
      : {
          value: { get: rejectText },
          bytes: { get: () => decodeBase64(base64), enumerable: true },
        };
  return Object.freeze(Object.defineProperties(record, properties)) as VersionedValue;
}

/** JSON.stringify cannot write a bigint, so this assembles the objects itself. */
export function encodeRequest(request: TransactionRequest): string {
  const { expect = {}, put = {}, delete: deletions = [], add = {}, append = {}, ...rest } = request;
  // Dropping a misspelled field would commit part of the transaction.
  if (Object.keys(rest).length > 0) {
    throw new TypeError(`unknown field of a transaction: ${Object.keys(rest).join(", ")}`);
  }
  const sections = {
    expect: encodeObject(expect, encodeInteger),
    put: encodeObject(put, encodeValue),
    delete: JSON.stringify(deletions),
    add: encodeObject(add, encodeAddition),
    append: encodeObject(append, encodeValue),
  };
  return encodeObject(sections, (json) => json);
}

export function encodeCall(name: string, args: Readonly<Record<string, ProcedureValue>>): string {
  const encodeArgument = (value: ProcedureValue) =>
    typeof value === "string" || typeof value === "boolean"
      ? JSON.stringify(value)
      : encodeInteger(value);
  return `{"procedure":${JSON.stringify(name)},"arguments":${encodeObject(args, encodeArgument)}}`;
}

function encodeObject<T>(object: Record<string, T>, encodeField: (value: T) => string): string {
  // A Map has no fields, so its writes would be dropped.
  if (Symbol.iterator in object) {
    throw new TypeError(`expected a plain object, got a ${object.constructor.name}`);
  }
  const fields = Object.entries(object).map(
    ([name, value]) => `${JSON.stringify(name)}:${encodeField(value)}`,
  );
  return `{${fields.join(",")}}`;
}

function encodeAddition(addition: Addition): string {
  const given = Object.entries(addition).filter(([, value]) => value !== undefined);
  return encodeObject(Object.fromEntries(given), encodeInteger);
}

function encodeInteger(value: number | bigint): string {
  if (typeof value !== "bigint" && !Number.isSafeInteger(value)) {
    throw new RangeError(`expected a bigint or an integer below 2^53, got ${value}`);
  }
  return String(value);
}

function encodeValue(value: Value): string {
  if (value instanceof Uint8Array) {
    const base64 = btoa(Array.from(value, (byte) => String.fromCharCode(byte)).join(""));
    return JSON.stringify({ value_base64: base64 });
  }
  return JSON.stringify(value);
}

function decodeBase64(base64: string): Uint8Array {
  const binary = atob(base64);
  return new Uint8Array(binary.length).map((_, index) => binary.charCodeAt(index));
}

/** Yields the data of each event in the gateway's stream, and calls `onBytes` for each chunk. */
export async function* readEvents(response: Response, onBytes: () => void): AsyncGenerator<string> {
  const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
  let partialLine = "";
  for (let chunk = await reader?.read(); chunk?.value; chunk = await reader?.read()) {
    onBytes();
    const lines = chunk.value.split("\n");
    lines[0] = partialLine + lines[0];
    partialLine = lines.pop() ?? "";
    yield* lines.filter((line) => line.startsWith("data: ")).map((line) => line.slice(6));
  }
}
