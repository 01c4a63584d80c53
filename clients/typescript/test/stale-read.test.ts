// An unhandled rejection ends its process, so the function runs in a child.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { QuorateClient } from "../src/index.js";

/** Runs `body` against a scripted gateway that changes "a" once, after the first snapshot. */
function runProgram(body: string) {
  const program = `
    import { setImmediate, setTimeout } from "node:timers/promises";
    import { QuorateClient } from "${new URL("../src/index.js", import.meta.url)}";
    let snapshotCount = 0;
    const fetch = async (url) => {
      if (!url.pathname.endsWith("/snapshot")) {
        const outcome = url.pathname.endsWith("/resolve") ? "aborted" : "committed";
        return Response.json({ id: "01b8dac5-db81-76c5-86a8-e168039fd12a", outcome });
      }
      const version = Math.min(++snapshotCount, 2);
      const keys = url.searchParams.getAll("key");
      return Response.json({ records: keys.map((key) => ({ key, version, value: "1" })) });
    };
    const client = new QuorateClient({ url: "http://127.0.0.1:1", fetch });
    const result = await client.runTransaction(async (transaction) => {
      await transaction.get("a");
      ${body}
    });
    console.log(result.outcome, snapshotCount);
  `;
  return spawnSync(process.execPath, ["--input-type=module", "--eval", program], {
    encoding: "utf8",
  });
}

for (const [title, body] of Object.entries({
  "awaits other work before a helper's stale read": `
    const helper = (async () => (await transaction.get("b")).value)();
    for (let index = 0; index < 1000; index++) await setImmediate();
    transaction.put("a", await helper);`,
  "catches the stale rejection of concurrent reads": `
    await Promise.all([transaction.get("b"), transaction.get("c")]).catch(() => {});`,
  "ends before its other helpers reject": `
    const helpers = ["b", "c", "d"].map(async (key, index) => {
      try {
        return await transaction.get(key);
      } finally {
        await setTimeout(100 * index);
      }
    });
    for (const helper of helpers) await helper;`,
})) {
  test(`reruns a function that ${title}`, () => {
    const child = runProgram(body);

    assert.equal(child.status, 0, child.stderr);
    assert.match(child.stdout, /^committed [3-9]/);
  });
}

test("leaves a rejection of a current execution unhandled", () => {
  const child = runProgram(
    `void (async () => { await setImmediate(); throw new Error("own failure"); })(); await setTimeout(10);`,
  );

  assert.match(child.stderr, /own failure/);
  assert.notEqual(child.status, 0);
});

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
          outcome: String(url).includes("/resolve") ? "aborted" : "committed",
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
