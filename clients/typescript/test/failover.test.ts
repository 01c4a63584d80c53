// The client against scripted gateways.
import assert from "node:assert/strict";
import { test } from "node:test";
import { QuorateClient } from "../src/index.js";
import { testKnownBug } from "./known-bug.js";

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

testKnownBug(
  "locks a function's reads after its first conflict",
  { name: "typescript-function-starves", correctResult: 1, knownWrongResult: 4 },
  async () => {
    let isLocked = false;
    let conflictCount = 0;
    const client = new QuorateClient({
      url: "http://127.0.0.1:1",
      // A rival changes the record after each of the first 4 reads that take no lock.
      fetch: async (url, init) => {
        const { pathname, searchParams } = new URL(String(url));
        if (pathname.endsWith("/snapshot")) {
          isLocked = searchParams.has("hold_ms");
          return Response.json(SNAPSHOT);
        }
        if (init?.method !== "PUT" || isLocked || conflictCount === 4) {
          return Response.json({ id: ID, outcome: "committed" });
        }
        conflictCount++;
        const refusal = {
          id: ID,
          outcome: "refused",
          reason: "conflict",
          kind: "version_mismatch",
        };
        return Response.json(refusal, { status: searchParams.has("function") ? 412 : 409 });
      },
    });

    await client.runTransaction(async (transaction) => {
      transaction.put("drill", `${(await transaction.get("drill")).value}!`);
    });

    return conflictCount;
  },
);

testKnownBug(
  "reads at the next gateway after a proxy's 404 in JSON",
  {
    name: "typescript-stays-on-proxy-json-404",
    correctResult: "free",
    knownWrongResult: "HTTP status 404",
  },
  () =>
    createClient(
      () => Response.json({ status: 404, error: "Not Found" }, { status: 404 }),
      SNAPSHOT,
    )
      .getSnapshot(["drill"])
      .then(
        (snapshot) => snapshot.get("drill")?.value,
        (error) => error.message,
      ),
);
