// Calls that have to make progress beside a rival. Each test forces its order of events.

import assert from "node:assert/strict";
import { AsyncResource } from "node:async_hooks";
import { after, before, describe, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { QuorateClient, type Transaction } from "../src/index.js";
import { allocatePort, TestNetwork } from "./network.js";

/** A rival stops after this many commits, so that a starved call ends before its timeout. */
const MAX_RIVAL_COUNT = 6;

describe("a function on a busy key", { timeout: 300_000 }, () => {
  const network = new TestNetwork();
  before(() => network.startCluster(1));
  after(() => network.stopAll());

  const readValue = async (key: string) =>
    (await network.createClient().getSnapshot([key])).get(key)?.value;
  // The binding makes it a concurrent transaction, and not one of the function.
  const appendRival = AsyncResource.bind((key: string) =>
    network.createClient().runTransaction((transaction) => transaction.append(key, "r")),
  );

  /** Returns a client after each of whose unlocked reads a rival appends "r" to `key`. */
  function createClient(key: string, send = fetch): QuorateClient {
    let rivalCount = 0;
    return network.createClient({
      fetch: async (url, init) => {
        const response = await send(url, init);
        if (/snapshot(?!.*hold_ms)/.test(String(url)) && rivalCount++ < MAX_RIVAL_COUNT) {
          await appendRival(key);
        }
        return response;
      },
    });
  }

  const createBooking =
    (key: string, ...otherKeys: string[]) =>
    async (transaction: Transaction) => {
      const { value } = await transaction.get(key);
      for (const otherKey of otherKeys) {
        await transaction.get(otherKey);
      }
      transaction.put(key, `${value ?? ""}!`);
    };

  test("locks its read after the first conflict", async () => {
    await createClient("one").runTransaction(createBooking("one"));

    assert.equal(await readValue("one"), "r!");
  });

  test("locks its reads after a conflict between them", async () => {
    await createClient("two").runTransaction(createBooking("two", "other"));

    assert.equal(await readValue("two"), "rr!");
  });

  for (const ending of ["decline", "throw"]) {
    test(`ends with its ${ending} on two records only after a rerun without locks`, async () => {
      let executionCount = 0;

      const detail = await createClient(ending)
        .runTransaction(async (transaction) => {
          const text = `execution ${++executionCount}`;
          await transaction.get(ending);
          await transaction.get("other");
          if (ending === "throw") {
            throw new Error(text);
          }
          transaction.decline(text);
        })
        .then(
          (result) => result.outcome === "refused" && result.detail,
          (error) => error.message,
        );

      assert.equal(detail, "execution 3");
    });
  }

  test("aborts the ID of a locked execution that is stale, and commits once", async () => {
    const ids: string[] = [];
    const onTransactionId = async (id: string) => {
      if (ids.push(id) === 2) {
        // It commits once the locks have expired.
        await appendRival("expired");
      }
    };
    const client = createClient("expired");

    await client.runTransaction(createBooking("expired"), { onTransactionId });

    const outcomes = await Promise.all(ids.map((id) => client.peekOutcome(id)));
    assert.deepEqual(outcomes.slice(1), ["aborted", "committed"]);
    assert.equal(await readValue("expired"), "rr!");
  });

  test("sends its commit to the gateway that has its locks, behind a load balancer", async () => {
    const options = [`--invite=${network.invitePath}`, `--listen=127.0.0.1:${allocatePort()}`];
    const hosts = [network.url, await network.startService("gateway", ...options).firstLine];
    let requestCount = 0;
    const statuses: number[] = [];
    const client = createClient("balanced", async (url, init) => {
      const { pathname, search } = new URL(String(url));
      const response = await fetch(new URL(pathname + search, hosts[requestCount++ % 2]), init);
      if (init?.method === "PUT" && statuses.push(response.status) === 1) {
        // The rerun's hold is twice this delay, which is the maximum.
        await setTimeout(5_000);
      }
      return response;
    });

    await client.runTransaction(createBooking("balanced"));

    assert.deepEqual(statuses, [409, 421, 200]);
    assert.equal(await readValue("balanced"), "r!");
  });
});

for (const overtaker of ["read", "watch"]) {
  test(`a watch delivers although a ${overtaker} of its busy key overtakes each snapshot`, async () => {
    let version = 1;
    const createRecords = (...keys: string[]) => ({
      records: keys.map((key) => ({ key, version, value: "" })),
    });
    const createEvent = (json: object) =>
      new TextEncoder().encode(`data: ${JSON.stringify(json)}\n\n`);
    let smallStream: ReadableStreamDefaultController | undefined;
    const client: QuorateClient = new QuorateClient({
      url: "http://127.0.0.1:1",
      fetch: async (url) => {
        const isWatch = String(url).includes("/watch");
        if (!String(url).includes("large")) {
          const start = (stream: ReadableStreamDefaultController) => {
            smallStream = stream;
            stream.enqueue(createEvent(createRecords("busy")));
          };
          return isWatch
            ? new Response(new ReadableStream({ start }))
            : Response.json(createRecords("busy"));
        }
        const records = createRecords("busy", "large");
        if (version++ < MAX_RIVAL_COUNT) {
          smallStream?.enqueue(createEvent(createRecords("busy")));
          // A client that defers the result lets the large snapshot arrive first.
          void (smallStream ? smallWatch.next() : client.getSnapshot(["busy"]));
          await setTimeout(200);
        }
        return isWatch ? new Response(createEvent(records)) : Response.json(records);
      },
    });
    const end = new AbortController();
    const smallWatch = client.watch(["busy"], end.signal);
    if (overtaker === "watch") {
      await smallWatch.next();
    }
    const watch = client.watch(["busy", "large"], end.signal);

    const { value } = await watch.next();
    end.abort();
    smallStream?.close();
    await Promise.all([watch.return(), smallWatch.return()]);

    assert.ok(Number(value?.get("busy")?.version) < MAX_RIVAL_COUNT);
  });
}
