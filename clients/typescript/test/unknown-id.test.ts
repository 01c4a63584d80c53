// Unknown IDs whose requests have reached no gateway, of a client that keeps running.
import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { QuorateClient } from "../src/index.js";

/** Returns a client whose commits and first resolution fail, and the IDs that it has aborted. */
function createClient(timeoutMs: number) {
  const abortedIds: string[] = [];
  let resolutionCount = 0;
  const client = new QuorateClient({
    url: "http://127.0.0.1:1",
    timeoutMs,
    fetch: async (url, init) => {
      const [, id] = /transactions\/(\w+)\/resolve/.exec(String(url)) ?? [];
      if (String(init?.body).includes("large")) {
        return new Response("too large", { status: 413 });
      }
      if (init?.method === "PUT" || (id && resolutionCount++ === 0)) {
        throw new TypeError("fetch failed");
      }
      abortedIds.push(...(id ? [id] : []));
      return Response.json({ id: "function", outcome: "aborted", time_ms: 1 });
    },
  });
  return { client, abortedIds, getResolutionCount: () => resolutionCount };
}

describe("an unknown ID", { concurrency: true, timeout: 120_000 }, () => {
  test("is aborted after its call, although the first resolution fails", async (context) => {
    const { client, abortedIds } = createClient(100);
    const results = [await client.commit("request", {}), await client.runTransaction(() => {})];
    assert.deepEqual(
      results.map(({ outcome }) => outcome),
      ["unknown", "unknown"],
    );

    while (abortedIds.length < 2) {
      await setTimeout(100, undefined, { signal: context.signal });
    }

    assert.deepEqual(abortedIds.sort(), ["function", "request"]);
  });

  test("is aborted although its retry is rejected", async () => {
    const { client, getResolutionCount } = createClient(100);
    await client.commit("request", {});

    await assert.rejects(client.commit("request", { put: { drill: "large" } }));
    await setTimeout(21_000);

    assert.equal(getResolutionCount(), 1);
  });

  test("is not aborted during its retry", async () => {
    const { client, getResolutionCount } = createClient(12_000);
    await client.commit("request", {});
    await setTimeout(10_000);

    await client.commit("request", {});

    assert.equal(getResolutionCount(), 0);
  });
});
