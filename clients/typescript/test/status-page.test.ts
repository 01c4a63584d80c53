// What the status page states while a node of the invite is dead, so that each status takes 3 s.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, afterEach, before, beforeEach, describe, test } from "node:test";
import type { Browser, Page } from "playwright-core";
import type { NetworkStatus as Status } from "../src/index.js";
import { bindPageActions, launchBrowser } from "./browser.js";
import { stopService, TestNetwork } from "./network.js";

const STATUS_URL = "**/v1/status";

describe("the status page with three owners and a dead invite node", { timeout: 900_000 }, () => {
  const network = new TestNetwork();
  const { waitForText, submitLookup, submitToken } = bindPageActions(() => page);
  let browser: Browser;
  let page: Page;
  let pageErrors: string[];
  let ownerIndexes: number[];
  let deadAddress: string;

  const putRecord = (key: string, value: string) =>
    network.createClient().runTransaction((transaction) => transaction.put(key, value));

  async function fetchStatus(): Promise<Status> {
    const headers = { Authorization: `Bearer ${network.token}` };
    return (await (await fetch(`${network.url}v1/status`, { headers })).json()) as Status;
  }

  async function openStatus() {
    await submitToken(network.token);
    await waitForText("#health", "Healthy");
  }

  /** Answers the page's next requests with `statuses`, and returns once it has shown them all. */
  async function serveStatuses(statuses: object[]) {
    const remaining = [...statuses];
    await new Promise<void>((resolve) => {
      page.route(STATUS_URL, (route) => {
        const json = remaining.shift();
        return json ? route.fulfill({ json }) : resolve();
      });
    });
  }

  before(async () => {
    await network.startCluster(4);
    let status: Status;
    do {
      status = await fetchStatus();
    } while (!status.at_target || status.nodes.length < 4);
    const { nodes, shards } = status;
    const addresses = nodes
      .map((node) => node.address)
      .sort(new Intl.Collator("en", { numeric: true }).compare);
    ownerIndexes = shards.flatMap(({ owners }) =>
      owners.map((owner) => addresses.indexOf(owner.address)),
    );
    assert.deepEqual([addresses.length, ownerIndexes.length], [4, 3]);
    const spareIndex = addresses.findIndex((_, index) => !ownerIndexes.includes(index));
    deadAddress = String(addresses[spareIndex]);
    network.killNode(spareIndex);
    await stopService(network.gateway);
    await network.startGateway();
    browser = await launchBrowser();
  });

  beforeEach(async () => {
    page = await browser.newPage();
    page.setDefaultTimeout(120_000);
    pageErrors = [];
    page.on("pageerror", (error) => pageErrors.push(error.message));
    await page.goto(network.url);
  });

  afterEach(async () => {
    await page.close();
    assert.deepEqual(pageErrors, []);
  });

  after(async () => {
    await browser?.close();
    await network.stopAll();
  });

  test("a node of the invite that never answered this gateway is listed", async () => {
    await openStatus();

    await waitForText("#peer-total", "3 / 4");
    await waitForText("#peers tr:first-child", `${deadAddress}unreachable`);
  });

  test("the critical zone and each node's zone and subject are shown as text", async () => {
    const status = await fetchStatus();
    assert.deepEqual([status.fault_tolerance, status.critical_zones], [1, ["127.0.0.0/16"]]);
    await openStatus();
    await waitForText("#fault-tolerance", "1");
    await waitForText("#zones", "would not survive the loss of zone 127.0.0.0/16.");

    const nodes = status.nodes.map((node, index) => ({
      ...node,
      zone: `zone-${index}`,
      volunteer: true,
      subject: "<b>ada</b>",
    }));
    await serveStatuses([{ ...status, nodes, critical_zones: ["zone-1"] }]);

    await waitForText("#health", "not after the loss of zone zone-1");
    await waitForText("#peers", "zone-1, volunteer<b>ada</b>");
  });

  test("the age is that of the nodes' answers, not of the gateway's", async () => {
    const ageTexts = await page.locator("#age").evaluateHandle((age) => {
      const texts: unknown[] = [];
      new MutationObserver(() => texts.push(age.textContent)).observe(age, { childList: true });
      return texts;
    });
    await openStatus();

    assert.match(String(await ageTexts.jsonValue()), /^Updated ([2-9]|\d\d+) s ago/);
  });

  test("a new token replaces the error of the wrong one while it is checked", async () => {
    await submitToken("wrong");
    await waitForText("#health", "the token is wrong");
    await page.route(STATUS_URL, () => {});
    await submitToken(network.token);

    assert.match(await page.innerText("#health"), /^Checking the token$/);
  });

  test("an invite in the token form is refused, and the form takes the token next", async () => {
    await submitToken("quorate:invite");
    await waitForText("#health", "takes no invite");
    assert.equal(await page.isVisible("#token-form"), true);

    await page.reload();

    await waitForText("#health", "Token needed");
    await openStatus();
  });

  test("an oversized token is refused, and the form takes the next one", async () => {
    await submitToken("x".repeat(200_000));
    await waitForText("#health", "The token has 200000 characters");

    await openStatus();
  });

  for (const body of ['{"code":502}', "{", "null"]) {
    test(`a proxy's JSON error ${body} is named by its status`, async () => {
      await page.route(STATUS_URL, (route) =>
        route.fulfill({ status: 502, contentType: "application/json", body }),
      );

      await waitForText("#health", "A proxy answered with HTTP status 502");
    });
  }

  test("emoji sequences and joiners are text, and a direction override is escaped", async () => {
    const text = "\u{1f468}\u200d\u{1f469}\u200d\u{1f467}\u2764\ufe0f \u0645\u06cc\u200c\u0631";
    await openStatus();

    await submitLookup("Key", `${text}\u202e`);
    await waitForText("#lookup-result", "Owners");

    assert.deepEqual(await page.locator("#lookup-result mark").allInnerTexts(), ["\\u{202e}"]);
    assert.ok((await page.innerText("#lookup-result")).includes(text));
  });

  test("the record totals say that they count deleted records", async () => {
    await openStatus();

    for (const selector of [".card:has(#record-total)", ".shard"]) {
      assert.match(await page.innerText(selector), /\d.*deleted|deleted.*\d/s);
    }
  });

  test("the rates of busy keys are lower bounds, and their keys are escaped", async () => {
    await openStatus();
    while ((await page.locator("#busiest code").count()) === 0) {
      await putRecord("busy\u202e01", "");
    }

    assert.match(String(await page.textContent("#busiest li")), /^busy\\u\{202e\}01≥ [\d.]+$/);
  });

  test("a lookup shows its own time", async () => {
    await openStatus();
    await page.clock.setFixedTime(new Date(2030, 0, 2, 3, 4, 5));
    await submitLookup("Key", "any");
    await waitForText("#lookup-result", "Owners");

    assert.match(await page.innerText("#lookup-result"), /As of\s+02\/01\/2030, 03:04:05/);
  });

  test("an unreachable node is shown with the reason that it has reported", async () => {
    const node = { id: "0", address: deadAddress, reachable: false, warnings: ["Port closed."] };
    await serveStatuses([{ ...(await fetchStatus()), nodes: [node] }]);

    assert.match(await page.innerText("#peers"), /unreachable: Port closed/);
  });

  for (const [expectedText, change] of Object.entries<(status: Status) => object>({
    "not after the loss of one owner": ({ shards }) => ({
      shards: shards.map((shard) => ({ ...shard, owners: shard.owners.slice(0, 1) })),
    }),
    "nodes with warnings: 3": ({ nodes }) => ({
      nodes: nodes.map((node) => ({ ...node, warnings: ["The disk is full."] })),
    }),
    "conflicting histories: 1": () => ({
      conflicts: ["a", "b"].map((branch) => ({ shard: "", branch })),
    }),
  })) {
    test(`the header says "${expectedText}"`, async () => {
      const status = await fetchStatus();
      const json = { ...status, at_target: true, ...change(status) };
      await page.route(STATUS_URL, (route) => route.fulfill({ json }));

      await waitForText("#shard-map", "owners active");

      assert.match(await page.innerText("#health"), new RegExp(expectedText));
    });
  }

  test("Enter shows no record for an unused ID whose key is absent with a version", async () => {
    await openStatus();
    const id = await network.createClient().createTransactionId();
    const json = { records: [{ key: id, version: 1_000, value: null }] };
    await page.route("**/v1/snapshot*", (route) => route.fulfill({ json }));

    await page.fill("#lookup-text", id);
    await page.press("#lookup-text", "Enter");
    await waitForText("#lookup-result", "Outcome");

    assert.doesNotMatch(await page.innerText("#lookup-result"), /Version/);
  });

  test("a lookup aborts the previous one, and calls a record without a quorum unavailable", async () => {
    await openStatus();
    const json = { error: "unavailable", message: "no quorum" };
    await page.route("**/v1/snapshot?key=first*", () => {});
    await page.route("**/v1/snapshot?key=second*", (route) => route.fulfill({ status: 503, json }));
    await Promise.all([page.waitForRequest("**/v1/snapshot*"), submitLookup("Key", "first")]);
    const abortedUrls: string[] = [];
    page.on("requestfailed", (request) => abortedUrls.push(request.url()));

    await submitLookup("Key", "second");
    await waitForText("#lookup-result", "The record is unavailable: no quorum");

    assert.match(abortedUrls.join(), /snapshot\?key=first/);
  });

  test("a lookup shows the start of a long value, and says so", async () => {
    await openStatus();
    await putRecord("long", "lorem ipsum 日本 ".repeat(13_000));

    await submitLookup("Key", "long");
    await waitForText("#lookup-result", "Owners");

    assert.match(
      await page.innerText("#lookup-result"),
      /247000 B; only the first 4096 characters/,
    );
    assert.ok((await page.innerText("#lookup-result")).length < 5_000);
  });

  test("a route that is older than one already shown is not a handoff", async () => {
    const status = await fetchStatus();
    const createStatus = (epoch: number, ...prefixes: string[]) => ({
      ...status,
      shards: prefixes.map((shard) => ({ ...status.shards[0], shard, epoch })),
    });
    await openStatus();
    const [parent, children] = [createStatus(101, ""), createStatus(102, "0", "1")];
    await serveStatuses([parent, createStatus(100, ""), children, parent, children]);

    const handoffs = await page.innerText("#handoffs");
    assert.deepEqual(handoffs.match(/epoch 1\d\d/g), ["epoch 102", "epoch 102", "epoch 101"]);
  });

  test("two handoffs with a gap between them are not one outage", async () => {
    const status = await fetchStatus();
    const shards = [{ ...status.shards[0], has_quorum: false, paused_for_handoff: true }];
    const json = { ...status, shards, available: false, shards_without_quorum: [""] };
    await page.clock.setFixedTime(0);
    await page.route(STATUS_URL, (route) => route.fulfill({ json }));
    await waitForText("#health", "Handoff in progress");
    await page.route(STATUS_URL, (route) => route.abort());
    await waitForText("#health", "The gateway is unreachable");
    await page.clock.setFixedTime(3_600_000);
    await serveStatuses([json]);

    assert.equal(await page.innerText("#health"), "Handoff in progress");
  });

  test("requests to a hanging gateway are aborted", async () => {
    await openStatus();
    network.gateway?.child.kill("SIGSTOP");
    try {
      await waitForText("#health", "The gateway does not answer");
      const request = await page.waitForRequest(STATUS_URL);
      await page.waitForRequest(STATUS_URL);
      await page.waitForRequest(STATUS_URL);

      assert.ok(request.failure());
    } finally {
      network.gateway?.child.kill("SIGCONT");
    }
  });

  test("a gateway that answers again is not blamed for a pending status", async () => {
    await openStatus();
    await page.route(STATUS_URL, () => {});
    network.gateway?.child.kill("SIGSTOP");
    await waitForText("#health", "The gateway does not answer").finally(() =>
      network.gateway?.child.kill("SIGCONT"),
    );

    await waitForText("#health", "Waiting for the status");
  });

  test("a committed ID is unknown for lack of a quorum while a majority is paused", async () => {
    await openStatus();
    const { id } = await putRecord("committed", "x");
    const signalMajority = (signal: NodeJS.Signals) =>
      ownerIndexes.slice(1).map((index) => network.killNode(index, signal));
    signalMajority("SIGSTOP");
    try {
      await page.fill("#lookup-text", id);
      await page.press("#lookup-text", "Enter");
      await waitForText("#lookup-result", "Outcome");
    } finally {
      signalMajority("SIGCONT");
    }

    assert.match(await page.innerText("#lookup-result"), /Outcome\s+unknown: no quorum/);
    assert.doesNotMatch(await page.innerText("#lookup-result"), /Key|Error/);
  });

  test("a member's ID, which is a version 8 UUID, is looked up as a transaction", async () => {
    await openStatus();
    const { id } = await putRecord("member", "x");

    await submitLookup("Transaction", `${id.slice(0, 14)}8${id.slice(15)}`);

    await waitForText("#lookup-result", "none recorded");
  });

  test("the page starts afresh when the gateway serves another network", async () => {
    await openStatus();
    await submitLookup("Key", "any");
    await waitForText("#lookup-result", "Owners");
    await stopService(network.gateway);
    const options = [
      `--data-directory=${join(network.directory, "lone")}`,
      `--listen=${deadAddress}`,
    ];
    writeFileSync(network.invitePath, await network.startService("init", ...options).firstLine);
    network.startService("node", ...options);
    await network.startGateway();
    await waitForText("#peer-total", "1 / 1");

    assert.equal(await page.innerText("#lookup-result"), "");
    assert.doesNotMatch(await page.innerText("#handoffs"), /−/);
  });

  test("a new network with one node says what it waits for", async () => {
    await submitToken(network.token);

    await waitForText("#health.bad", "waiting for three owners");
    await waitForText(".shard.bad", "waiting for three owners");
  });
});
