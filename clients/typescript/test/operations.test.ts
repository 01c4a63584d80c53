// What an operator sees: the status page in Chromium, logs, metrics and file permissions.

import assert from "node:assert/strict";
import { readFileSync, statSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import type { Browser, Page } from "playwright-core";
import { bindPageActions, launchBrowser } from "./browser.js";
import { stopService, TestNetwork } from "./network.js";

const MARKUP = "<img src=x onerror=alert(1)>";

/** Runs in the page, and returns the WCAG contrast ratio of a badge. */
function measureBadgeContrast(className: string): number {
  const badge = document.body.appendChild(document.createElement("span"));
  badge.className = `badge ${className}`;
  const { color, backgroundColor } = getComputedStyle(badge);
  const canvas = document.createElement("canvas").getContext("2d") as CanvasRenderingContext2D;
  const [, background = 0, text = 0] = [
    getComputedStyle(document.body).backgroundColor,
    backgroundColor,
    color,
  ].map((layer) => {
    canvas.fillStyle = layer;
    canvas.fillRect(0, 0, 1, 1);
    const [red = 0, green = 0, blue = 0] = Array.from(
      canvas.getImageData(0, 0, 1, 1).data,
      (byte) => ((byte / 255 + 0.055) / 1.055) ** 2.4,
    );
    return 0.2126 * red + 0.7152 * green + 0.0722 * blue + 0.05;
  });
  badge.remove();
  return Math.max(background / text, text / background);
}

describe("operating three nodes and a gateway", { timeout: 600_000 }, () => {
  const network = new TestNetwork();
  const pageErrors: string[] = [];
  const pageOrigins = new Set<string>();
  let browser: Browser | undefined;
  let page: Page;

  const { waitForText, submitLookup, submitToken } = bindPageActions(() => page);

  async function expectChartGap(interruptStatus: () => Promise<void>) {
    const lines = page.locator("#rate-chart polyline");
    const lineCount = await lines.count();
    await interruptStatus();
    await waitForText("#health", "Healthy");
    assert.ok((await lines.count()) > lineCount);
  }

  before(async () => {
    await network.startCluster(3);
    browser = await launchBrowser();
    page = await browser.newPage();
    page.setDefaultTimeout(120_000);
    page.on("pageerror", (error) => pageErrors.push(error.message));
    page.on(
      "console",
      (message) =>
        /Content Security|Trusted/.test(message.text()) && pageErrors.push(message.text()),
    );
    page.on("request", (request) => pageOrigins.add(new URL(request.url()).origin));
    await page.goto(network.url);
  });

  after(async () => {
    await browser?.close();
    await network.stopAll();
  });

  test("the page asks for the token, and then shows the network", async () => {
    await waitForText("#health", "Token needed");
    await submitToken(network.token);

    await waitForText("#health", "Healthy");
    assert.equal(await page.locator("#peers tr").count(), 3);
    assert.match(await page.locator("#shard-map").innerText(), /3 of 3 owners active/);
  });

  test("the page shows busy keys and values as text", async () => {
    const client = network.createClient();
    while ((await page.locator("#busiest code").count()) === 0) {
      await client.runTransaction((transaction) => transaction.put(MARKUP, MARKUP));
    }
    await submitLookup("Key", MARKUP);

    await waitForText("#lookup-result pre", MARKUP);
    assert.equal(await page.locator("#busiest code").innerText(), MARKUP);
    assert.equal(await page.locator("main img").count(), 0);
    for (const series of ["primary", "secondary"]) {
      assert.ok((await page.locator(`#latency-chart polyline.${series}`).count()) > 0);
    }
  });

  test("looking up a transaction does not abort it", async () => {
    const client = network.createClient();
    const id = await client.createTransactionId();
    await submitLookup("Transaction", id);
    await waitForText("#lookup-result", "none recorded");

    assert.equal((await client.commit(id, { put: { late: "x" } })).outcome, "committed");
    await submitLookup("Transaction", id);
    await waitForText("#lookup-result", "committed");
  });

  test("Enter looks an ID up as a transaction", async () => {
    const { id } = await network
      .createClient()
      .runTransaction((transaction) =>
        transaction.put("integer", new Uint8Array([0, 0, 0, 0, 0, 0, 0, 42])),
      );
    await page.getByLabel("Key or transaction ID").fill(` ${id.toUpperCase()} `);
    await page.keyboard.press("Enter");

    await waitForText("#lookup-result", "committed");
    assert.doesNotMatch(await page.innerText("#lookup-result"), /never written/);
  });

  test("Enter says that a truncated ID is not a transaction ID", async () => {
    const truncatedId = "01b8dac5-db81-76c5-86a8-e168039fd12";
    await page.getByLabel("Key or transaction ID").fill(truncatedId);
    await page.keyboard.press("Enter");

    await waitForText("#lookup-result", new RegExp(`${truncatedId}.*As of`, "s"));
    assert.match(await page.innerText("#lookup-result"), /^Note\s+This is not a transaction ID/);
  });

  test("a lookup shows binary values in hex, and explains a malformed ID", async () => {
    await submitLookup("Key", "integer");
    await waitForText("#lookup-result", "00 00 00 00 00 00 00 2a");
    for (const id of ["a/b", "..", "100%"]) {
      await submitLookup("Transaction", id);
      await waitForText("#lookup-result", "not a transaction ID");
    }
  });

  test("a lookup escapes characters that hide or reorder text", async () => {
    await network
      .createClient()
      .runTransaction((transaction) => transaction.put("controls", "ab\rcd \u202e0001"));
    await submitLookup("Key", "controls");
    await waitForText("#lookup-result", "Version");

    assert.doesNotMatch((await page.textContent("#lookup-result")) ?? "", /[\r\u202e]/);
    assert.ok((await page.innerText("#lookup-result")).includes("ab\\rcd \\u{202e}0001"));
  });

  test("a lookup never shows the previous result while it loads", async () => {
    await submitLookup("Key", "late");
    await waitForText("#lookup-result", "Version");
    await page.route("**/v1/snapshot*", () => {}, { times: 1 });
    await submitLookup("Key", "other");

    assert.match(await page.innerText("#lookup-result"), /^Loading\s+other\s*$/);
  });

  test("selected text stays selected across refreshes", async () => {
    const address = page.locator("#peers tr td:nth-child(2) code").first();
    await address.selectText();
    await page.waitForResponse("**/v1/status");
    await page.waitForResponse("**/v1/status");

    assert.equal(await page.evaluate(() => String(getSelection())), await address.innerText());
  });

  test("a phone shows a whole ID in the lookup field", async () => {
    await page.setViewportSize({ width: 390, height: 800 });
    const field = page.getByLabel("Key or transaction ID");
    await field.fill(await network.createClient().createTransactionId());

    for (const locator of [field, page.locator("html")]) {
      assert.ok(await locator.evaluate((element) => element.scrollWidth <= element.clientWidth));
    }
    await page.setViewportSize({ width: 1280, height: 800 });
  });

  test("every badge has a contrast of at least 4.5", async () => {
    for (const colorScheme of ["dark", "light"] as const) {
      await page.emulateMedia({ colorScheme });
      for (const className of ["good", "warning", "bad"]) {
        const contrast = await page.evaluate(measureBadgeContrast, className);
        assert.ok(contrast >= 4.5, `${colorScheme} ${className}: ${contrast}`);
      }
    }
  });

  test("a handoff is shown as an outage only if it does not end", async () => {
    await page.route("**/v1/status", async (route) => {
      const status = await (await route.fetch()).json();
      Object.assign(status.shards[0], { has_quorum: false, paused_for_handoff: true });
      await route.fulfill({ json: { ...status, available: false, shards_without_quorum: [""] } });
    });

    await waitForText("#health.warning", "Handoff in progress");
    await waitForText(".shard.warning", "handoff");
    await waitForText("#health.bad", "without a quorum");
    await page.unrouteAll({ behavior: "wait" });
    await waitForText("#health", "Healthy");
  });

  test("a hidden tab leaves a gap in the chart", () =>
    expectChartGap(async () => {
      await page.evaluate(
        'Object.defineProperty(document, "hidden", { value: true, configurable: true })',
      );
      await waitForText("#health", "Waiting");
      await page.evaluate("delete document.hidden");
    }));

  test("a hanging gateway is shown with the age of the figures", () =>
    expectChartGap(async () => {
      network.gateway?.child.kill("SIGSTOP");
      try {
        // The probe fails before the status request does.
        assert.match(
          (
            await page.waitForEvent(
              "requestfailed",
              (request) => !request.url().includes("snapshot"),
            )
          ).url(),
          /health/,
        );
        await waitForText("#health", "The gateway does not answer");
        await waitForText("#age", /Updated ([3-9]|\d\d+) s ago/);
      } finally {
        network.gateway?.child.kill("SIGCONT");
      }
    }));

  test("a stopped gateway is named as the cause", () =>
    expectChartGap(async () => {
      await stopService(network.gateway);
      await waitForText("#health", "The gateway is unreachable");
      await network.startGateway();
    }));

  test("figures are unknown while all nodes are paused", () =>
    expectChartGap(async () => {
      const signalNodes = (signal: NodeJS.Signals) =>
        [0, 1, 2].map((index) => network.killNode(index, signal));
      signalNodes("SIGSTOP");
      await waitForText("#health", "No node answers");
      const totals = await page.locator("#record-total, #commit-rate").allInnerTexts();
      signalNodes("SIGCONT");
      assert.deepEqual(totals, ["unknown", "unknown"]);
    }));

  test("a new node gets ready, replaces a killed one, and leaks no secret", async () => {
    const directory = join(network.directory, "added");
    const node = network.startService(
      "node",
      `--data-directory=${directory}`,
      `--invite=${network.invitePath}`,
      "--listen=127.0.0.1:0",
      "--metrics-listen=127.0.0.1:0",
      "--log-format=json",
    );
    const findUrl = () => node.log.match(/http:[^"]+/)?.[0];
    while (!findUrl() || !(await fetch(`${findUrl()}health/ready`)).ok) {
      assert.equal(node.child.exitCode, null, node.log);
      await setTimeout(200);
    }
    const healthTexts = await page.locator("#health").evaluateHandle((badge) => {
      const texts: unknown[] = [];
      new MutationObserver(() => texts.push(badge.textContent)).observe(badge, {
        attributes: true,
      });
      return texts;
    });
    network.killNode(2);
    const shortId = node.log.match(/Started node (\w+)@/)?.[1];
    await waitForText("#handoffs", `+${shortId}`);
    await waitForText("#peers tr:first-child", /127\.0\.0\.1:\d+departed.*last seen \d\d:/);
    await waitForText("#peer-total", "3 / 4 1 departed");
    assert.doesNotMatch(String(await healthTexts.jsonValue()), /^$|without a quorum/);
    const metrics = await (await fetch(`${findUrl()}metrics`)).text();
    await stopService(node);

    assert.match(metrics, /^quorate_node_eligible 1.0$/m);
    const invite = readFileSync(network.invitePath, "utf8").trim();
    const log = node.log + network.gateway?.log;
    for (const line of log.trim().split("\n")) {
      assert.match(JSON.parse(line).level, /^(INFO|WARN)$/);
    }
    for (const secret of [network.token, invite.slice(12, 40)]) {
      assert.ok(!(log + metrics).includes(secret));
    }
    for (const path of [
      network.invitePath,
      directory,
      join(directory, "invite"),
      join(directory, "identity"),
    ]) {
      assert.equal(statSync(path).mode & 0o077, 0, path);
    }
  });

  test("the page shows the loss of a quorum", async () => {
    network.killNode(0);

    await waitForText("#health", "without a quorum");
    await waitForText("#peers", "unreachable");
    assert.ok((await page.locator(".shard.bad").count()) > 0);
  });

  test("the page raised no error and contacted only the gateway", () => {
    assert.deepEqual(pageErrors, []);
    assert.deepEqual([...pageOrigins], [new URL(network.url).origin]);
  });
});
