// A caller with a member's invite, against a real cluster and gateway.

import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { OwnedValue, QuorateClient } from "../src/index.js";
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
      "--allow=read,own:slot/*",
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

  test("takes over an expired hold, but no booking", async () => {
    const [cleo, dan] = [await createMember("cleo"), await createMember("dan")];
    const writeSlot = async (client: QuorateClient, value: string) => {
      const result = await client.runTransaction((transaction) => {
        transaction.put("slot/drill", value);
      });
      return result.outcome === "refused" ? result.kind : result.outcome;
    };

    assert.equal(await writeSlot(cleo, OwnedValue.encodeValue("cleo", 0, "")), "committed");
    assert.equal(await writeSlot(dan, "cleo"), "invalid_owner_line");
    assert.equal(await writeSlot(dan, OwnedValue.encodeValue("dan", null, "")), "committed");
    assert.equal(await writeSlot(cleo, "cleo"), "owned_by_other");
  });

  test("parses only valid owner lines", () => {
    const expected = { subject: "zoë", expiryMs: 0, content: "a\nb" };
    assert.deepEqual(OwnedValue.parseValue(OwnedValue.encodeValue("zoë", 0, "a\nb")), expected);
    for (const value of [null, "", "\nada", "ada\r\n", "ada\t", "ada\t-1"]) {
      assert.equal(OwnedValue.parseValue(value), null);
    }
    assert.throws(() => OwnedValue.encodeValue("ada\t1", null, ""), /subject/);
    assert.throws(() => OwnedValue.encodeValue("ada", 1.5, ""), /expiryMs/);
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
