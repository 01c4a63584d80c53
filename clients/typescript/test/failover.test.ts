// The client against scripted gateways.
import assert from "node:assert/strict";
import { test } from "node:test";
import { QuorateClient } from "../src/index.js";

const ID = "01b8dac5-db81-76c5-86a8-e168039fd12a";
const SNAPSHOT = { records: [{ key: "drill", version: 1, value: "free" }] };

/** Returns a client whose first gateway gives `createFailure`, and whose second one `answer`. */
function createClient(createFailure: () => Response, answer: object): QuorateClient {
  return new QuorateClient({
    url: ["http://127.0.0.1:1", "http://127.0.0.1:2"],
    fetch: async (url) =>
      new URL(String(url)).port === "1" ? createFailure() : Response.json(answer),
  });
}

for (const [method, status, reason] of [
  ["resolveOutcome", 504, undefined],
  ["peekOutcome", 200, "unavailable"],
] as const) {
  test(`${method} moves to the next gateway if the first one reaches no node`, async () => {
    const client = createClient(
      () => Response.json({ id: ID, outcome: "unknown", reason }, { status }),
      { id: ID, outcome: "committed" },
    );
    await client[method](ID);

    assert.equal(await client[method](ID), "committed");
  });
}

for (const status of [302, 404]) {
  test(`reads at the next gateway after a proxy's ${status}`, async () => {
    const client = createClient(() => new Response("<h1>Moved</h1>", { status }), SNAPSHOT);

    assert.equal((await client.getSnapshot(["drill"])).get("drill")?.value, "free");
  });
}

for (const body of [
  { status: 404, error: "Not Found" },
  { error: "not_found", message: "no route" },
]) {
  test(`reads at the next gateway after a proxy's JSON error ${body.error}`, async () => {
    const client = createClient(() => Response.json(body, { status: 404 }), SNAPSHOT);

    assert.equal((await client.getSnapshot(["drill"])).get("drill")?.value, "free");
  });
}

test("watches and reads at the next gateway if the first one refuses the host", async () => {
  const options = {
    url: ["http://127.0.0.1:1", "http://127.0.0.1:2"],
    fetch: async (url: unknown) => {
      const { port, pathname } = new URL(String(url));
      if (port === "1") {
        return Response.json({ error: "forbidden", message: "no", host: "a" }, { status: 403 });
      }
      const json = JSON.stringify(SNAPSHOT);
      return new Response(pathname.endsWith("/watch") ? `data: ${json}\n\n` : json);
    },
  };
  const watch = new QuorateClient(options).watch(["drill"]);

  const snapshots = [
    (await watch.next()).value,
    await new QuorateClient(options).getSnapshot(["drill"]),
  ];
  await watch.return();

  assert.deepEqual(
    snapshots.map((snapshot) => snapshot?.get("drill")?.value),
    ["free", "free"],
  );
});

test("stays on the next gateway after several watches have left the first one", async () => {
  const ports: string[] = [];
  const client = new QuorateClient({
    url: ["http://127.0.0.1:1", "http://127.0.0.1:2"],
    fetch: async (url) => {
      const { port } = new URL(String(url));
      ports.push(port);
      return new Response(
        `data: ${JSON.stringify(port === "1" ? { state: "disconnected" } : SNAPSHOT)}\n\n`,
      );
    },
  });
  const watches = [client.watch(["drill"]), client.watch(["drill"])];

  await Promise.all(watches.map((watch) => watch.next()));
  await Promise.all(watches.map((watch) => watch.return()));

  assert.deepEqual(ports, ["1", "1", "2", "2"]);
});
