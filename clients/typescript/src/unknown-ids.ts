// No gateway may have got the ID of a call that has ended as unknown, so nobody else would give it
// an outcome.

import { isPermanent } from "./http.js";
import { isBrowser } from "./stream-slots.js";
import type { Outcome } from "./types.js";

/** A retry can commit the ID until then. */
const DELAY_MS = 20_000;
const RETRY_MS = 3_000;

/** A further ID gets its outcome only when the application resolves it. */
const MAX_ID_COUNT = 4_096;

/** A browser may have only 2 free connections to a gateway. */
const MAX_RUNNING_COUNT = isBrowser ? 1 : 16;

type Timer = ReturnType<typeof setTimeout>;

/** Resolves the unknown IDs of one client, for as long as its process runs anyway. */
export class UnknownIdResolver {
  readonly #resolveOutcome: (id: string) => Promise<Outcome>;
  /** The timer of an ID stays while its resolution is due or running. */
  readonly #timers = new Map<string, Timer>();
  readonly #dueIds = new Set<string>();
  #runningCount = 0;

  /** `resolveOutcome` sends one request. */
  constructor(resolveOutcome: (id: string) => Promise<Outcome>) {
    this.#resolveOutcome = resolveOutcome;
  }

  /** Leaves `id` to a new call, and returns whether it was unknown. A running resolution continues. */
  removeId(id: string): boolean {
    clearTimeout(this.#timers.get(id));
    this.#dueIds.delete(id);
    return this.#timers.delete(id);
  }

  recordResult({ id, outcome }: { id: string; outcome: string }): void {
    this.removeId(id);
    if (outcome === "unknown" && this.#timers.size < MAX_ID_COUNT) {
      this.#scheduleResolution(id, DELAY_MS);
    }
  }

  #scheduleResolution(id: string, delayMs: number): void {
    const timer = setTimeout(() => {
      this.#dueIds.add(id);
      this.#startResolutions();
    }, delayMs);
    timer.unref?.();
    this.#timers.set(id, timer);
  }

  #startResolutions(): void {
    for (const id of this.#dueIds) {
      if (this.#runningCount >= MAX_RUNNING_COUNT) {
        return;
      }
      this.#dueIds.delete(id);
      void this.#runResolution(id);
    }
  }

  async #runResolution(id: string): Promise<void> {
    const timer = this.#timers.get(id);
    this.#runningCount++;
    const isFinal = await this.#resolveOutcome(id).then(
      (outcome) => outcome !== "unknown",
      isPermanent,
    );
    this.#runningCount--;
    if (this.#timers.get(id) === timer) {
      this.#timers.delete(id);
      if (!isFinal) {
        this.#scheduleResolution(id, RETRY_MS);
      }
    }
    this.#startResolutions();
  }
}
