// The client against scripted gateways.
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

testKnownBug(
  "resolves an ID at the next gateway if the first one reaches no node",
  {
    name: "typescript-stays-on-cut-off-gateway",
    correctResult: "committed",
    knownWrongResult: "unknown",
  },
  async () => {
    const client = createClient(
      () => Response.json({ id: ID, outcome: "unknown" }, { status: 504 }),
      { id: ID, outcome: "committed" },
    );
    await client.resolveOutcome(ID);

    return client.resolveOutcome(ID);
  },
);

testKnownBug(
  "reads at the next gateway after a proxy's 404",
  {
    name: "typescript-stays-on-proxy-404",
    correctResult: "free",
    knownWrongResult: "HTTP status 404",
  },
  () =>
    createClient(() => new Response("404 page not found", { status: 404 }), SNAPSHOT)
      .getSnapshot(["drill"])
      .then(
        (snapshot) => snapshot.get("drill")?.value,
        (error) => error.message,
      ),
);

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
