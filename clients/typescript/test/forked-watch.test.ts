import assert from "node:assert/strict";
import { test } from "node:test";
import { QuorateClient } from "../src/index.js";

/** Returns the first `count` values that a watch yields, if its gateway sends `events`. */
async function readValues(events: [number, string | null][], count: number) {
  const snapshots = events.map(([version, value]) => ({
    records: [{ key: "drill", version, value }],
  }));
  let index = -1;
  // One event for each connection, so that the watch skips none.
  const client = new QuorateClient({
    url: "http://127.0.0.1:1",
    fetch: async (url) =>
      String(url).includes("/watch")
        ? new Response(`data: ${JSON.stringify(snapshots[++index])}\n\n`)
        : Response.json(snapshots[index]),
  });
  const values = [];
  for await (const snapshot of client.watch(["drill"])) {
    if (values.push(snapshot.get("drill")?.value) === count) {
      break;
    }
  }
  return values;
}

test("yields another value of the same version, and no repeated one", async () => {
  const values = ["ada", "ada", "bob", "", null, null];
  const events = values.map((value): [number, string | null] => [2, value]);
  const laterEvents = [3, 4, 5, 6].map((version): [number, string] => [version, "later"]);

  assert.deepEqual(await readValues([...events, ...laterEvents], 5), [
    "ada",
    "bob",
    "",
    null,
    "later",
  ]);
});

test("yields a value that replaces a fork's higher version", async () => {
  const events: [number, string][] = [
    [4, "fork"],
    [2, "ada"],
    [5, "later"],
  ];

  assert.deepEqual(await readValues(events, 2), ["fork", "ada"]);
});

test("yields no stale event after a read that has returned the delivered state", async () => {
  const createSnapshot = (version: number) => ({
    records: [{ key: "drill", version, value: "ada" }],
  });
  // The stream lags behind the reads. Each connection has one event, so the watch skips none.
  const eventVersions = [5, 3, 4, 6];
  const client = new QuorateClient({
    url: "http://127.0.0.1:1",
    fetch: async (url) =>
      String(url).includes("/watch")
        ? new Response(`data: ${JSON.stringify(createSnapshot(eventVersions.shift() ?? 6))}\n\n`)
        : Response.json(createSnapshot(5)),
  });

  const versions = [];
  for await (const snapshot of client.watch(["drill"])) {
    if (versions.push(snapshot.get("drill")?.version) === 2) {
      break;
    }
  }

  assert.deepEqual(versions, [5, 6]);
});
