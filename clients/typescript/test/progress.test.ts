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
    let hasLocked = false;
    return network.createClient({
      fetch: async (url, init) => {
        const response = await send(url, init);
        // The snapshot that confirms locked reads gets no rival, which would wait for the locks.
        const followsLocks = hasLocked;
        hasLocked = String(url).includes("hold_ms");
        if (
          String(url).includes("snapshot") &&
          !hasLocked &&
          !followsLocks &&
          rivalCount++ < MAX_RIVAL_COUNT
        ) {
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
    test(`ends with its ${ending} on two locked records only if they are current`, async () => {
      let executionCount = 0;

      const detail = await createClient(ending)
        .runTransaction(async (transaction) => {
          const text = `execution ${++executionCount}`;
          await transaction.get(ending);
          await transaction.get("other");
          if (executionCount === 2) {
            // It commits once the locks have expired.
            await appendRival(ending);
          }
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

  test("locks only the keys that its rerun reads", async () => {
    const lockedKeys: string[][] = [];
    const client = createClient("tail", (url, init) => {
      const { searchParams } = new URL(String(url));
      lockedKeys.push(...(searchParams.has("hold_ms") ? [searchParams.getAll("key")] : []));
      return fetch(url, init);
    });

    await client.runTransaction(async (transaction) => {
      transaction.put(
        "last",
        String((await transaction.get(`slot/${(await transaction.get("tail")).value}`)).value),
      );
    });

    assert.deepEqual(lockedKeys, [["tail"], ["tail", "slot/rr"]]);
  });

  test("takes no locks if it has outlasted the longest hold", async () => {
    const urls: string[] = [];
    const client = createClient("slow", (url, init) => {
      urls.push(String(url));
      return fetch(url, init);
    });
    let executionCount = 0;

    await client.runTransaction(async (transaction) => {
      await transaction.get("slow");
      await setTimeout(++executionCount === 1 ? 10_500 : 0);
    });

    assert.doesNotMatch(String(urls.filter((url) => url.includes("snapshot"))[1]), /hold_ms/);
  });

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
