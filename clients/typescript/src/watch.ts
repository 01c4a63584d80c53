import { type Http, isPermanent, waitForBackoff } from "./http.js";
import type { Snapshot, Version } from "./types.js";
import { decodeSnapshot, encodeKeys, parseJson, readEvents } from "./wire.js";

/** The gateway writes to a watch at least every 2 s, so a longer gap means a dead connection. */
const IDLE_TIMEOUT_MS = 15_000;

function raiseVersions(minVersions: Map<string, Version>, snapshot: Snapshot): void {
  for (const [key, { version }] of snapshot) {
    if (version > (minVersions.get(key) ?? version)) {
      minVersions.set(key, version);
    }
  }
}

/** The open watches of one client. */
export class Watches {
  readonly #http: Http;
  /** For each watch, the highest version of each of its keys that the client has seen. */
  readonly #minVersions = new Set<Map<string, Version>>();

  constructor(http: Http) {
    this.#http = http;
  }

  /** Keeps every watch from yielding anything older than `snapshot`. */
  recordRead(snapshot: Snapshot): void {
    for (const minVersions of this.#minVersions) {
      raiseVersions(minVersions, snapshot);
    }
  }

  async *streamSnapshots(keys: string[], signal?: AbortSignal): AsyncGenerator<Snapshot, void> {
    const minVersions = new Map<string, Version>(keys.map((key) => [key, 0]));
    this.#minVersions.add(minVersions);
    let previous: Snapshot = new Map();
    try {
      for await (const snapshot of this.#receiveSnapshots(keys, signal)) {
        const records = [...snapshot];
        // A new connection starts with the current state, which may be the previous one.
        if (
          records.some(([key, { version }]) => version !== previous.get(key)?.version) &&
          records.every(([key, { version }]) => version >= (minVersions.get(key) ?? 0))
        ) {
          previous = new Map(snapshot);
          this.recordRead(snapshot);
          yield snapshot;
        }
      }
    } finally {
      this.#minVersions.delete(minVersions);
    }
  }

  async *#receiveSnapshots(keys: string[], signal?: AbortSignal): AsyncGenerator<Snapshot, void> {
    const target = `watch?${encodeKeys(keys)}`;
    for (let retryCount = 0; !signal?.aborted; retryCount++) {
      const connection = new AbortController();
      const disconnect = () => connection.abort();
      signal?.addEventListener("abort", disconnect);
      let timer = setTimeout(disconnect, IDLE_TIMEOUT_MS);
      const restartTimer = () => {
        clearTimeout(timer);
        timer = setTimeout(disconnect, IDLE_TIMEOUT_MS);
      };
      try {
        const response = await this.#http.openStream(target, connection.signal);
        for await (const data of readEvents(response, restartTimer)) {
          retryCount = 0;
          yield decodeSnapshot(parseJson(data));
        }
      } catch (error) {
        if (isPermanent(error)) {
          throw error;
        }
      } finally {
        clearTimeout(timer);
        signal?.removeEventListener("abort", disconnect);
        disconnect();
      }
      await waitForBackoff(retryCount);
    }
  }
}
