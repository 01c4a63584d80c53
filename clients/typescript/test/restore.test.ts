// A member's client across the restore of a real cluster from an export.

import assert from "node:assert/strict";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { inspect } from "node:util";
import { GenerationChangedError, QuorateClient } from "../src/index.js";
import { allocatePort, TestNetwork } from "./network.js";

async function runCommand(network: TestNetwork, ...options: string[]): Promise<void> {
  const service = network.startService(...options, `--invite=${network.invitePath}`);
  const [exitCode] = await once(service.child, "close");
  assert.equal(exitCode, 0, service.log);
}

test("a member continues with its converted invite", { timeout: 240_000 }, async (context) => {
  const [original, restored] = [new TestNetwork(), new TestNetwork()];
  context.after(() => Promise.all([original.stopAll(), restored.stopAll()]));
  await original.startCluster(1);
  const oldInviteOption = `--invite=${original.invitePath}`;
  const invite = await original.startService(
    "credential",
    "create",
    oldInviteOption,
    "--subject=ada",
    "--allow=read,write:calendar/*",
  ).firstLine;
  const request = { put: { "calendar/drill": "ada" } };
  const before = new QuorateClient({ url: original.url, invite });
  const id = await before.createTransactionId();
  assert.equal((await before.commit(id, request)).outcome, "committed");
  // The token's caller keeps its URL, behind which the operator replaces the gateway.
  let served = original;
  const operator = new QuorateClient({
    url: original.url,
    fetch: (url, init) => {
      const headers = new Headers(init?.headers);
      headers.set("Authorization", `Bearer ${served.token}`);
      return fetch(String(url).replace(original.url, served.url), { ...init, headers });
    },
  });
  await operator.getSnapshot(["calendar/drill"]);
  const exportPath = join(original.directory, "backup.jsonl");
  await runCommand(original, "export", exportPath);

  const init = restored.startService(
    "init",
    `--restore=${exportPath}`,
    oldInviteOption,
    `--data-directory=${join(restored.directory, "node-0")}`,
    `--listen=127.0.0.1:${allocatePort()}`,
  );
  writeFileSync(restored.invitePath, await init.firstLine);
  await restored.startCluster(1);
  await runCommand(restored, "import", exportPath);

  served = restored;
  await assert.rejects(operator.getSnapshot(["calendar/drill"]), GenerationChangedError);
  await assert.rejects(operator.watch(["calendar/drill"]).next(), GenerationChangedError);
  const newId = await restored.createClient().createTransactionId();
  await assert.rejects(operator.commit(newId, request), { transactionId: newId });

  const outdated = new QuorateClient({ url: restored.url, invite });
  await assert.rejects(outdated.watch(["calendar/drill"]).next(), GenerationChangedError);
  await assert.rejects(
    outdated.runTransaction(() => {}),
    GenerationChangedError,
  );
  const error = await outdated.commit(id, request).catch((cause: unknown) => cause);
  assert.ok(error instanceof GenerationChangedError);
  assert.equal(error.transactionId, id);
  assert.doesNotMatch(inspect(error) + JSON.stringify(error), /quorate:/);

  // The first gateway still serves the original network.
  const converted = new QuorateClient({
    url: [original.url, restored.url],
    invite: error.getInvite(),
  });
  assert.equal((await converted.commit(id, request)).outcome, "expired");
  const record = (await converted.getSnapshot(["calendar/drill"])).get("calendar/drill");
  assert.deepEqual([record?.value, record?.version], ["ada", 1]);
  assert.equal(
    (await converted.commit(await converted.createTransactionId(), request)).outcome,
    "committed",
  );
});
