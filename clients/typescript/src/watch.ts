import { addParameter, GatewayError, type Http, isPermanent, waitForBackoff } from "./http.js";
import { enqueuePoll, reserveStream } from "./stream-slots.js";
import { waitForNextTask } from "./transaction.js";
import type { ReadOptions, Snapshot, Version } from "./types.js";
import {
  decodeSnapshot,
  encodeKeyRequest,
  parseJson,
  readEvents,
  type SnapshotJson,
} from "./wire.js";

/** The gateway writes to a watch at least every 2 s, so a longer gap means a dead connection. */
const IDLE_TIMEOUT_MS = 15_000;

const POLL_INTERVAL_MS = 2_000;

/** The longest that a read or another watch waits for a watch that it would overtake. */
const MAX_DEFERRAL_MS = 5_000;

/** While "polling", changes arrive late. While "disconnected", the last snapshot may be stale. */
export type WatchState = "connected" | "polling" | "disconnected";

export interface WatchOptions extends ReadOptions {
  /** Ends the watch. */
  readonly signal?: AbortSignal;
  /**
   * Called after each change of the state. After an outage, the loop gets the missed changes before
   * "connected" is reported. An exception is logged, and the watch continues.
   */
  readonly onStateChange?: (state: WatchState) => unknown;
}

function createStateReporter({ signal, onStateChange }: WatchOptions) {
  let previous: WatchState | undefined;
  return async (state: WatchState) => {
    if (state !== previous && !signal?.aborted) {
      previous = state;
      try {
        await onStateChange?.(state);
      } catch (error) {
        console.error("onStateChange failed; the watch continues", error);
      }
    }
  };
}

/** Reports the states of one connection. Only "disconnected" may overtake an earlier snapshot. */
class StateOrder {
  readonly #reportState: (state: WatchState) => unknown;
  #state?: WatchState;
  #receivedCount = 0;
  #deliveredCount = 0;
  /** How many snapshots have to be delivered before the latest state. */
  #requiredCount = 0;

  constructor(reportState: (state: WatchState) => unknown) {
    this.#reportState = reportState;
  }

  /** Returns the number of a snapshot that has just arrived. */
  countSnapshot(): number {
    return ++this.#receivedCount;
  }

  addState(state: WatchState): void {
    this.#state = state;
    this.#requiredCount = state === "disconnected" ? 0 : this.#receivedCount;
    this.recordDelivery(this.#deliveredCount);
  }

  recordDelivery(snapshotNumber: number): void {
    this.#deliveredCount = snapshotNumber;
    if (this.#state && snapshotNumber >= this.#requiredCount) {
      this.#reportState(this.#state);
    }
  }
}

function hasVersions(snapshot: Snapshot, minVersions: Map<string, Version>): boolean {
  return [...snapshot].every(([key, { version }]) => version >= (minVersions.get(key) ?? 0));
}

function raiseVersions(minVersions: Map<string, Version>, snapshot: Snapshot): void {
  for (const [key, { version }] of snapshot) {
    if (version > (minVersions.get(key) ?? version)) {
      minVersions.set(key, version);
    }
  }
}

function areBytesEqual(first: Uint8Array | null, second: Uint8Array | null | undefined): boolean {
  return (
    first?.length === second?.length && !first?.some((byte, index) => byte !== second?.[index])
  );
}

/** Reads `source` at its own pace, and yields the latest value whenever the consumer is ready. */
async function* skipToLatest<T>(source: AsyncIterable<T>): AsyncGenerator<T, void> {
  let latest: T[] = [];
  let hasEnded = false;
  let notifyConsumer = () => {};
  const reading = (async () => {
    for await (const value of source) {
      latest = [value];
      notifyConsumer();
    }
  })();
  void Promise.allSettled([reading]).then(() => {
    hasEnded = true;
    notifyConsumer();
  });
  while (latest.length > 0 || !hasEnded) {
    if (latest.length === 0) {
      await new Promise<void>((resolve) => {
        notifyConsumer = resolve;
      });
    }
    yield* latest.splice(0);
  }
  await reading;
}

async function* parseSnapshots(
  events: AsyncIterable<string>,
  states: StateOrder,
  onEvent: (state: WatchState | undefined) => void,
): AsyncGenerator<[SnapshotJson, number], void> {
  for await (const data of events) {
    const event = parseJson<SnapshotJson | { state: WatchState } | { message: string }>(data);
    if ("message" in event) {
      throw new GatewayError(401, "unauthorized", event.message);
    } else if ("state" in event) {
      states.addState(event.state);
      onEvent(event.state);
    } else {
      onEvent(undefined);
      yield [event, states.countSnapshot()];
    }
  }
}

type SnapshotReader = (keys: string[], options: ReadOptions) => Promise<Snapshot>;

interface OpenWatch extends ReadOptions {
  /** The highest version of each of the watch's keys that the client has seen. */
  readonly minVersions: Map<string, Version>;
  /** Whether the events in the stream may lack a commit of the client. */
  isOvertaken: boolean;
  /** Settles when the latest read that replaces such an event has ended. */
  refresh?: Promise<unknown> | undefined;
}

/** The open watches of one client. */
export class Watches {
  readonly #http: Http;
  readonly #readSnapshot: SnapshotReader;
  readonly #tryReadSnapshot: SnapshotReader;
  readonly #watches = new Set<OpenWatch>();

  /** Neither function records its result here. `tryReadSnapshot` sends only one request. */
  constructor(http: Http, readSnapshot: SnapshotReader, tryReadSnapshot: SnapshotReader) {
    this.#http = http;
    this.#readSnapshot = readSnapshot;
    this.#tryReadSnapshot = tryReadSnapshot;
  }

  /** Keeps every watch from yielding anything older than `snapshot`. */
  recordRead(snapshot: Snapshot): void {
    for (const { minVersions } of this.#watches) {
      raiseVersions(minVersions, snapshot);
    }
  }

  /**
   * Keeps every watch from yielding anything older than a commit that the client is about to report.
   * A result names no version, so the watch has to read anew. Until `deadline`, a read in progress
   * is delivered first, because a series of commits could otherwise overtake every read.
   *
   * @param keys undefined if they are not known
   */
  async recordCommit(keys: readonly string[] | undefined, deadline: number): Promise<void> {
    await this.#waitForRefreshes(keys, deadline - performance.now());
    for (const watch of this.#listWatches(keys)) {
      watch.isOvertaken = true;
    }
  }

  /** Like `recordRead`, but a watch's read in progress is delivered first, as for a commit. */
  async recordDeferredRead(snapshot: Snapshot, deadline: number): Promise<void> {
    const timeoutMs = Math.min((deadline - performance.now()) / 2, MAX_DEFERRAL_MS);
    await this.#waitForRefreshes([...snapshot.keys()], timeoutMs);
    this.recordRead(snapshot);
  }

  #listWatches(keys: readonly string[] | undefined): OpenWatch[] {
    return [...this.#watches].filter(
      (watch) => keys?.some((key) => watch.minVersions.has(key)) ?? true,
    );
  }

  async #waitForRefreshes(keys: readonly string[] | undefined, timeoutMs: number): Promise<void> {
    const refreshes = this.#listWatches(keys).flatMap((watch) => watch.refresh ?? []);
    if (refreshes.length > 0) {
      await new Promise<unknown>((resolve) => {
        const timer = setTimeout(resolve, timeoutMs);
        void Promise.all(refreshes)
          .then(waitForNextTask)
          .then(resolve)
          .then(() => clearTimeout(timer));
      });
    }
  }

  async *streamSnapshots(keys: string[], options: WatchOptions): AsyncGenerator<Snapshot, void> {
    const minVersions = new Map<string, Version>(keys.map((key) => [key, 0]));
    const watch: OpenWatch = {
      minVersions,
      isOvertaken: false,
      maxStalenessMs: options.maxStalenessMs,
    };
    this.#watches.add(watch);
    let previous: Snapshot = new Map();
    try {
      for await (const snapshot of this.#receiveSnapshots(keys, watch, options)) {
        // A refresh has reset `minVersions`, even if it has returned the previous snapshot.
        this.recordRead(snapshot);
        const records = [...snapshot];
        // A new connection starts with the current state, which may be the previous one.
        // After a fork or a revival, an equal version can have another value.
        if (
          records.some(([key, { version }]) => version !== previous.get(key)?.version) ||
          records.some(([key, { bytes }]) => !areBytesEqual(bytes, previous.get(key)?.bytes))
        ) {
          previous = new Map(snapshot);
          yield snapshot;
        }
      }
    } finally {
      this.#watches.delete(watch);
    }
  }

  async #refreshSnapshot(keys: string[], watch: OpenWatch): Promise<Snapshot> {
    // The read has all that the client has seen so far, unless the network has lost it.
    watch.isOvertaken = false;
    for (const key of keys) {
      watch.minVersions.set(key, 0);
    }
    const read = this.#readSnapshot(keys, watch);
    watch.refresh = Promise.allSettled([read]);
    try {
      return await read;
    } catch (error) {
      // The versions that the read should have covered are forgotten, so no event may replace it.
      watch.isOvertaken = true;
      throw error;
    } finally {
      watch.refresh = undefined;
    }
  }

  /** Returns `received`, or a new snapshot if the client has seen a later state. */
  async #confirmSnapshot(
    keys: string[],
    watch: OpenWatch,
    received: Snapshot,
    signal: AbortSignal | undefined,
  ): Promise<Snapshot> {
    // Two watches never wait for each other, because each waits only before its own read.
    await this.#waitForRefreshes(keys, MAX_DEFERRAL_MS);
    let snapshot = received;
    while ((watch.isOvertaken || !hasVersions(snapshot, watch.minVersions)) && !signal?.aborted) {
      snapshot = await this.#refreshSnapshot(keys, watch);
    }
    return snapshot;
  }

  /** Yields one snapshot unless the read fails, and then waits until the next one is due. */
  async *#pollSnapshot(
    keys: string[],
    watch: OpenWatch,
    reportState: (state: WatchState) => unknown,
    signal: AbortSignal | undefined,
  ): AsyncGenerator<Snapshot, void> {
    try {
      const polled = await enqueuePoll(this.#http.getBaseUrl().origin, async () => {
        signal?.throwIfAborted();
        watch.isOvertaken = false;
        return this.#tryReadSnapshot(keys, watch);
      });
      const snapshot = await this.#confirmSnapshot(keys, watch, polled, signal);
      if (signal?.aborted) {
        return;
      }
      void waitForNextTask().then(() => reportState("polling"));
      yield snapshot;
    } catch (error) {
      if (isPermanent(error)) {
        throw error;
      }
      // A stream's event has to be checked against the commits that preceded the failed read.
      watch.isOvertaken = true;
      void reportState("disconnected");
    }
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }

  async *#receiveSnapshots(
    keys: string[],
    watch: OpenWatch,
    options: WatchOptions,
  ): AsyncGenerator<Snapshot, void> {
    const { signal } = options;
    const reportState = createStateReporter(options);
    const request = addParameter(encodeKeyRequest("watch", keys), "states=true");
    for (let retryCount = 0; !signal?.aborted; retryCount++) {
      const baseUrl = this.#http.getBaseUrl();
      const releaseStream = await reserveStream(baseUrl.origin);
      if (!releaseStream) {
        yield* this.#pollSnapshot(keys, watch, reportState, signal);
        continue;
      }
      if (signal?.aborted || baseUrl !== this.#http.getBaseUrl()) {
        releaseStream();
        continue;
      }
      const connection = new AbortController();
      const disconnect = () => connection.abort();
      signal?.addEventListener("abort", disconnect);
      let timer = setTimeout(disconnect, IDLE_TIMEOUT_MS);
      const restartTimer = () => {
        clearTimeout(timer);
        timer = setTimeout(disconnect, IDLE_TIMEOUT_MS);
      };
      try {
        const response = await this.#http.openStream(
          this.#http.addStaleness(request, options),
          connection.signal,
        );
        const states = new StateOrder((state) => connection.signal.aborted || reportState(state));
        const events = parseSnapshots(readEvents(response, restartTimer), states, (state) => {
          if (state === "disconnected" && this.#http.leaveGateway(baseUrl)) {
            disconnect();
          } else {
            retryCount = 0;
          }
        });
        for await (const [event, snapshotNumber] of skipToLatest(events)) {
          this.#http.pinGeneration(response);
          this.#http.recordTimestamp(event.timestamp ?? null);
          const snapshot = await this.#confirmSnapshot(keys, watch, decodeSnapshot(event), signal);
          if (signal?.aborted) {
            return;
          }
          // The consumer gets the snapshot in this task, and may not resume this generator for long.
          void waitForNextTask().then(() => states.recordDelivery(snapshotNumber));
          yield snapshot;
        }
      } catch (error) {
        if (isPermanent(error)) {
          throw error;
        }
      } finally {
        clearTimeout(timer);
        signal?.removeEventListener("abort", disconnect);
        disconnect();
        releaseStream();
      }
      void reportState("disconnected");
      await waitForBackoff(retryCount);
    }
  }
}
