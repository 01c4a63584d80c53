import assert from "node:assert/strict";
import { AsyncResource } from "node:async_hooks";
import { createHash } from "node:crypto";
import { EventEmitter, once } from "node:events";
import { after, before, describe, test } from "node:test";
import { setImmediate, setTimeout as sleep } from "node:timers/promises";
import { computeKeyDigest, type Snapshot, type Transaction } from "../src/index.js";
import { testKnownBug } from "./known-bug.js";
import { stopService, TestNetwork } from "./network.js";

function createIncrement(key: string) {
  return async (transaction: Transaction) => {
    transaction.put(key, String(Number((await transaction.get(key)).value) + 1));
  };
}

/** Returns a fetch that passes each real response to a commit through `replaceResponse`. */
function interceptCommits(
  replaceResponse: (response: Response, path: string) => Response,
): typeof fetch {
  return async (url, init) => {
    const response = await fetch(url, init);
    return init?.method === "PUT"
      ? replaceResponse(response, new URL(String(url)).pathname)
      : response;
  };
}

function listValues(snapshot: Snapshot) {
  return [...snapshot.values()].map((record) => record.value);
}

describe("the client against three nodes", { timeout: 600_000 }, () => {
  const network = new TestNetwork();
  const readValues = async (...keys: string[]) =>
    listValues(await network.createClient().getSnapshot(keys));
  before(() => network.startCluster(3));
  after(() => network.stopAll());

  test("lists a partition in pages", async () => {
    const client = network.createClient();
    const partition = "item/é &+/~/";
    const keys = ["drill", "ladder", "saw"].map((name) => partition + name);
    await client.runTransaction((transaction) => {
      for (const key of [...keys, "item/oak/~/tent"]) {
        transaction.put(key, "free");
      }
    });

    const first = await client.listRecords(partition, { limit: 2, cursor: null });
    const second = await client.listRecords(partition, { cursor: first.cursor });

    assert.deepEqual(listValues(first.records), ["free", "free"]);
    assert.deepEqual([...first.records.keys(), ...second.records.keys()].sort(), keys);
    assert.equal(second.cursor, null);
    await assert.rejects(client.listRecords("item/"), /must end at its first/);
  });

  test("reads the change feed", async () => {
    const client = network.createClient();
    const prefix = "feed/é😀/";
    await client.runTransaction((transaction) => {
      transaction.put(`${prefix}drill`, "free");
      transaction.put("feed/other", "free");
      transaction.delete("feed/gone");
    });
    // A cursor stays 2 s behind the network time.
    await new Promise((resolve) => setTimeout(resolve, 3_000));

    const first = await client.readChangePage({ prefix, cursor: null });
    const second = await client.readChangePage({ prefix, cursor: first.cursor });

    const expectedHash = createHash("sha256").update("feed/gone").digest("hex").slice(0, 32);
    assert.deepEqual(
      first.changes.flatMap((event) => event.key ?? []),
      [`${prefix}drill`],
    );
    assert.ok(first.changes.some((event) => event.keyHash?.endsWith(expectedHash)));
    assert.equal(await computeKeyDigest({ key: "feed/gone" }), expectedHash);
    assert.ok((await Promise.all(first.changes.map(computeKeyDigest))).includes(expectedHash));
    assert.deepEqual([first.hasMore, second.changes], [false, []]);
    await assert.rejects(client.readChangePage({ cursor: first.cursor }), /does not cover/);
  });

  test("lists every page of a partition", async () => {
    const client = network.createClient();
    const keys = ["photo/~/a", "photo/~/b", "photo/~/c"];
    await client.runTransaction((transaction) => {
      for (const key of keys) {
        transaction.put(key, "x".repeat(200_000));
      }
    });

    const listedKeys: string[] = [];
    for await (const [key] of client.listAllRecords("photo/~/")) {
      listedKeys.push(key);
    }

    assert.deepEqual(listedKeys.sort(), keys);
  });

  test("round-trips unusual keys, bytes and 64-bit integers", async () => {
    const bytes = new Uint8Array(256 * 1024).fill(255);
    await network.createClient().runTransaction((transaction) => {
      transaction.put("__proto__", "é😀\n");
      transaction.put("a&key=b +%", bytes);
      transaction.add("sum", { delta: 2n ** 62n + 1n, min: undefined });
      transaction.append("log", "x");
      transaction.delete("gone");
    });

    const values = await readValues("__proto__", "sum", "log", "gone");
    assert.deepEqual(values, ["é😀\n", "4611686018427387905", "x", null]);
    const [record] = (await network.createClient().getSnapshot(["a&key=b +%"])).values();
    assert.deepEqual(record?.bytes, bytes);
    assert.throws(() => record?.value, /not UTF-8; read its "bytes"/);
  });

  test("copies arguments, and returns bytes that happen to be UTF-8", async () => {
    const client = network.createClient();
    await client.runTransaction((transaction) => {
      const bytes = Buffer.from([1, 2, 3]);
      const addition = { delta: 1 };
      transaction.put("copied/put", bytes);
      transaction.append("copied/append", bytes);
      transaction.add("copied/add", addition);
      bytes.fill(9);
      addition.delta = 9;
    });
    const keys = ["copied/put", "copied/append", "copied/add"];
    const watch = client.watch(keys);
    keys.pop();
    const { value: snapshot } = await watch.next();
    await watch.return();

    assert.deepEqual(
      [...(snapshot?.values() ?? [])].map((record) => record.bytes),
      [[1, 2, 3], [1, 2, 3], [0x31]].map((bytes) => new Uint8Array(bytes)),
    );
  });

  for (const isCached of [false, true]) {
    test(`commits nothing before a ${isCached ? "cached" : "remote"} read has finished`, async () => {
      const bookTools = async (transaction: Transaction) => {
        if (isCached) {
          await transaction.getAll("saw", "axe");
        }
        ["saw", "axe"].forEach(async (tool) => {
          await transaction.get(tool);
          transaction.put(tool, "ada");
        });
        transaction.add("paid", { delta: 40 });
      };

      await assert.rejects(network.createClient().runTransaction(bookTools), /await each/);
      assert.deepEqual(await readValues("saw", "paid"), [null, null]);
    });
  }

  test("commits nothing if an unawaited read precedes awaited ones", async () => {
    const bookTools = async (transaction: Transaction) => {
      ["rake", "hoe"].forEach(async (tool) => {
        if ((await transaction.get(tool)).value === null && tool === "rake") {
          transaction.put(tool, "ada");
        }
      });
      await transaction.get("ban");
      await createIncrement("fee")(transaction);
    };

    await assert.rejects(network.createClient().runTransaction(bookTools), /await each/);
    assert.deepEqual(await readValues("rake", "fee"), [null, null]);
  });

  test("commits a function whose unawaited callbacks do not use the transaction", async () => {
    const result = await network.createClient().runTransaction(async (transaction) => {
      void (async () => await sleep(20))();
      void (async () => await new Promise(() => {}))();
      await Promise.race([transaction.get("shears"), new Promise(() => {})]);
      transaction.put("shears", "ada");
    });

    assert.equal(result.outcome, "committed");
  });

  testKnownBug(
    "commits nothing if an unawaited callback outlasts its read and the function",
    {
      name: "typescript-partial-commit",
      correctResult: [null, null],
      knownWrongResult: [null, "40"],
    },
    async () => {
      const result = network.createClient().runTransaction(async (transaction) => {
        await new Promise((onRead) => {
          void (async () => {
            onRead(await transaction.get("spade"));
            await result;
            transaction.put("spade", "ada");
          })().catch(() => {});
        });
        transaction.put("spade/fee", "40");
      });

      await result.catch((error) => assert.match(String(error), /await each/));
      return readValues("spade", "spade/fee");
    },
  );

  test("commits a function that awaits concurrent reads", async () => {
    const keys = ["nail", "screw", "bolt"];
    const result = await network.createClient().runTransaction(async (transaction) => {
      await Promise.all([
        transaction.getNetworkTime(),
        ...keys.map((key) => createIncrement(key)(transaction)),
      ]);
    });

    assert.equal(result.outcome, "committed");
    assert.deepEqual(await readValues(...keys), ["1", "1", "1"]);
  });

  test("commits nothing after a nested transaction that it has not awaited", async () => {
    const client = network.createClient();
    const bookDrill = (transaction: Transaction) => {
      transaction.put("outer", "ada");
      client.runTransaction(createIncrement("inner")).catch(() => {});
    };

    await assert.rejects(client.runTransaction(bookDrill), /another transaction/);
    assert.deepEqual(await readValues("outer", "inner"), [null, null]);
  });

  test("yields no version below the client's own commit", async () => {
    const records = [0, 1].map((version) => ({ key: "own", version, value: "rival" }));
    const events = records.map((record) => `data: ${JSON.stringify({ records: [record] })}\n\n`);
    const client = network.createClient({
      fetch: async (url, init) =>
        String(url).includes("/watch") ? new Response(events.join("")) : fetch(url, init),
    });
    const watch = client.watch(["own"]);
    await watch.next();
    await network.createClient().runTransaction((transaction) => transaction.put("own", "rival"));
    await client.runTransaction((transaction) => transaction.put("own", "ada"));

    assert.equal((await watch.next()).value?.get("own")?.value, "ada");
    await watch.return();
  });

  test("returns a refusal whose content type has a charset", async () => {
    const headers = { "Content-Type": "application/json; charset=utf-8" };
    const client = network.createClient({
      fetch: interceptCommits(({ body, status }) => new Response(body, { status, headers })),
    });

    const result = await client.commit(await client.createTransactionId(), {
      add: { charset: { delta: -1, min: 0 } },
    });

    assert.equal(result.outcome === "refused" && result.reason, "guard");
  });

  test("rejects another request under a committed ID after a failed request", async () => {
    const id = await network.createClient().createTransactionId();
    await network.createClient().commit(id, { put: { first: "ada" } });
    let responseCount = 0;
    const client = network.createClient({
      fetch: interceptCommits((response) =>
        responseCount++ === 0 ? new Response("", { status: 502 }) : response,
      ),
    });

    await assert.rejects(client.commit(id, { put: { second: "ben" } }), { code: "id_reused" });
  });

  test("claims only its own commit after a lost response", async () => {
    const id = await network.createClient().createTransactionId();
    let responseCount = 0;
    const client = network.createClient({
      fetch: interceptCommits((response) =>
        responseCount++ % 2 === 0 ? new Response("", { status: 502 }) : response,
      ),
    });

    for (const isRepeated of [false, true]) {
      const result = await client.commit(id, { put: { claimed: "ada" } });
      assert.equal(result.outcome === "committed" ? result.by_earlier_call : result, isRepeated);
    }
  });

  test("refuses a transaction inside a transaction function", async () => {
    const client = network.createClient({ timeoutMs: 5_000 });
    const nestTransaction = async (transaction: Transaction) => {
      await transaction.get("nested");
      await client.runTransaction(createIncrement("nested"));
    };

    await assert.rejects(client.runTransaction(nestTransaction), /another transaction/);
    assert.deepEqual(await readValues("nested"), [null]);
  });

  /** Returns a client whose watch of "a" receives the versions that the test sends. */
  function createStreamingClient() {
    let stream: ReadableStreamDefaultController<Uint8Array>;
    const body = new ReadableStream<Uint8Array>({
      start: (controller) => {
        stream = controller;
      },
    });
    return {
      client: network.createClient({ fetch: async () => new Response(body) }),
      sendVersions: async (...versions: bigint[]) => {
        for (const version of versions) {
          const event = `data: {"records":[{"key":"a","version":${version},"value":""}]}\n\n`;
          stream.enqueue(new TextEncoder().encode(event));
        }
        // The stream is in memory, so microtasks alone deliver its events.
        await setImmediate();
      },
    };
  }

  test("keeps versions above 2^53 exact", async () => {
    const { client, sendVersions } = createStreamingClient();
    const watch = client.watch(["a"]);

    for (const version of [2n ** 53n, 2n ** 53n + 1n]) {
      await sendVersions(version);
      assert.equal((await watch.next()).value?.get("a")?.version, version);
    }
    await watch.return();
  });

  test("skips the versions that arrive while a watch's reader is busy", async () => {
    const { client, sendVersions } = createStreamingClient();
    const watch = client.watch(["a"]);
    await sendVersions(1n);
    await watch.next();

    await sendVersions(2n, 3n, 4n);

    assert.equal((await watch.next()).value?.get("a")?.version, 4);
    await watch.return();
  });

  test("yields no received snapshot after a watch's signal has aborted", async () => {
    const { client, sendVersions } = createStreamingClient();
    const controller = new AbortController();
    const watch = client.watch(["a"], controller.signal);
    await sendVersions(1n);
    await watch.next();
    await sendVersions(2n);

    controller.abort();

    assert.equal((await watch.next()).done, true);
  });

  test("yields no version below one that the client has read", async () => {
    const client = network.createClient();
    const watch = client.watch(["ordered"]);
    await watch.next();
    for (let index = 0; index < 20; index++) {
      await client.runTransaction(createIncrement("ordered"));
    }
    await client.getSnapshot(["ordered"]);

    assert.equal((await watch.next()).value?.get("ordered")?.value, "20");
    await watch.return();
  });

  test("loses no concurrent increment", async () => {
    const client = network.createClient();
    const results = await Promise.all(
      Array.from({ length: 12 }, () => client.runTransaction(createIncrement("counter"))),
    );

    assert.deepEqual(new Set(results.map((result) => result.outcome)), new Set(["committed"]));
    assert.deepEqual(await readValues("counter"), ["12"]);
  });

  test("takes a new ID after a conflict", async () => {
    const client = network.createClient();
    const ids: string[] = [];
    const onTransactionId = async (id: string) => {
      if (ids.push(id) === 1) {
        await client.runTransaction(createIncrement("raced"));
      }
    };
    await client.runTransaction(createIncrement("raced"), { onTransactionId });

    assert.deepEqual(await Promise.all(ids.map((id) => client.resolveOutcome(id))), [
      "aborted",
      "committed",
    ]);
    assert.deepEqual(await readValues("raced"), ["2"]);
  });

  test("keeps the ID after a lost response, an unknown outcome and a proxy error", async () => {
    const paths: string[] = [];
    const fetch = interceptCommits((response, path) => {
      switch (paths.push(path)) {
        case 1:
          throw new TypeError("fetch failed");
        case 2:
          return Response.json({ outcome: "unknown" }, { status: 504 });
        case 3:
          return new Response("<h1>Bad gateway</h1>", { status: 502 });
        default:
          return response;
      }
    });
    const result = await network.createClient({ fetch }).runTransaction(createIncrement("once"));

    assert.equal(result.outcome, "committed");
    assert.deepEqual(paths, Array(4).fill(`/v1/transactions/${result.id}`));
    assert.deepEqual(await readValues("once"), ["1"]);
  });

  test("reports unknown if only the retry of a commit is rejected", async () => {
    const statuses = [502, 400];
    const fetch = interceptCommits(() => new Response(null, { status: statuses.shift() }));
    const result = await network.createClient({ fetch }).runTransaction(createIncrement("unsure"));

    assert.equal(result.outcome, "unknown");
    assert.equal(await network.createClient().peekOutcome(result.id), "committed");
  });

  test("never shows half a transaction to a function", async () => {
    const client = network.createClient();
    const observed: unknown[] = [];
    // The binding makes it a concurrent transaction, and not one of the function.
    const commitBoth = AsyncResource.bind(async () =>
      client.commit(await client.createTransactionId(), { put: { left: "1", right: "1" } }),
    );
    await client.runTransaction(async (transaction) => {
      const left = await transaction.get("left");
      if (left.version === 0) {
        await commitBoth();
      }
      observed.push([left.value, (await transaction.get("right")).value]);
    });

    assert.deepEqual(observed, [["1", "1"]]);
  });

  test("reruns a function that awaits a stale read after an earlier one", async () => {
    const rival = network.createClient();
    let snapshotCount = 0;
    // The binding makes it a concurrent transaction, and not one of the function.
    const changeStock = AsyncResource.bind(() => rival.runTransaction(createIncrement("stock")));
    const client = network.createClient({
      fetch: async (url, init) => {
        if (String(url).includes("/snapshot") && ++snapshotCount === 2) {
          await changeStock();
        }
        return fetch(url, init);
      },
    });

    const result = await client.runTransaction(async (transaction) => {
      const readValue = async (key: string) => (await transaction.get(key)).value;
      const [stock, price] = ["stock", "price"].map(readValue);
      transaction.put("order", `${await stock} at ${await price}`);
    });

    assert.equal(result.outcome, "committed");
    assert.deepEqual(await readValues("order"), ["1 at null"]);
  });

  test("returns a broken guard, and rejects bad input without a write", async () => {
    const client = network.createClient();
    const result = await client.runTransaction((transaction) =>
      transaction.add("unwritten", { delta: -1, min: 0 }),
    );
    assert.deepEqual(result, {
      ...result,
      reason: "guard",
      kind: "below_minimum",
      key: "unwritten",
      retryable: false,
    });

    const writeThenThrow = (transaction: Transaction) => {
      transaction.put("unwritten", "x");
      throw new Error("cancelled");
    };
    await assert.rejects(client.runTransaction(writeThenThrow), /cancelled/);
    await assert.rejects(
      client.commit(result.id, { put: { unwritten: "x".repeat(300_000) } }),
      /the limit is 262144/,
    );
    await assert.rejects(
      client.commit(result.id, { add: { unwritten: { delta: 2 ** 53 } } }),
      RangeError,
    );
    await assert.rejects(network.createClient({ token: "wrong" }).watch(["a"]).next(), {
      code: "unauthorized",
    });
    assert.deepEqual(await readValues("unwritten"), [null]);
  });

  test("declines to take over a hold, whatever the device's clock says", async (context) => {
    const holdDrill = () =>
      network.createClient().runTransaction(async (transaction) => {
        const [hold, now] = await Promise.all([
          transaction.get("hold"),
          transaction.getNetworkTime(),
        ]);
        transaction.put("hold", String(now.getTime() + 600_000));
        if (Number(hold.value) > now.getTime()) {
          transaction.decline("held");
        }
      });
    assert.equal((await holdDrill()).outcome, "committed");
    const expiry = await readValues("hold");
    context.mock.timers.enable({ apis: ["Date"], now: Date.now() + 660_000 });
    const result = await holdDrill();

    assert.deepEqual(result, { ...result, outcome: "refused", reason: "declined", detail: "held" });
    assert.deepEqual(await readValues("hold"), expiry);
  });

  test("tells a repeated request from another one under the same ID", async () => {
    const client = network.createClient();
    const id = await client.createTransactionId();
    for (const isRepeated of [false, true]) {
      const result = await client.commit(id, { put: { first: "a" } });
      assert.equal(result.outcome === "committed" ? result.by_earlier_call : result, isRepeated);
    }

    await assert.rejects(client.commit(id, { put: { second: "b" } }), { code: "id_reused" });
  });

  test("ends a watch when its signal aborts", async () => {
    const controller = new AbortController();
    const watch = network.createClient().watch(["idle"], controller.signal);
    await watch.next();
    const next = watch.next();
    controller.abort();

    assert.equal((await next).done, true);
  });

  test("reports the outages of a watch to a listener that throws", async (context) => {
    const logError = context.mock.method(console, "error", () => {});
    const states = new EventEmitter();
    const onStateChange = (state: string) => {
      states.emit(state);
      throw new Error("listener failure");
    };
    const watch = network.createClient().watch(["outage"], { onStateChange });
    await Promise.all([once(states, "connected"), watch.next()]);
    const next = watch.next();
    for (const [signal, state] of [
      ["SIGSTOP", "disconnected"],
      ["SIGCONT", "connected"],
    ] as const) {
      network.killNode(0, signal);
      network.killNode(1, signal);
      await once(states, state);
    }
    await Promise.all([stopService(network.gateway), once(states, "disconnected")]);
    await Promise.all([network.startGateway(), once(states, "connected")]);
    await network.createClient().runTransaction(createIncrement("outage"));

    assert.equal((await next).value?.get("outage")?.value, "1");
    assert.ok(logError.mock.callCount() >= 5);
    await watch.return();
  });

  test("commits once and keeps watching while the gateway and a node are killed", async () => {
    const client = network.createClient();
    const transferCount = 40;
    const watch = client.watch(["from", "to"]);
    await watch.next();
    const transfers = (async () => {
      for (let committedCount = 0; committedCount < transferCount; ) {
        const result = await client.runTransaction((transaction) => {
          transaction.add("from", { delta: -1 });
          transaction.add("to", { delta: 1 });
        });
        assert.match(result.outcome, /committed|refused/);
        committedCount += result.outcome === "committed" ? 1 : 0;
      }
    })();

    let latest = 0;
    for await (const snapshot of watch) {
      const [from = 0, to = 0] = listValues(snapshot).map(Number);
      assert.equal(from + to, 0);
      assert.ok(to > latest, `${to} follows ${latest}`);
      if (latest === 0) {
        await stopService(network.gateway, "SIGKILL");
        network.killNode(2);
        await network.startGateway();
      }
      latest = to;
      if (latest >= transferCount) {
        break;
      }
    }
    await transfers;
    assert.deepEqual(await readValues("to"), [String(transferCount)]);
  });
});
