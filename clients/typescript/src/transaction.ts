import { FunctionScope } from "./nesting.js";
import type {
  Addition,
  Refusal,
  Snapshot,
  TransactionRequest,
  Value,
  VersionedValue,
} from "./types.js";

/**
 * The reads and writes of one execution of a transaction function. All reads come from one
 * snapshot; a read that would break this rejects, and the function runs again. Writes are buffered
 * until the function returns. Each key takes one write, and cannot be read after it. A function
 * that returns before one of its reads commits nothing.
 */
export interface Transaction {
  get(key: string): Promise<VersionedValue>;
  /** Reads `keys` in one round trip, and returns their records in the same order. */
  getAll<const Keys extends readonly string[]>(
    ...keys: Keys
  ): Promise<{ [Index in keyof Keys]: VersionedValue }>;
  put(key: string, value: Value): void;
  delete(key: string): void;
  /** A guarded update: unless `key` is also read, concurrent additions do not conflict. */
  add(key: string, addition: Addition): void;
  append(key: string, suffix: Value): void;
  /** The median of the nodes' clocks, the same throughout one execution. Use it for expiry times. */
  getNetworkTime(): Promise<Date>;
  /** Discards all writes, later ones too. The result is "refused", with the reason "declined". */
  decline(detail: string): void;
}

const UNAWAITED_MESSAGE =
  "the transaction function returned before its reads and writes had finished, so nothing was " +
  "committed; await each of them, as in a for...of loop in place of forEach(async ...)";

/** Resolves once the callbacks of all settled promises have run. */
export function waitForNextTask(): Promise<unknown> {
  return new Promise((resolve) => (globalThis.setImmediate ?? setTimeout)(resolve));
}

interface PendingRead {
  readonly settlement: Promise<unknown>;
  readonly deliver: () => void;
}

/** A read may reject while the function awaits an earlier one, which must not end the process. */
function markHandled<T>(read: Promise<T>): Promise<T> {
  read.catch(() => {});
  return read;
}

export function createConflict(id: string, detail: string): Refusal {
  return {
    id,
    outcome: "refused",
    reason: "conflict",
    detail,
    kind: null,
    key: null,
    retryable: true,
  };
}

/** Returns a key of `reads` that has another version in `snapshot`. */
export function findChangedKey(reads: Snapshot, snapshot: Snapshot): string | undefined {
  return [...reads].find(([key, { version }]) => snapshot.get(key)?.version !== version)?.[0];
}

function copyValue(value: Value): Value {
  return value instanceof Uint8Array ? new Uint8Array(value) : value;
}

export class Execution implements Transaction {
  /** Whether a record changed between two reads, which voids this execution. */
  #isStale = false;

  readonly #readSnapshot: (keys: readonly string[]) => Promise<Snapshot | undefined>;
  readonly #readTime: () => Promise<Date>;
  #time?: Promise<Date>;
  #declineDetail?: string;
  #phase: "running" | "returned" | "sent" = "running";
  /** The reads whose results the function has not got, oldest first. */
  readonly #pendingReads: PendingRead[] = [];
  #isDelivering = false;
  #hasUnawaitedCall = false;
  readonly #scope = new FunctionScope();
  #snapshot: Snapshot = new Map();
  #latestRead: Promise<unknown> = Promise.resolve();
  readonly #writtenKeys = new Set<string>();
  readonly #puts = new Map<string, Value>();
  readonly #deletions: string[] = [];
  readonly #additions = new Map<string, Addition>();
  readonly #suffixes = new Map<string, Value>();

  /** `readSnapshot` returns nothing if the execution has to end as a conflict. */
  constructor(
    readSnapshot: (keys: readonly string[]) => Promise<Snapshot | undefined>,
    readTime: () => Promise<Date>,
  ) {
    this.#readTime = readTime;
    this.#readSnapshot = readSnapshot;
  }

  /** Returns the records that the function has read. */
  getReads(): Snapshot {
    return this.#snapshot;
  }

  /** Returns whether the function, which has ended, cannot have started another transaction. */
  canRerun(): boolean {
    return this.#scope.canRerun;
  }

  /** Runs `body`. Unless the execution is stale, rejects if `body` or one of its reads does. */
  runFunction(body: (transaction: Transaction) => void | Promise<void>): Promise<void> {
    return this.#scope.runFunction(() => this.#runBody(body));
  }

  async #runBody(body: (transaction: Transaction) => void | Promise<void>): Promise<void> {
    try {
      await body(this);
      this.#phase = "returned";
      this.#hasUnawaitedCall = this.#pendingReads.length > 0;
      await this.#latestRead;
      if (this.#snapshot.size > 0 || this.#time) {
        // Lets the callbacks of finished reads run, in case the function has not awaited them.
        await waitForNextTask();
      }
    } catch (error) {
      this.#phase = "returned";
      if (!this.#isStale) {
        throw error;
      }
      this.#scope.ignoreRejections();
      // The rejection of one read may have ended a wait for several. The rerun is checked instead.
      return;
    }
    this.#checkAwaited();
  }

  get(key: string): Promise<VersionedValue> {
    return markHandled(this.#readRecords([key] as const).then(([record]) => record));
  }

  getAll<const Keys extends readonly string[]>(...keys: Keys) {
    return markHandled(this.#readRecords(keys));
  }

  async #readRecords<Keys extends readonly string[]>(keys: Keys) {
    for (const key of keys) {
      this.#checkAccess(key);
    }
    // Concurrent reads run in turn, so that each revalidates all earlier ones.
    this.#latestRead = this.#latestRead.then(() => this.#extendSnapshot(keys));
    await this.#trackRead(this.#latestRead);
    return keys.map((key) => this.#snapshot.get(key)) as { [Index in keyof Keys]: VersionedValue };
  }

  put(key: string, value: Value): void {
    this.#puts.set(this.#markWritten(key), copyValue(value));
  }

  delete(key: string): void {
    this.#deletions.push(this.#markWritten(key));
  }

  add(key: string, addition: Addition): void {
    this.#additions.set(this.#markWritten(key), { ...addition });
  }

  append(key: string, suffix: Value): void {
    this.#suffixes.set(this.#markWritten(key), copyValue(suffix));
  }

  getNetworkTime(): Promise<Date> {
    this.#time ??= this.#readTime();
    return markHandled(this.#trackRead(this.#time).then((time) => new Date(time)));
  }

  decline(detail: string): void {
    if (this.#phase === "sent") {
      throw new Error("the transaction cannot be declined, because its commit was already sent");
    }
    this.#hasUnawaitedCall ||= this.#phase === "returned";
    this.#declineDetail ??= String(detail);
  }

  /** Returns the result if this execution must not be sent. */
  findRefusal(id: string): Refusal | undefined {
    if (this.#isStale) {
      return createConflict(id, "a record changed between reads, or got no lock in time");
    }
    const detail = this.#declineDetail;
    return detail === undefined
      ? undefined
      : { ...createConflict(id, detail), reason: "declined", retryable: false };
  }

  isStale(): boolean {
    return this.#isStale;
  }

  buildRequest(): TransactionRequest {
    this.#checkAwaited();
    this.#phase = "sent";
    return {
      expect: Object.fromEntries([...this.#snapshot].map(([key, record]) => [key, record.version])),
      put: Object.fromEntries(this.#puts),
      delete: this.#deletions,
      add: Object.fromEntries(this.#additions),
      append: Object.fromEntries(this.#suffixes),
    };
  }

  async #trackRead<T>(read: Promise<T>): Promise<T> {
    await new Promise<void>((deliver) => {
      this.#pendingReads.push({ settlement: Promise.allSettled([read]), deliver });
      void this.#deliverReads();
    });
    return read;
  }

  /**
   * Delivers the newest read first, and an older one only once the function waits again. A read
   * that it never awaits is therefore still pending when it returns after a later one.
   *
   * A stale execution gets its reads oldest first, because a rejection that nothing awaits yet
   * ends a Node.js process.
   */
  async #deliverReads(): Promise<void> {
    if (this.#isDelivering) {
      return;
    }
    this.#isDelivering = true;
    for (let read = this.#pendingReads.at(-1); read; read = this.#pendingReads.at(-1)) {
      await read.settlement;
      if (read === this.#pendingReads.at(-1)) {
        if (this.#isStale) {
          this.#scope.ignoreRejections();
        }
        (this.#isStale ? this.#pendingReads.shift() : this.#pendingReads.pop())?.deliver();
        if (this.#pendingReads.length > 0) {
          await waitForNextTask();
        }
      }
    }
    this.#isDelivering = false;
  }

  async #extendSnapshot(keys: readonly string[]): Promise<void> {
    if (keys.every((key) => this.#snapshot.has(key))) {
      return;
    }
    const next = await this.#readSnapshot([...this.#snapshot.keys(), ...keys]);
    const changedKey = next && findChangedKey(this.#snapshot, next);
    if (!next || changedKey !== undefined) {
      this.#isStale = true;
      throw new Error(
        next
          ? `"${changedKey}" has changed since the transaction read it`
          : "the read got no lock within the timeout",
      );
    }
    this.#snapshot = next;
  }

  #markWritten(key: string): string {
    this.#checkAccess(key);
    this.#writtenKeys.add(key);
    return key;
  }

  #checkAwaited(): void {
    if (this.#hasUnawaitedCall) {
      throw new Error(UNAWAITED_MESSAGE);
    }
  }

  #checkAccess(key: string): void {
    if (this.#phase === "sent") {
      throw new Error(`"${key}" is not part of the transaction, whose function has returned`);
    }
    this.#hasUnawaitedCall ||= this.#phase === "returned";
    if (this.#writtenKeys.has(key)) {
      throw new Error(`the transaction has already written "${key}"`);
    }
  }
}
