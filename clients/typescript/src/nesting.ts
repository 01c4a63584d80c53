// Detects a transaction inside a transaction function, which each rerun would commit again.

interface FunctionScope {
  isRunning: boolean;
  hasNestedCall: boolean;
}

const NESTED_MESSAGE = "a transaction function cannot start another transaction";

/** Absent in browsers, which cannot tell a nested call from a concurrent one. */
const scopes = createStorage();

let callCount = 0;
/** The highest number, in order of their starts, of the calls that may have committed. */
let latestCommittedCall = 0;

function createStorage() {
  const hooks = globalThis.process?.getBuiltinModule?.("node:async_hooks");
  return hooks && new hooks.AsyncLocalStorage<FunctionScope>();
}

/** Runs `call`, which may commit, unless a transaction function is known to be its caller. */
export async function runUnnested<T extends { outcome: string }>(call: () => Promise<T>) {
  const scope = scopes?.getStore();
  if (scope?.isRunning) {
    scope.hasNestedCall = true;
    throw new Error(NESTED_MESSAGE);
  }
  const callNumber = ++callCount;
  const result = await call();
  if (result.outcome === "committed" || result.outcome === "unknown") {
    latestCommittedCall = Math.max(latestCommittedCall, callNumber);
  }
  return result;
}

/** Runs a transaction function, and returns whether it is safe to run again. */
export async function runInScope(body: () => Promise<void>): Promise<boolean> {
  if (!scopes) {
    const earlierCallCount = callCount;
    await body();
    // A call that both started and ended meanwhile may be the function's own.
    return latestCommittedCall <= earlierCallCount;
  }
  const scope = { isRunning: true, hasNestedCall: false };
  try {
    await scopes.run(scope, body);
    if (scope.hasNestedCall) {
      throw new Error(NESTED_MESSAGE);
    }
    return true;
  } finally {
    scope.isRunning = false;
  }
}
