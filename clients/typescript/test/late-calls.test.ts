import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { QuorateClient, type Transaction } from "../src/index.js";

function createRecords(version: number) {
  return { records: [{ key: "drill", version, value: "ada" }] };
}

/** Returns a client of a gateway at which "drill" has version 2, and whose watch lags behind. */
function createClient(): QuorateClient {
  return new QuorateClient({
    url: "http://127.0.0.1:1",
    fetch: async (url) => {
      if (String(url).includes("/watch")) {
        const events = [0, 1].map(
          (version) => `data: ${JSON.stringify(createRecords(version))}\n\n`,
        );
        return new Response(events.join(""));
      }
      return Response.json(
        String(url).includes("/snapshot") ? createRecords(2) : { id: "id", outcome: "committed" },
      );
    },
  });
}

test("yields no version below a peeked commit", async () => {
  const client = createClient();
  const watch = client.watch(["drill"]);
  await watch.next();

  assert.equal(await client.peekOutcome("id"), "committed");

  const { value } = await watch.next();
  await watch.return();
  assert.equal(value?.get("drill")?.version, 2);
});

test("yields no version below a peeked commit after its read has failed", async () => {
  let readCount = 0;
  let watchCount = 0;
  const client = new QuorateClient({
    url: "http://127.0.0.1:1",
    timeoutMs: 1,
    fetch: async (url) => {
      if (String(url).includes("/watch")) {
        return new Response(`data: ${JSON.stringify(createRecords(watchCount++ < 2 ? 0 : 1))}\n\n`);
      }
      if (!String(url).includes("/snapshot")) {
        return Response.json({ id: "id", outcome: "committed" });
      }
      if (readCount++ === 0) {
        await setTimeout(20);
        throw new TypeError("fetch failed");
      }
      return Response.json(createRecords(2));
    },
  });
  const watch = client.watch(["drill"]);
  await watch.next();
  await client.peekOutcome("id");

  const { value } = await watch.next();
  await watch.return();

  assert.equal(value?.get("drill")?.version, 2);
});

test("throws at a write or a decline after the commit was sent", async () => {
  const transactions: Transaction[] = [];
  await createClient().runTransaction((transaction) => void transactions.push(transaction));

  assert.throws(() => transactions[0]?.put("drill", "ben"), /has returned/);
  assert.throws(() => transactions[0]?.decline("too late"), /already sent/);
});
