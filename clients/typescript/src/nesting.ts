// The asynchronous context of a transaction function. It reveals a transaction inside the function,
// which each rerun would commit again, and the promises that a stale read can reject.

const NESTED_MESSAGE = "a transaction function cannot start another transaction";

/** Absent in browsers, which cannot tell a nested call from a concurrent one. */
const scopes = createStorage();
const promiseHooks = globalThis.process?.getBuiltinModule?.("node:v8").promiseHooks;

let callCount = 0;
/** The highest number, in order of their starts, of the calls that may have committed. */
let latestCommittedCall = 0;

/** The promise hooks are installed while this is above 0. */
let runningCount = 0;
let removeHooks = () => {};

function createStorage() {
  const hooks = globalThis.process?.getBuiltinModule?.("node:async_hooks");
  return hooks && new hooks.AsyncLocalStorage<FunctionScope>();
}

function installHooks(): () => void {
  try {
    const remove = promiseHooks?.createHook({
      init: (promise) => void scopes?.getStore()?.pendingPromises?.add(promise),
      settled: (promise) => void scopes?.getStore()?.pendingPromises?.delete(promise),
    });
    return () => remove?.();
  } catch {
    // Other runtimes have the module, but not the hooks.
    return () => {};
  }
}

/** Runs `call`, which may commit, unless a transaction function is known to be its caller. */
export async function runUnnested<T extends { outcome: string }>(call: () => Promise<T>) {
  const scope = scopes?.getStore();
  if (scope?.pendingPromises) {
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

/** The context of one execution. */
export class FunctionScope {
  /** The unsettled promises that the execution has created. Absent unless it is running. */
  pendingPromises: Set<Promise<unknown>> | undefined;
  hasNestedCall = false;
  /** Whether the function, once it has ended, is safe to run again. */
  canRerun = true;

  async runFunction(body: () => Promise<void>): Promise<void> {
    const earlierCallCount = callCount;
    this.pendingPromises = new Set();
    if (runningCount++ === 0) {
      removeHooks = installHooks();
    }
    try {
      await (scopes ? scopes.run(this, body) : body());
      if (this.hasNestedCall) {
        throw new Error(NESTED_MESSAGE);
      }
    } finally {
      this.pendingPromises = undefined;
      if (--runningCount === 0) {
        removeHooks();
      }
      // A call that both started and ended meanwhile may be the function's own.
      this.canRerun = scopes !== undefined || latestCommittedCall <= earlierCallCount;
    }
  }

  /**
   * Marks the execution's pending promises as handled, because it is stale. Its reads reject, and so
   * does the promise of any helper around them, which ends a Node.js process unless it is awaited.
   */
  ignoreRejections(): void {
    const promises = [...(this.pendingPromises ?? [])];
    for (const promise of promises) {
      promise.catch(() => {});
    }
    this.pendingPromises?.clear();
  }
}
