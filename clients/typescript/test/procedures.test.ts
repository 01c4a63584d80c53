import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { after, before, describe, test } from "node:test";
import { QuorateClient } from "../src/index.js";
import { TestNetwork } from "./network.js";

const PROCEDURE = {
  name: "book",
  parameters: {
    item: { type: "string", max_length: 9 },
    count: { type: "integer", min: -9e15, max: 9e15 },
    doubles: { type: "boolean" },
  },
  reads: [{ name: "slot", key: "'slot/' + item", as: "text" }],
  require: [{ name: "taken", condition: "slot == null" }],
  writes: [{ put: "'slot/' + item", value: "subject" }],
  result: "doubles ? 2 * count + 1 : count",
};

describe("procedures", { timeout: 300_000 }, () => {
  const network = new TestNetwork();
  let ada: QuorateClient;

  before(async () => {
    await network.startCluster(1);
    const inviteOption = `--invite=${network.invitePath}`;
    const path = `${network.invitePath}.json`;
    await writeFile(path, JSON.stringify(PROCEDURE));
    assert.match(
      await network.startService("procedure", "publish", inviteOption, path).firstLine,
      /^committed/,
    );
    const options = [inviteOption, "--subject=ada", "--allow=call:book"];
    const invite = await network.startService("credential", "create", ...options).firstLine;
    ada = new QuorateClient({ url: network.url, invite, timeoutMs: 60_000 });
  });
  after(() => network.stopAll());

  test("returns the stored result of a repeated call, with all its bits", async () => {
    const id = await ada.createTransactionId();
    const args = { item: "drill", count: -9_000_000_000_000_000n, doubles: true };
    const expected = { id, outcome: "committed", reason: null, result: -17_999_999_999_999_999n };

    const results = [
      await ada.callProcedure(id, "book", args),
      await ada.callProcedure(id, "book", args),
    ];

    assert.deepEqual(results, [
      { ...expected, by_earlier_call: false },
      { ...expected, by_earlier_call: true },
    ]);
    await assert.rejects(ada.callProcedure(id, "book", { ...args, item: "saw" }), {
      code: "id_reused",
    });
  });

  test("names the failed requirement, and rejects a fraction", async () => {
    const callBook = async (count: number) =>
      ada.callProcedure(await ada.createTransactionId(), "book", {
        item: "ladder",
        count,
        doubles: false,
      });

    const [first, second] = [await callBook(2), await callBook(2)];

    assert.deepEqual(first, { ...first, outcome: "committed", result: 2 });
    assert.deepEqual(second, { ...second, reason: "declined", requirement: "taken" });
    await assert.rejects(callBook(1.5), RangeError);
  });
});
