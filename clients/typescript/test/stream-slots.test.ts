import assert from "node:assert/strict";
import { test } from "node:test";

const ORIGIN = "https://localhost";

test("a browser keeps at most 80 streams to an origin with HTTP/2", async () => {
  class Http2Observer {
    constructor(readonly onEntries: (entries: unknown) => void) {}

    observe(): void {
      const entry = { name: `${ORIGIN}/v1/watch`, nextHopProtocol: "h2" };
      queueMicrotask(() => this.onEntries({ getEntries: () => [entry] }));
    }
  }
  const globals = { document: {}, navigator: {}, PerformanceObserver: Http2Observer };
  for (const [name, value] of Object.entries(globals)) {
    Object.defineProperty(globalThis, name, { value });
  }
  const { reserveStream } = await import("../src/stream-slots.js");

  const releases = [];
  for (let index = 0; index < 130; index++) {
    releases.push(await reserveStream(ORIGIN));
  }

  assert.equal(releases.filter(Boolean).length, 80);
  releases[0]?.();
  assert.ok(await reserveStream(ORIGIN));
});
