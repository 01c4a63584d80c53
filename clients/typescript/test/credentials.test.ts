// A caller with a member's invite, against a real cluster and gateway.

import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { QuorateClient } from "../src/index.js";
import { TestNetwork } from "./network.js";

describe("a member's client", { timeout: 180_000 }, () => {
  const network = new TestNetwork();
  before(() => network.startCluster(1));
  after(() => network.stopAll());

  const runCredentialCommand = (...options: string[]) =>
    network.startService("credential", ...options, `--invite=${network.invitePath}`).firstLine;

  async function createMember(name: string): Promise<QuorateClient> {
    const invite = await runCredentialCommand(
      "create",
      `--subject=${name}`,
      "--allow=read,write:calendar/*",
      `--allow=debit:deposit/${name}`,
    );
    return new QuorateClient({ url: network.url, invite: `${invite}\n` });
  }

  test("books, but neither raises its deposit nor reads another's", async () => {
    await network.createClient().runTransaction((transaction) => {
      transaction.put("deposit/ada", "50");
    });
    const ada = await createMember("ada");
    const bookDrill = (delta: number) =>
      ada.runTransaction(async (transaction) => {
        await transaction.get("calendar/drill");
        transaction.put("calendar/drill", "ada");
        transaction.add("deposit/ada", { delta });
      });

    assert.equal((await bookDrill(-20)).outcome, "committed");
    const raised = await bookDrill(900);
    assert.equal(raised.outcome === "refused" && raised.reason, "forbidden");
    await assert.rejects(ada.getSnapshot(["deposit/ben"]), { code: "forbidden" });
  });

  test("loses its watch and its calls to a revocation", async () => {
    const ben = await createMember("ben");
    const watch = ben.watch(["calendar/saw"]);
    await watch.next();

    await runCredentialCommand("revoke", "--subject=ben");
    await network.createClient().runTransaction((transaction) => {
      transaction.put("calendar/saw", "ada");
    });

    const expected = { code: "unauthorized", message: /member "ben" is revoked/ };
    await assert.rejects(watch.next(), expected);
    await assert.rejects(ben.getSnapshot(["calendar/saw"]), expected);
  });
});
