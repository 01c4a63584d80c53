// Stale snapshots, stale watches and striped counters.

import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { QuorateClient, StripedCounter } from "../src/index.js";
import { TestNetwork } from "./network.js";

const STALE = { maxStalenessMs: 60_000 };

test("a stale read names the highest timestamp that its client has received", async () => {
  const timestamps = ["9007199254740993", "5", "x"];
  const queries: (string | null)[] = [];
  const client = new QuorateClient({
    url: "http://127.0.0.1:1",
    fetch: async (url) => {
      queries.push(new URL(String(url)).searchParams.get("min_timestamp"));
      const headers = { "Quorate-Timestamp": timestamps.shift() ?? "" };
      return new Response('{"records":[]}', { headers });
    },
  });

  for (const options of [STALE, {}, STALE, STALE]) {
    await client.getSnapshot(["a"], options);
  }

  assert.deepEqual(queries, ["0", null, "9007199254740993", "9007199254740993"]);
});

test("a counter rejects an invalid count", () => {
  for (const count of [0, 1.5, 1_025]) {
    assert.throws(() => new StripedCounter("fees", count), RangeError);
  }
});

describe("stale reads through a gateway", { timeout: 120_000 }, () => {
  const network = new TestNetwork();
  before(() => network.startCluster(1));
  after(() => network.stopAll());

  const putValue = (key: string, value: string) =>
    network.createClient().runTransaction((transaction) => transaction.put(key, value));

  test("a sum has the client's own additions", async () => {
    const client = network.createClient();
    const fees = new StripedCounter("fees & tips", 1_024);
    for (const delta of [1n, 2n ** 60n]) {
      await client.runTransaction((transaction) => transaction.add(fees.pickKey(), { delta }));
    }

    assert.equal(await client.getSum(fees, STALE), 2n ** 60n + 1n);
    assert.equal((await client.getSnapshot(fees.listKeys(), STALE)).size, 1_024);
    await assert.rejects(client.getSum(fees), /maximum staleness/);
    await assert.rejects(client.getSum(fees, { maxStalenessMs: -1 }), /max_staleness_ms must be/);
  });

  test("a snapshot has what a stale watch has delivered", async () => {
    const client = network.createClient();
    for await (const snapshot of client.watch(["watched"], STALE)) {
      if (snapshot.get("watched")?.value === "new") {
        break;
      }
      await putValue("watched", "new");
    }

    assert.equal((await client.getSnapshot(["watched"], STALE)).get("watched")?.value, "new");
  });
});
