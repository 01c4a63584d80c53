import assert from "node:assert/strict";
import { test } from "node:test";
import { QuorateClient } from "../src/index.js";

const HEADER = "Quorate-Generation";
const SNAPSHOT = { records: [{ key: "drill", version: 1, value: "restored" }] };

/** The first gateway still has the old invite, and the nodes of its generation are gone. */
function createClient(): QuorateClient {
  return new QuorateClient({
    url: ["http://127.0.0.1:1", "http://127.0.0.1:2"],
    fetch: async (target, init) => {
      const { port, pathname } = new URL(String(target));
      const generation = port === "1" ? "old" : "new";
      const headers = { [HEADER]: generation };
      if ((new Headers(init?.headers).get(HEADER) ?? generation) !== generation) {
        return Response.json({ error: "generation_changed" }, { status: 401, headers });
      }
      if (pathname === "/v1/ids") {
        return Response.json({ id: "unused" }, { headers });
      }
      if (pathname === "/v1/watch") {
        const event = generation === "old" ? { state: "disconnected" } : SNAPSHOT;
        return new Response(`data: ${JSON.stringify(event)}\n\n`, { headers });
      }
      return generation === "old"
        ? Response.json({ error: "unavailable" }, { status: 503, headers })
        : Response.json(SNAPSHOT, { headers });
    },
  });
}

test("a read takes no generation from a gateway that has reached no node", async () => {
  const client = createClient();
  await client.createTransactionId();

  assert.equal((await client.getSnapshot(["drill"])).get("drill")?.value, "restored");
});

test("a watch takes no generation from a stream without a snapshot", async () => {
  const watch = createClient().watch(["drill"]);

  assert.equal((await watch.next()).value?.get("drill")?.value, "restored");
  await watch.return();
});

test("concurrent first reads return no records of two generations", async () => {
  const generations = ["old", "new"];
  const client = new QuorateClient({
    url: "http://127.0.0.1:1",
    fetch: async () => {
      const generation = generations.shift();
      return generation
        ? Response.json(SNAPSHOT, { headers: { [HEADER]: generation } })
        : Response.json(
            { error: "generation_changed" },
            { status: 401, headers: { [HEADER]: "new" } },
          );
    },
  });

  const reads = await Promise.allSettled([0, 1].map(() => client.getSnapshot(["drill"])));

  assert.deepEqual(
    reads.map((read) => read.status),
    ["fulfilled", "rejected"],
  );
});
