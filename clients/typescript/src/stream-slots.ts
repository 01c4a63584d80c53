// A browser opens at most 6 HTTP/1.1 connections to one host, and each stream occupies one.
// So does a read that waits for its locks.

/** Leaves two connections to the other requests. */
const MAX_STREAM_COUNT = 4;

const isBrowser = "document" in globalThis || "WorkerGlobalScope" in globalThis;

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
  if (!isBrowser || multiplexedOrigins.has(origin)) {
    return () => {};
  }
  observeProtocol(origin);
  for (let index = 0; index < MAX_STREAM_COUNT; index++) {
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

/** An exclusive request may wait for a lost shard, which must not stop the functions of other keys. */
const MAX_TURN_WAIT_MS = 5_000;

/** Settles when the latest exclusive request of this page has ended. */
let latestTurn: Promise<unknown> = Promise.resolve();

/**
 * Runs `request` after all others like it at `origin`, and passes whether it may wait for a lock. Several
 * such requests would leave no connection for the commit that ends the lock.
 */
export async function runExclusively<T>(
  origin: string,
  request: (isExclusive: boolean) => Promise<T>,
): Promise<T> {
  if (!isBrowser || multiplexedOrigins.has(origin)) {
    return request(true);
  }
  observeProtocol(origin);
  const signal = AbortSignal.timeout(MAX_TURN_WAIT_MS);
  let result: Promise<T> | undefined;
  const takeTurn = () => {
    result = signal.aborted ? undefined : request(true);
    return Promise.allSettled([result]);
  };
  const turn = navigator.locks
    ? navigator.locks.request(`quorate locked read at ${origin}`, { signal }, takeTurn)
    : latestTurn.then(takeTurn);
  latestTurn = turn.catch(() => {});
  await Promise.race([
    latestTurn,
    new Promise((resolve) => signal.addEventListener("abort", resolve)),
  ]);
  return result ?? request(false);
}
