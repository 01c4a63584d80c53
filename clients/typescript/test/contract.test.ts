// The cases of ClientContractTest.java: what a result, an error and a watch's state mean.

import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { createServer } from "node:http";
import { after, before, describe, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { QuorateClient, type Transaction } from "../src/index.js";
import { allocatePort, TestNetwork } from "./network.js";

/** Returns a fetch that discards the response to a commit, and then passes it to `onRepeat`. */
function repeatCommits(onRepeat: typeof fetch): typeof fetch {
  return async (url, init) => {
    const response = await fetch(url, init);
    if (init?.method !== "PUT") {
      return response;
    }
    await response.text();
    return onRepeat(url, init);
  };
}

describe("the contract of every client", { timeout: 300_000 }, () => {
  const network = new TestNetwork();
  before(() => network.startCluster(1));
  after(() => network.stopAll());

  const readValue = async (key: string) =>
    (await network.createClient().getSnapshot([key])).get(key)?.value;
  const putValue = (key: string, value: string) =>
    network.createClient().runTransaction((transaction) => transaction.put(key, value));

  async function createMember(subject: string, customFetch = fetch): Promise<QuorateClient> {
    const invite = await network.startService(
      "credential",
      "create",
      `--invite=${network.invitePath}`,
      `--subject=${subject}`,
      "--allow=read,write:calendar/*",
      "--allow=read,append:ledger/*",
    ).firstLine;
    return new QuorateClient({ url: network.url, invite, timeoutMs: 60_000, fetch: customFetch });
  }

  for (const name of ["operator", "member"]) {
    test(`stores the only execution of a repeated request of the ${name}`, async () => {
      const client =
        name === "member"
          ? await createMember(name, repeatCommits(fetch))
          : network.createClient({ fetch: repeatCommits(fetch) });
      let executionCount = 0;

      const result = await client.runTransaction(async (transaction) => {
        await transaction.get(`calendar/${name}`);
        transaction.put(`calendar/${name}`, `execution ${++executionCount}`);
        transaction.append(`ledger/${name}`, "x");
      });

      assert.deepEqual(result, { ...result, outcome: "committed", by_earlier_call: false });
      assert.equal(executionCount, 1);
      assert.equal(await readValue(`calendar/${name}`), "execution 1");
      assert.equal(await readValue(`ledger/${name}`), "x");
    });
  }

  for (const [status, error] of [
    [401, "unauthorized"],
    [403, "forbidden"],
  ] as const) {
    test(`reports ${error} after a commit as an unknown outcome`, async () => {
      const rejection = { error, message: "from the proxy" };
      const client = network.createClient({
        fetch: repeatCommits(async () => Response.json(rejection, { status })),
      });
      const id = await client.createTransactionId();

      const result = await client.commit(id, { put: { [error]: "ada" } });

      assert.deepEqual(result, { id, outcome: "unknown", ...rejection });
      assert.equal(await readValue(error), "ada");
    });
  }

  test("repeats a commit after not_found", async () => {
    const rejections = [
      Response.json({ error: "not_found", message: "from the proxy" }, { status: 404 }),
    ];
    const client = network.createClient({
      fetch: repeatCommits(async (url, init) => rejections.pop() ?? fetch(url, init)),
    });
    const id = await client.createTransactionId();

    const result = await client.commit(id, { append: { not_found: "ada" } });

    assert.deepEqual(result, { ...result, id, outcome: "committed", by_earlier_call: false });
    assert.equal(await readValue("not_found"), "ada");
  });

  test("rejects the ID of another member", async () => {
    const [ada, ben] = await Promise.all([createMember("ada"), createMember("ben")]);

    await assert.rejects(
      ada.commit(await ben.createTransactionId(), { put: { "calendar/saw": "ada" } }),
      { code: "forbidden" },
    );
  });

  test("starts no commit after its call has ended, although its clock is fast", async (context) => {
    const id = await network.createClient().createTransactionId();
    const delayedRequests: (() => Promise<Response>)[] = [];
    const client = network.createClient({
      timeoutMs: 3_000,
      fetch: async (url, init) => {
        if (init?.method !== "PUT") {
          return fetch(url, init);
        }
        delayedRequests.push(() => fetch(url, { ...init, signal: null }));
        throw new TypeError("fetch failed");
      },
    });
    const readClock = Date.now;
    context.mock.method(Date, "now", () => readClock() + 600_000);
    assert.equal((await client.commit(id, { put: { late: "ada" } })).outcome, "unknown");
    await setTimeout(100);

    await delayedRequests[0]?.();

    assert.equal(await readValue("late"), null);
  });

  test("follows no redirect, which would drop its credential", async (context) => {
    const paths: unknown[] = [];
    const server = createServer((request, response) => {
      paths.push(request.url);
      response.writeHead(307, { Location: "/moved" }).end();
    });
    const port = allocatePort();
    await once(server.listen(port, "127.0.0.1"), "listening");
    context.after(() => server.close());
    const client = network.createClient({ url: `http://127.0.0.1:${port}`, timeoutMs: 5_000 });

    await assert.rejects(client.getNetworkTime(), /redirect/);
    assert.ok(!paths.includes("/moved"));
  });

  const declineBooking = (transaction: Transaction) => transaction.decline("taken");

  test("never commits a declined ID", async () => {
    const client = network.createClient();

    const declined = await client.runTransaction(declineBooking);

    assert.equal(declined.outcome === "refused" && declined.reason, "declined");
    const repeat = await client.commit(declined.id, { put: { declined: "ada" } });
    assert.equal(repeat.outcome === "refused" && repeat.reason, "aborted");
    assert.equal(await client.resolveOutcome(declined.id), "aborted");
  });

  test("reports a declined ID as unknown if it cannot be aborted", async () => {
    const client = new QuorateClient({
      url: network.url,
      timeoutMs: 200,
      fetch: async (url) =>
        String(url).includes("/resolve")
          ? Response.json({ id: "id", outcome: "unknown" }, { status: 504 })
          : Response.json({ id: "id" }),
    });

    assert.deepEqual(await client.runTransaction(declineBooking), { id: "id", outcome: "unknown" });
  });

  test("reports a watch as connected only after the missed change", async () => {
    let connection = new AbortController();
    let outage: Promise<unknown> = Promise.resolve();
    const client = network.createClient({
      fetch: async (url, init) => {
        if (String(url).includes("/snapshot")) {
          // The stream's state arrives during the read that replaces its event.
          await setTimeout(500);
        }
        await outage;
        const signal = AbortSignal.any([connection.signal, init?.signal ?? connection.signal]);
        return fetch(url, { ...init, signal });
      },
    });
    const { id } = await putValue("other", "");
    const states = new EventEmitter();
    const events: unknown[] = [];
    const watchEnd = new AbortController();
    const onStateChange = (state: string) => {
      events.push(state);
      states.emit(state);
    };
    const loop = (async () => {
      const options = { signal: watchEnd.signal, onStateChange };
      for await (const snapshot of client.watch(["missed"], options)) {
        events.push(snapshot.get("missed")?.value);
      }
    })();
    await once(states, "connected");
    assert.equal(await client.peekOutcome(id), "committed");

    outage = once(states, "disconnected").then(() => putValue("missed", "ada"));
    connection.abort();
    connection = new AbortController();
    await once(states, "connected");
    watchEnd.abort();
    await loop;

    assert.deepEqual(events, [null, "connected", "disconnected", "ada", "connected"]);
  });
});
