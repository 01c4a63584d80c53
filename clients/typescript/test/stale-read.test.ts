// An unhandled rejection ends its process, so the function runs in a child.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { QuorateClient } from "../src/index.js";
import { testKnownBug } from "./known-bug.js";

/** Its scripted gateway changes the record "a" once, between the first two snapshots. */
const PROGRAM = `
  import { setImmediate } from "node:timers/promises";
  import { QuorateClient } from "${new URL("../src/index.js", import.meta.url)}";
  let snapshotCount = 0;
  const fetch = async (url) => {
    if (!url.pathname.endsWith("/snapshot")) {
      return Response.json({ id: "01b8dac5-db81-76c5-86a8-e168039fd12a", outcome: "committed" });
    }
    const version = Math.min(++snapshotCount, 2);
    const keys = url.searchParams.getAll("key");
    return Response.json({ records: keys.map((key) => ({ key, version, value: "1" })) });
  };
  await new QuorateClient({ url: "http://127.0.0.1:1", fetch }).runTransaction(async (transaction) => {
    await transaction.get("a");
    const helper = (async () => (await transaction.get("b")).value)();
    for (let index = 0; index < 1000; index++) await setImmediate();
    transaction.put("a", await helper);
  }).then((result) => console.log(result.outcome), () => console.log("rejected"));
`;

testKnownBug(
  "reruns a function that awaits other work before a helper's stale read",
  {
    name: "typescript-conflict-kills-process",
    correctResult: "committed",
    knownWrongResult: "has changed since",
  },
  async () => {
    const child = spawnSync(process.execPath, ["--input-type=module", "--eval", PROGRAM], {
      encoding: "utf8",
    });

    return child.status === 0
      ? child.stdout.trim()
      : (child.stderr.match(/has changed since/)?.[0] ?? child.stderr);
  },
);

test("settles every read of a stale execution", async () => {
  let snapshotCount = 0;
  let pendingCount = 0;
  const client = new QuorateClient({
    url: "http://127.0.0.1:1",
    fetch: async (url) => {
      const keys = new URL(String(url)).searchParams.getAll("key");
      if (keys.length === 0) {
        return Response.json({
          id: "01b8dac5-db81-76c5-86a8-e168039fd12a",
          outcome: "committed",
        });
      }
      const version = Math.min(++snapshotCount, 2);
      return Response.json({ records: keys.map((key) => ({ key, version, value: "1" })) });
    },
  });

  await client.runTransaction(async (transaction) => {
    await transaction.get("a");
    await Promise.all(
      ["b", "c"].map((key) => {
        pendingCount++;
        return transaction.get(key).finally(() => pendingCount--);
      }),
    );
    transaction.put("a", "2");
  });

  // The remaining read is delivered in a later task.
  for (let index = 0; index < 100 && pendingCount > 0; index++) {
    await setTimeout(1);
  }
  assert.equal(pendingCount, 0);
});
