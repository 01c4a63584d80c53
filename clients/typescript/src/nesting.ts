// The asynchronous context of a transaction function. It reveals a transaction inside the function,
// which each rerun would commit again, the promises that a stale read can reject, and the callbacks
// that the function has not awaited.

const NESTED_MESSAGE = "a transaction function cannot start another transaction";

/** Absent in browsers, which cannot tell a nested call from a concurrent one. */
const scopes = createStorage();
const promiseHooks = globalThis.process?.getBuiltinModule?.("node:v8").promiseHooks;

/** A function that leaves a promise pending on purpose commits this much later. */
const MAX_CALLBACK_WAIT_MS = 2_000;

/** Code outside a scope may settle or await its promises. */
const scopesByUnobservedPromise = new WeakMap<Promise<unknown>, FunctionScope>();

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
      init: (promise, parent) => {
        const scope = scopes?.getStore();
        scope?.pendingPromises?.add(promise);
        if (parent) {
          scopesByUnobservedPromise.get(parent)?.unobservedPromises.delete(parent);
        } else if (scope?.pendingPromises) {
          scope.unobservedPromises.add(promise);
          scopesByUnobservedPromise.set(promise, scope);
        }
      },
      settled: (promise) => {
        scopes?.getStore()?.pendingPromises?.delete(promise);
        scopesByUnobservedPromise.get(promise)?.unobservedPromises.delete(promise);
      },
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
  /** Those that nothing awaits and no `then` has created, as of a callback of `forEach(async ...)`. */
  readonly unobservedPromises = new Set<Promise<unknown>>();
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
      this.unobservedPromises.clear();
      if (--runningCount === 0) {
        removeHooks();
      }
      // A call that both started and ended meanwhile may be the function's own.
      this.canRerun = scopes !== undefined || latestCommittedCall <= earlierCallCount;
    }
  }

  /**
   * Waits for the callbacks that the function has not awaited, which may still use the transaction.
   * Rejects if one of them does.
   */
  waitForCallbacks(): Promise<unknown> | undefined {
    const promises = [...this.unobservedPromises];
    if (promises.length === 0) {
      return undefined;
    }
    return new Promise((resolve, reject) => {
      const timer = setTimeout(resolve, MAX_CALLBACK_WAIT_MS);
      void Promise.all(promises)
        .then(resolve, reject)
        .then(() => clearTimeout(timer));
    });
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
