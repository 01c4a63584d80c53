import { createCallTag, ExecutionTimer, FunctionLocks } from "./function-locks.js";
import {
  addParameter,
  addTimeout,
  type ClientOptions,
  GatewayError,
  GenerationChangedError,
  Http,
  isPermanent,
  rejectsEveryCopy,
  retryUntil,
  waitForBackoff,
} from "./http.js";
import { runUnnested } from "./nesting.js";
import type { StripedCounter } from "./striped-counter.js";
import { createConflict, Execution, findChangedKey, type Transaction } from "./transaction.js";
import type {
  ChangeOptions,
  ChangePage,
  ListOptions,
  Outcome,
  ProcedureValue,
  ReadOptions,
  RecordPage,
  Refusal,
  Snapshot,
  TransactionRequest,
  TransactionResult,
  VersionedValue,
} from "./types.js";
import { UnknownIdResolver } from "./unknown-ids.js";
import { Watches, type WatchOptions } from "./watch.js";
import {
  type ChangePageJson,
  decodeChangePage,
  decodeSnapshot,
  encodeCall,
  encodeKeyRequest,
  encodeRequest,
  type HttpRequest,
  type SnapshotJson,
} from "./wire.js";

const MAX_RESERVE_MS = 4_000;
const BACKGROUND_TIMEOUT_MS = 5_000;

export interface RunOptions {
  /**
   * Awaited before each ID is first sent with a commit. Store the ID here, and resolve it after a crash. Every
   * earlier ID of the call was refused.
   */
  readonly onTransactionId?: (id: string) => void | Promise<void>;
}

/** What a PUT commits. Only a node knows the keys of a procedure. */
interface Submission {
  readonly path: "transactions" | "calls";
  readonly body: string;
  readonly keys?: string[];
}

function createSubmission(request: TransactionRequest): Submission {
  const body = encodeRequest(request);
  const { expect, put, add, append, delete: deletions = [] } = request;
  const keys = [...Object.keys({ ...expect, ...put, ...add, ...append }), ...deletions];
  return { path: "transactions", body, keys };
}

function createMismatch(id: string, key: string): Refusal {
  const conflict = createConflict(id, `"${key}" has changed since the transaction read it`);
  return { ...conflict, kind: "version_mismatch", key };
}

function throwIfPermanent(error: unknown): undefined {
  if (isPermanent(error)) {
    throw error;
  }
}

function createResolution(id: string): HttpRequest {
  return { method: "POST", target: `transactions/${encodeURIComponent(id)}/resolve` };
}

/**
 * A client of a Quorate gateway. Each call retries network errors and overload until its timeout.
 * Bad input, a wrong token and an ended credential reject at once with a `GatewayError`. Once a
 * commit has been sent, the last two make its outcome "unknown", with the cause in `error`.
 */
export class QuorateClient {
  readonly #http: Http;
  readonly #watches: Watches;
  readonly #timeoutMs: number;
  readonly #unknownIds = new UnknownIdResolver(async (id) => {
    const deadline = performance.now() + BACKGROUND_TIMEOUT_MS;
    const request = addTimeout(createResolution(id), deadline);
    return (await this.#http.fetchJson<{ outcome: Outcome }>(request, deadline)).outcome;
  });

  constructor(options: ClientOptions) {
    this.#http = new Http(options);
    this.#watches = new Watches(
      this.#http,
      (keys, readOptions) => this.#fetchSnapshot(keys, this.#computeDeadline(), readOptions),
      (keys, readOptions) => this.#tryFetchSnapshot(keys, this.#computeDeadline(), readOptions),
    );
    this.#timeoutMs = options.timeoutMs ?? 20_000;
    if (!(this.#timeoutMs > 0 && this.#timeoutMs <= 86_400_000)) {
      throw new RangeError(`timeoutMs must be from 1 to 86400000, got ${this.#timeoutMs}`);
    }
  }

  /** Reads `keys` in one snapshot: up to 64, or 1,024 with `maxStalenessMs`. */
  getSnapshot(keys: readonly string[], options: ReadOptions = {}): Promise<Snapshot> {
    return this.#readSnapshot(keys, this.#computeDeadline(), { ...options });
  }

  /** Reads the sum of `counter` in one snapshot. More than 64 stripes need `maxStalenessMs`. */
  async getSum(counter: StripedCounter, options: ReadOptions = {}): Promise<bigint> {
    const target = `sum?counter=${encodeURIComponent(counter.name)}&stripes=${counter.stripeCount}`;
    const request = this.#http.addStaleness({ method: "GET", target }, options);
    const answer = await this.#fetchWithRetries<{ sum: string }>(request, this.#computeDeadline());
    return BigInt(answer.sum);
  }

  /**
   * Reads one page of the records whose keys start with `partition`, which ends at its first `/~/`.
   * Pages are separate reads: a key that exists throughout a listing appears exactly once.
   */
  async listRecords(partition: string, { limit, cursor }: ListOptions = {}): Promise<RecordPage> {
    const query = Object.entries({ partition, limit, cursor })
      .flatMap(([name, value]) =>
        value === undefined || value === null ? [] : `${name}=${encodeURIComponent(value)}`,
      )
      .join("&");
    const deadline = this.#computeDeadline();
    const page = await this.#fetchWithRetries<SnapshotJson & Pick<RecordPage, "cursor">>(
      { method: "GET", target: `list?${query}` },
      deadline,
    );
    const records = decodeSnapshot(page);
    await this.#watches.recordDeferredRead(records, deadline);
    return { records, cursor: page.cursor };
  }

  /** Yields the records of every page of `listRecords`. The timeout limits each page. */
  async *listAllRecords(partition: string): AsyncGenerator<[string, VersionedValue], void> {
    let cursor: string | null = null;
    do {
      const page = await this.listRecords(partition, { cursor });
      yield* page.records;
      cursor = page.cursor;
    } while (cursor !== null);
  }

  /**
   * Reads one page of the keys that have changed after `cursor`. Needs the full invite. Each commit's
   * keys are reported at least once, and a snapshot that follows the report includes the commit.
   */
  async readChangePage({ cursor, prefix }: ChangeOptions = {}): Promise<ChangePage> {
    const request = { method: "POST", target: "changes", body: JSON.stringify({ cursor, prefix }) };
    return decodeChangePage(
      await this.#fetchWithRetries<ChangePageJson>(request, this.#computeDeadline()),
    );
  }

  /** Returns the median of the nodes' clocks, whatever this device's clock says. */
  getNetworkTime(): Promise<Date> {
    return this.#readTime(this.#computeDeadline());
  }

  /** Returns a new ID in network time, which any gateway of the network accepts. */
  createTransactionId(): Promise<string> {
    return this.#createId(this.#computeDeadline());
  }

  /**
   * Commits all writes of `request` or none, at most once for `id`. It repeats the request while
   * the outcome is unknown. If it rejects, this call has changed nothing, unless the error is a
   * `GenerationChangedError` with a `transactionId`.
   */
  async commit(id: string, request: TransactionRequest): Promise<TransactionResult> {
    return this.#submit(id, createSubmission(request));
  }

  /**
   * Has a node run the published procedure `name` as one transaction, like `commit`. A commit has
   * the procedure's `result`, and a refusal by one of its conditions has its `requirement`.
   */
  async callProcedure(
    id: string,
    name: string,
    args: Readonly<Record<string, ProcedureValue>> = {},
  ): Promise<TransactionResult> {
    return this.#submit(id, { path: "calls", body: encodeCall(name, args) });
  }

  #submit(id: string, submission: Submission): Promise<TransactionResult> {
    return this.#runCall(() => {
      const wasUnknown = this.#unknownIds.removeId(id);
      return this.#commit(id, submission, this.#computeDeadline()).catch((rejection: unknown) => {
        if (wasUnknown) {
          this.#unknownIds.recordResult({ id, outcome: "unknown" });
        }
        throw rejection;
      });
    });
  }

  /**
   * Runs `body`, and commits its writes provided that no record it read has changed. After a
   * conflict it runs `body` again under a new ID, with locks on its reads. If it rejects, as it does with an exception of
   * `body`, nothing was committed, except as for `commit`. `body` must not start another transaction.
   */
  runTransaction(
    body: (transaction: Transaction) => void | Promise<void>,
    options: RunOptions = {},
  ): Promise<TransactionResult> {
    return this.#runCall(() => this.#runFunction(body, { ...options }));
  }

  async #runCall(call: () => Promise<TransactionResult>): Promise<TransactionResult> {
    const result = await runUnnested(call);
    this.#unknownIds.recordResult(result);
    return result;
  }

  async #runFunction(
    body: (transaction: Transaction) => void | Promise<void>,
    options: RunOptions,
  ): Promise<TransactionResult> {
    const deadline = this.#computeDeadline();
    // The end of the timeout is kept for turning a contended call into a definite refusal.
    const rerunDeadline = deadline - Math.min(this.#timeoutMs / 4, MAX_RESERVE_MS);
    let locks: FunctionLocks | undefined;
    for (let retryCount = 0; ; retryCount++) {
      const timer = new ExecutionTimer();
      const currentLocks = locks;
      const execution = new Execution(
        async (keys) => {
          timer.endInterval();
          const snapshot = await (currentLocks
            ? this.#lockRecords(keys, rerunDeadline, currentLocks)
            : this.#readSnapshot(keys, deadline));
          timer.recordRead();
          return snapshot;
        },
        () => this.#readTime(deadline),
      );
      const ending = execution.runFunction(body).finally(() => timer.endInterval());
      const result = await this.#finishExecution(
        execution,
        ending,
        options,
        deadline,
        locks,
      ).finally(() => currentLocks?.endTurn());
      if (result.outcome !== "refused" || result.reason !== "conflict" || !execution.canRerun()) {
        return result;
      }
      const holdMs = timer.computeHoldMs(execution.isStale());
      await waitForBackoff(retryCount);
      if (performance.now() >= rerunDeadline) {
        return result;
      }
      locks = holdMs ? new FunctionLocks(await this.#createId(deadline), holdMs) : undefined;
    }
  }

  /** Commits or aborts the ID of `execution`, whose function ends with `ending`. */
  async #finishExecution(
    execution: Execution,
    ending: Promise<void>,
    options: RunOptions,
    deadline: number,
    locks: FunctionLocks | undefined,
  ): Promise<TransactionResult> {
    // Without locks, the ID arrives while the function reads, so it costs no round trip.
    const [id, failure] = await Promise.all([
      locks?.id ?? this.#createId(deadline),
      ending.then(
        () => undefined,
        (error) => (locks ? { error } : Promise.reject(error)),
      ),
    ]);
    const refusal = execution.findRefusal(id);
    if (!failure && !refusal) {
      await options.onTransactionId?.(id);
      return this.#commit(id, createSubmission(execution.buildRequest()), deadline, locks);
    }
    const isOutdated =
      locks && !execution.isStale() && !(await this.#validateReads(execution.getReads(), deadline));
    const conflict = createConflict(id, "the function has ended on records that may have changed");
    const result = await this.#abortId(
      isOutdated ? conflict : (refusal ?? conflict),
      deadline,
      locks,
    );
    if (failure && !isOutdated) {
      throw failure.error;
    }
    return result;
  }

  /** Only a commit proves that locks were held, so any other ending needs an equal snapshot. */
  async #validateReads(reads: Snapshot, deadline: number): Promise<boolean> {
    if (reads.size <= 1) {
      return true;
    }
    const snapshot = await this.#fetchSnapshot([...reads.keys()], deadline).catch(throwIfPermanent);
    return snapshot !== undefined && findChangedKey(reads, snapshot) === undefined;
  }

  /** Returns the final outcome of `id`, and aborts it unless it has committed. */
  resolveOutcome(id: string): Promise<Outcome> {
    return this.#fetchOutcome(createResolution(id));
  }

  /** Returns the outcome of `id` if one is recorded. It never aborts a running transaction. */
  peekOutcome(id: string): Promise<Outcome> {
    return this.#fetchOutcome({ method: "GET", target: `transactions/${encodeURIComponent(id)}` });
  }

  /**
   * Yields a snapshot of `keys`, and then a newer one after each change, until the loop ends or
   * its signal aborts. Versions may be skipped, and decrease only if the network's have, as after a
   * fork. It reconnects indefinitely.
   */
  watch(
    keys: readonly string[],
    options: WatchOptions | AbortSignal = {},
  ): AsyncGenerator<Snapshot, void> {
    return this.#watches.streamSnapshots(
      [...keys],
      "aborted" in options ? { signal: options } : { ...options },
    );
  }

  async #commit(
    id: string,
    { path, body, keys }: Submission,
    deadline: number,
    locks?: FunctionLocks,
  ): Promise<TransactionResult> {
    const query = locks ? `call_tag=${locks.callTag}&function=true` : `call_tag=${createCallTag()}`;
    const target = `${path}/${encodeURIComponent(id)}?${query}`;
    const put = { method: "PUT", target, body };
    let requestCount = 0;
    try {
      return await retryUntil(deadline, async () => {
        requestCount++;
        const result = await this.#http.fetchJson<TransactionResult & { stale_key?: string }>(
          addTimeout(locks?.addHolder(put) ?? put, deadline),
          deadline,
        );
        if (locks && result.stale_key !== undefined) {
          // The ID is still open, and the rerun takes a new one.
          locks.setHolder(undefined);
          return await this.#abortId(createMismatch(id, result.stale_key), deadline, locks);
        }
        // With an error, the credential has ended, and a repeated request would learn no more.
        if (result.outcome === "unknown" && !("error" in result)) {
          throw new Error(`the outcome of ${id} is unknown`);
        }
        if (result.outcome === "committed") {
          await this.#watches.recordCommit(keys, deadline);
        }
        return result;
      });
    } catch (error) {
      if (!(error instanceof GatewayError && isPermanent(error))) {
        return { id, outcome: "unknown" };
      }
      if (error instanceof GenerationChangedError) {
        throw new GenerationChangedError(error.message, error.getInvite(), id);
      }
      // Any other rejection of a later request says nothing about an earlier one.
      if (error.code === "id_reused" || (requestCount === 1 && rejectsEveryCopy(error))) {
        throw error;
      }
      return { id, outcome: "unknown", error: error.code, message: error.message };
    }
  }

  /** Any client may commit the ID of `refusal`, so the refusal is final only once it is aborted. */
  async #abortId(
    refusal: Refusal,
    deadline: number,
    locks?: FunctionLocks,
  ): Promise<TransactionResult> {
    const { id } = refusal;
    const request = locks
      ? addParameter(createResolution(id), `function=true&call_tag=${locks.callTag}`)
      : createResolution(id);
    try {
      return await retryUntil(deadline, async () => {
        const answer = await this.#http.fetchJson<{ outcome: Outcome; by_earlier_call?: boolean }>(
          addTimeout(locks?.addHolder(request) ?? request, deadline),
          deadline,
        );
        switch (answer.outcome) {
          case "aborted":
            return refusal;
          case "committed":
            await this.#watches.recordCommit(undefined, deadline);
            return { id, outcome: "committed", by_earlier_call: answer.by_earlier_call ?? true };
          case "expired":
            return { id, outcome: "expired" };
          default:
            throw new Error(`the outcome of ${id} is unknown`);
        }
      });
    } catch (error) {
      if (isPermanent(error)) {
        throw error;
      }
      return { id, outcome: "unknown" };
    }
  }

  async #fetchSnapshot(
    keys: readonly string[],
    deadline: number,
    options: ReadOptions = {},
  ): Promise<Snapshot> {
    return retryUntil(deadline, () => this.#tryFetchSnapshot(keys, deadline, options));
  }

  async #tryFetchSnapshot(
    keys: readonly string[],
    deadline: number,
    options: ReadOptions,
  ): Promise<Snapshot> {
    const request = addTimeout(
      this.#http.addStaleness(encodeKeyRequest("snapshot", keys), options),
      deadline,
    );
    return decodeSnapshot(await this.#http.fetchJson<SnapshotJson>(request, deadline));
  }

  async #readSnapshot(
    keys: readonly string[],
    deadline: number,
    options: ReadOptions = {},
  ): Promise<Snapshot> {
    const snapshot = await this.#fetchSnapshot(keys, deadline, options);
    await this.#watches.recordDeferredRead(snapshot, deadline);
    return snapshot;
  }

  /** Returns nothing if no answer has come by `deadline`. */
  async #lockRecords(
    keys: readonly string[],
    deadline: number,
    locks: FunctionLocks,
  ): Promise<Snapshot | undefined> {
    const plainRequest = encodeKeyRequest("snapshot", keys);
    const request = (await locks.waitForTurn(this.#http.getBaseUrl().origin))
      ? locks.addLockParameters(plainRequest)
      : plainRequest;
    const answer = await retryUntil(deadline, () =>
      this.#http.fetchJson<SnapshotJson>(addTimeout(locks.addHolder(request), deadline), deadline),
    ).catch(throwIfPermanent);
    if (!answer) {
      return undefined;
    }
    locks.setHolder(answer.lock_holder);
    const snapshot = decodeSnapshot(answer);
    // Rivals wait for the locks, so a locked read waits for no watch.
    this.#watches.recordRead(snapshot);
    return snapshot;
  }

  async #readTime(deadline: number): Promise<Date> {
    const request = { method: "GET", target: "time" };
    return new Date((await this.#fetchWithRetries<{ time_ms: number }>(request, deadline)).time_ms);
  }

  async #createId(deadline: number): Promise<string> {
    const attempt = () =>
      this.#http.fetchJson<{ id: string }>({ method: "POST", target: "ids" }, deadline);
    return (await retryUntil(deadline, attempt)).id;
  }

  async #fetchOutcome(request: HttpRequest): Promise<Outcome> {
    const deadline = this.#computeDeadline();
    const { outcome } = await this.#fetchWithRetries<{ outcome: Outcome }>(request, deadline);
    if (outcome === "committed") {
      await this.#watches.recordCommit(undefined, deadline);
    }
    return outcome;
  }

  #fetchWithRetries<T>(request: HttpRequest, deadline: number): Promise<T> {
    return retryUntil(deadline, () =>
      this.#http.fetchJson<T>(addTimeout(request, deadline), deadline),
    );
  }

  #computeDeadline(): number {
    return performance.now() + this.#timeoutMs;
  }
}
