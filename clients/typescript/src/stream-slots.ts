// A browser opens at most 6 HTTP/1.1 connections to one host, and each stream occupies one.
// So does a read that waits for its locks.

/** Leaves two connections to the other requests. */
const MAX_STREAM_COUNT = 4;

/** RFC 9113 recommends that a server allows 100 streams, which leaves 20 to the other requests. */
const MAX_MULTIPLEXED_STREAM_COUNT = 80;

export const isBrowser = "document" in globalThis || "WorkerGlobalScope" in globalThis;

/** The names of the slots that this page holds. */
const heldSlots = new Set<string>();

/** The origins of gateways whose latest response has shared its connection, as over HTTP/2. */
const multiplexedOrigins = new Set<string>();
const observedOrigins = new Set<string>();

function observeProtocol(origin: string): void {
  if (observedOrigins.size === 0) {
    new PerformanceObserver((entries) => {
      for (const entry of entries.getEntries() as PerformanceResourceTiming[]) {
        recordProtocol(new URL(entry.name).origin, entry.nextHopProtocol);
      }
    }).observe({ type: "resource" });
  }
  observedOrigins.add(origin);
}

function recordProtocol(origin: string, protocol: string): void {
  if (observedOrigins.has(origin) && /^h[23]/.test(protocol)) {
    multiplexedOrigins.add(origin);
  } else if (protocol.startsWith("http/1")) {
    multiplexedOrigins.delete(origin);
  }
}

/** Returns the function that releases `name`, if no page of the app holds it. */
function tryLock(name: string): Promise<(() => void) | undefined> {
  return new Promise((resolve) => {
    const holdLock = (lock: Lock | null) =>
      lock ? new Promise<void>((release) => resolve(() => release())) : resolve(undefined);
    // Without Web Locks, as on an insecure origin, only this page's streams count.
    const request = navigator.locks?.request(name, { ifAvailable: true }, holdLock);
    void (request ?? Promise.reject()).catch(() => resolve(() => {}));
  });
}

/** Returns the function that ends a stream's reservation at `origin`, or nothing if it must poll. */
export async function reserveStream(origin: string): Promise<(() => void) | undefined> {
  if (!isBrowser) {
    return () => {};
  }
  observeProtocol(origin);
  const maxCount = multiplexedOrigins.has(origin) ? MAX_MULTIPLEXED_STREAM_COUNT : MAX_STREAM_COUNT;
  for (let index = 0; index < maxCount; index++) {
    const name = `quorate stream ${index} at ${origin}`;
    if (!heldSlots.has(name)) {
      heldSlots.add(name);
      const unlock = await tryLock(name);
      if (unlock) {
        return () => {
          heldSlots.delete(name);
          unlock();
        };
      }
      heldSlots.delete(name);
    }
  }
  return undefined;
}

/** For each origin, settles when the latest poll of this page has ended. */
const latestPolls = new Map<string, Promise<unknown>>();

/** Runs `poll` after the earlier ones, because polls of a lost shard would occupy every connection. */
export function enqueuePoll<T>(origin: string, poll: () => Promise<T>): Promise<T> {
  if (multiplexedOrigins.has(origin)) {
    return poll();
  }
  const result = (latestPolls.get(origin) ?? Promise.resolve()).then(poll);
  latestPolls.set(
    origin,
    result.catch(() => {}),
  );
  return result;
}

/** A turn may wait for a lost shard, which must not stop the functions of other keys. */
const MAX_TURN_WAIT_MS = 5_000;

/** Settles when the latest turn of this page has ended. */
let latestTurn: Promise<unknown> = Promise.resolve();

/** The names of the turns that this page has now. */
const heldTurns = new Set<string>();

/**
 * Waits until no other execution locks reads at `origin`. Several would leave no connection for the
 * commit that ends the locks. Returns the function that ends the turn, or nothing if the execution
 * has to read without locks.
 */
export async function acquireTurn(origin: string): Promise<(() => void) | undefined> {
  if (!isBrowser || multiplexedOrigins.has(origin)) {
    return () => {};
  }
  observeProtocol(origin);
  const name = `quorate locked read at ${origin}`;
  const signal = AbortSignal.timeout(MAX_TURN_WAIT_MS);
  const endTurn = await new Promise<(() => void) | undefined>((resolve) => {
    const holdTurn = async () => {
      if (!signal.aborted) {
        heldTurns.add(name);
        await new Promise<void>((release) => resolve(release));
        heldTurns.delete(name);
      }
    };
    const turn = navigator.locks?.request(name, { signal }, holdTurn) ?? latestTurn.then(holdTurn);
    latestTurn = turn.catch(() => {});
    signal.addEventListener("abort", () => resolve(undefined));
  });
  if (!endTurn && !heldTurns.has(name)) {
    // The tab that has the turn may be frozen, and would keep it for good.
    await navigator.locks?.request(name, { steal: true }, () => {}).catch(() => {});
  }
  return endTurn;
}
