// The read locks that a gateway holds for the rerun of a transaction function.

import { addParameter } from "./http.js";
import { acquireTurn } from "./stream-slots.js";
import type { HttpRequest } from "./wire.js";

const MAX_CALL_TAG = 2 ** 23 - 1;

/** Covers the jitter of a short round trip. */
const MIN_HOLD_MS = 1_000;
const MAX_HOLD_MS = 10_000;

/** Returns the number by which a repeated request recognizes the commit of the first one. */
export function createCallTag(): number {
  return 1 + Math.floor(Math.random() * MAX_CALL_TAG);
}

/** Measures one execution, so that its rerun keeps its locks for long enough. */
export class ExecutionTimer {
  /** When each read has ended. */
  readonly #readTimes: number[] = [];
  #maxComputeMs = 0;

  recordRead(): void {
    this.#readTimes.push(performance.now());
  }

  /** Notes that the function reads again, or has ended. */
  endInterval(): void {
    const now = performance.now();
    this.#maxComputeMs = Math.max(this.#maxComputeMs, now - (this.#readTimes.at(-1) ?? now));
  }

  /**
   * Returns the hold for a rerun, or nothing if the function outlasts every hold. The owners would then
   * abort its ID. `isStale` means that the latest read has found the conflict.
   */
  computeHoldMs(isStale: boolean): number | undefined {
    const now = performance.now();
    const elapsedMs = Math.max(
      now - (this.#readTimes.at(isStale ? -2 : -1) ?? now),
      this.#maxComputeMs,
    );
    return this.#maxComputeMs > MAX_HOLD_MS
      ? undefined
      : Math.min(Math.max(Math.ceil(2 * elapsedMs), MIN_HOLD_MS), MAX_HOLD_MS);
  }
}

/** The locks of one execution, which has its own transaction ID. */
export class FunctionLocks {
  readonly callTag = createCallTag();
  #holder: string | undefined;
  #holdDeadline = 0;
  #turn?: Promise<(() => void) | undefined>;

  constructor(
    readonly id: string,
    readonly holdMs: number,
  ) {}

  /** Makes the read `request` lock its keys. */
  addLockParameters(request: HttpRequest): HttpRequest {
    const id = encodeURIComponent(this.id);
    return addParameter(
      request,
      `transaction=${id}&call_tag=${this.callTag}&hold_ms=${this.holdMs}`,
    );
  }

  /** Returns whether the execution may lock its reads. Only its first read waits for that. */
  async waitForTurn(origin: string): Promise<boolean> {
    this.#turn ??= acquireTurn(origin);
    return (await this.#turn) !== undefined;
  }

  /** Lets the next execution lock its reads. A later read of this one takes no new turn. */
  endTurn(): void {
    void this.#turn?.then((endTurn) => endTurn?.());
    this.#turn = Promise.resolve(undefined);
  }

  /** Notes the gateway that has the locks now, if any. */
  setHolder(holder: string | undefined): void {
    this.#holder = holder;
    this.#holdDeadline = performance.now() + this.holdMs;
  }

  /** Makes any other gateway behind a load balancer reject `request`, while the locks last. */
  addHolder(request: HttpRequest): HttpRequest {
    return this.#holder === undefined || performance.now() >= this.#holdDeadline
      ? request
      : addParameter(request, `lock_holder=${encodeURIComponent(this.#holder)}`);
  }
}
