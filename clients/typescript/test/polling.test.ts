import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

test("a page's polling watches occupy one connection over HTTP/1.1", async () => {
  for (const name of ["document", "navigator"]) {
    Object.defineProperty(globalThis, name, { value: {} });
  }
  const { QuorateClient } = await import("../src/index.js");
  const controller = new AbortController();
  const failedKeys = new Set<string | null>();
  let pendingCount = 0;
  let maxPendingCount = 0;
  const client = new QuorateClient({
    url: "http://127.0.0.1:1",
    fetch: async (target, init) => {
      const { pathname, searchParams } = new URL(String(target));
      if (pathname === "/v1/watch") {
        await setTimeout(60_000, undefined, { signal: init?.signal ?? controller.signal });
      }
      maxPendingCount = Math.max(maxPendingCount, ++pendingCount);
      await setTimeout(20);
      pendingCount--;
      if (failedKeys.add(searchParams.get("key")).size === 6) {
        controller.abort();
      }
      return Response.json({ error: "unavailable" }, { status: 503 });
    },
    timeoutMs: 1_000,
  });

  await Promise.all(
    Array.from({ length: 10 }, (_, index) =>
      client.watch([`lost/${index}`], { signal: controller.signal }).next(),
    ),
  );

  assert.equal(maxPendingCount, 1);
});
