// The read locks that a gateway holds for the rerun of a transaction function.

import { addParameter } from "./http.js";
import type { HttpRequest } from "./wire.js";

const MAX_CALL_TAG = 2 ** 23 - 1;

/** Covers the jitter of a short round trip. */
const MIN_HOLD_MS = 1_000;
const MAX_HOLD_MS = 10_000;

/** Returns the number by which a repeated request recognizes the commit of the first one. */
export function createCallTag(): number {
  return 1 + Math.floor(Math.random() * MAX_CALL_TAG);
}

/** Returns for how long a rerun needs its locks, if its predecessor last read at `readTime`. */
export function computeHoldMs(readTime: number): number {
  return Math.min(
    Math.max(Math.ceil(2 * (performance.now() - readTime)), MIN_HOLD_MS),
    MAX_HOLD_MS,
  );
}

/** The locks of one execution, which has its own transaction ID. */
export class FunctionLocks {
  readonly callTag = createCallTag();
  #holder: string | undefined;
  #holdDeadline = 0;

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
