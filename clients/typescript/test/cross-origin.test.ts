// A web app on another origin, in Chromium, against a real cluster and two gateways.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { basename } from "node:path";
import { after, before, describe, test } from "node:test";
import type { Browser, BrowserContext, JSHandle } from "playwright-core";
import type { ClientOptions, QuorateClient } from "../src/index.js";
import { launchBrowser } from "./browser.js";
import { allocatePort, type Service, stopService, TestNetwork } from "./network.js";

describe("a web app on another origin", { timeout: 300_000 }, () => {
  const network = new TestNetwork();
  const appPort = allocatePort();
  const allowedOrigin = `http://localhost:${appPort}`;
  const appServer = createServer(async (request, response) => {
    const name = basename(request.url ?? "");
    const isScript = name.endsWith(".js");
    response.setHeader("Content-Type", isScript ? "text/javascript" : "text/html");
    response.end(isScript ? await readFile(new URL(`../src/${name}`, import.meta.url)) : "");
  });
  let gateways: Service[];
  let url: string[];
  let invite: string;
  let browser: Browser;

  before(async () => {
    await network.startCluster(1);
    const inviteOption = `--invite=${network.invitePath}`;
    gateways = [allocatePort(), allocatePort()].map((port) =>
      network.startService(
        "gateway",
        inviteOption,
        `--listen=127.0.0.1:${port}`,
        `--allow-origin=${allowedOrigin}`,
        "--allow-origin=capacitor://localhost",
      ),
    );
    url = await Promise.all(gateways.map((gateway) => gateway.firstLine));
    const rights = ["--subject=ada", "--allow=read,write:calendar/*"];
    invite = await network.startService("credential", "create", inviteOption, ...rights).firstLine;
    appServer.listen(appPort, "127.0.0.1");
    browser = await launchBrowser();
  });

  after(async () => {
    await browser?.close();
    appServer.close();
    await network.stopAll();
  });

  async function openApp(
    origin: string,
    options: ClientOptions,
    opener: Browser | BrowserContext = browser,
  ): Promise<JSHandle<QuorateClient>> {
    const page = await opener.newPage();
    await page.goto(origin);
    return page.evaluateHandle(
      `import("/index.js").then((module) => new module.QuorateClient(${JSON.stringify(options)}))`,
    );
  }

  const readError = (client: QuorateClient) =>
    client.getSnapshot(["calendar/drill"]).then(String, (error) => error.status ?? error.name);

  test("gets 401 with the token or without a credential", async () => {
    for (const options of [{ url, token: network.token }, { url }]) {
      assert.equal(await (await openApp(allowedOrigin, options)).evaluate(readError), 401);
    }
  });

  test("commits beside eight watches in two tabs, and each watch gets the change", async (context) => {
    const tabs = await browser.newContext();
    context.after(() => tabs.close());
    const options = { url: String(url[0]), invite, timeoutMs: 60_000 };
    const openWatches = async () => {
      const app = await openApp(allowedOrigin, options, tabs);
      const watches = await app.evaluateHandle(async (client) => {
        const opened = [0, 1, 2, 3].map(() => client.watch(["calendar/tent"]));
        await Promise.all(opened.map((watch) => watch.next()));
        return opened;
      });
      return { app, watches };
    };
    const [first, second] = [await openWatches(), await openWatches()];

    await first.app.evaluate((client) =>
      client.runTransaction((transaction) => transaction.put("calendar/tent", "ada")),
    );

    for (const { watches } of [first, second]) {
      const values = await watches.evaluate((opened) =>
        Promise.all(
          opened.map(async (watch) => (await watch.next()).value?.get("calendar/tent")?.value),
        ),
      );
      assert.deepEqual(values, Array(4).fill("ada"));
    }
  });

  test("commits concurrent functions on one key, with one locked read at a time", async () => {
    const app = await openApp(allowedOrigin, { url: String(url[0]), invite, timeoutMs: 120_000 });

    const { outcomes, maxReadCount } = await app.evaluate(async (client) => {
      const send = fetch;
      let readCount = 0;
      let maxReadCount = 0;
      globalThis.fetch = (target, init) => {
        const weight = Number(String(target).includes("hold_ms"));
        readCount += weight;
        maxReadCount = Math.max(maxReadCount, readCount);
        return send(target, init).finally(() => {
          readCount -= weight;
        });
      };
      const runIncrement = async (): Promise<string> => {
        const { outcome } = await client.runTransaction(async (transaction) => {
          const { value } = await transaction.get("calendar/count");
          transaction.put("calendar/count", String(Number(value) + 1));
        });
        // A browser does not rerun a function during which a later call has committed.
        return outcome === "refused" ? runIncrement() : outcome;
      };
      return {
        outcomes: await Promise.all(Array.from({ length: 12 }, runIncrement)),
        maxReadCount,
      };
    });

    assert.deepEqual(outcomes, Array(12).fill("committed"));
    assert.ok(maxReadCount <= 1, `${maxReadCount} locked reads were in flight`);
  });

  test("reruns a function while the locked read of another key gets no answer", async () => {
    const app = await openApp(allowedOrigin, { url: String(url[0]), invite, timeoutMs: 60_000 });

    const outcome = await app.evaluate(async (client) => {
      const send = fetch;
      const conflict = { outcome: "refused", reason: "conflict" };
      let commitCount = 0;
      const readKey = (key: string) =>
        client.runTransaction(async (transaction) => void (await transaction.get(key)));
      await new Promise<void>((onLockedRead) => {
        globalThis.fetch = async (target, init) => {
          if (/lost.*hold_ms/.test(String(target))) {
            return new Promise(() => onLockedRead());
          }
          const isRefused = init?.method === "PUT" && ++commitCount <= 2;
          return isRefused ? Response.json(conflict, { status: 409 }) : send(target, init);
        };
        void readKey("calendar/lost");
      });
      return (await readKey("calendar/healthy")).outcome;
    });

    assert.equal(outcome, "committed");
  });

  test("locks the reads of one function at a time, until its commit", async () => {
    const app = await openApp(allowedOrigin, { url: String(url[0]), invite, timeoutMs: 120_000 });

    const maxLockingCount = await app.evaluate(async (client) => {
      const send = fetch;
      const lockingIds = new Set<string>();
      let maxCount = 0;
      globalThis.fetch = async (target, init) => {
        const { pathname, searchParams } = new URL(String(target));
        if (init?.method === "PUT" && !searchParams.has("function")) {
          return Response.json({ outcome: "refused", reason: "conflict" }, { status: 409 });
        }
        const id = searchParams.get("transaction");
        maxCount = Math.max(maxCount, id ? lockingIds.add(id).size : 0);
        const response = await send(target, init);
        lockingIds.delete(pathname.split("/")[3] ?? "");
        return response;
      };
      let startedCount = 0;
      let onAllStarted = () => {};
      const allStarted = new Promise<void>((resolve) => {
        onAllStarted = resolve;
      });
      const runFunction = (name: string) =>
        client.runTransaction(async (transaction) => {
          // The third and fourth executions are the reruns.
          if (++startedCount === 4) {
            onAllStarted();
          } else if (startedCount === 3) {
            await allStarted;
          }
          await transaction.get(`calendar/${name}/1`);
          await transaction.get(`calendar/${name}/2`);
        });
      await Promise.all([runFunction("saw"), runFunction("axe")]);
      return maxCount;
    });

    assert.equal(maxLockingCount, 1);
  });

  test("takes the turn for locked reads from a tab that never ends it", async () => {
    const context = await browser.newContext();
    const options = { url: String(url[0]), invite, timeoutMs: 60_000 };
    const lockName = `quorate locked read at ${new URL(options.url).origin}`;
    const frozenApp = await openApp(allowedOrigin, options, context);
    await frozenApp.evaluate(
      (_, name) =>
        new Promise((onHeld) => {
          navigator.locks.request(name, () => new Promise(() => onHeld(true))).catch(() => {});
        }),
      lockName,
    );
    const app = await openApp(allowedOrigin, options, context);

    const { outcome, heldLocks } = await app.evaluate(async (client) => {
      const send = fetch;
      const conflict = { outcome: "refused", reason: "conflict" };
      let commitCount = 0;
      globalThis.fetch = async (target, init) =>
        init?.method === "PUT" && ++commitCount === 1
          ? Response.json(conflict, { status: 409 })
          : send(target, init);
      const result = await client.runTransaction(async (transaction) => {
        await transaction.get("calendar/thawed");
      });
      return { outcome: result.outcome, heldLocks: (await navigator.locks.query()).held };
    });

    assert.equal(outcome, "committed");
    assert.deepEqual(heldLocks, []);
  });

  test("is blocked if its origin is not listed", async () => {
    const app = await openApp(`http://127.0.0.1:${appPort}`, { url, invite, timeoutMs: 3_000 });

    assert.equal(await app.evaluate(readError), "TypeError");
  });

  test("commits nothing without an ID, because Chromium may resend the request", async () => {
    const app = await openApp(allowedOrigin, { url, invite });

    const status = await app.evaluate(
      async (_, [target, bearer]) => {
        const response = await fetch(`${target}/v1/transactions`, {
          method: "POST",
          headers: { Authorization: `Bearer ${bearer}`, "Content-Type": "application/json" },
          body: JSON.stringify({ put: { "calendar/saw": "ada" } }),
        });
        return response.status;
      },
      [new URL(String(url[0])).origin, invite],
    );

    assert.equal(status, 403);
    const snapshot = await network.createClient().getSnapshot(["calendar/saw"]);
    assert.equal(snapshot.get("calendar/saw")?.version, 0);
  });

  test("books and watches with its invite, also after its gateway is killed", async () => {
    const app = await openApp(allowedOrigin, { url, invite });
    const watch = await app.evaluateHandle((client) => client.watch(["calendar/drill"]));
    const readEvent = () =>
      watch.evaluate(async (events) => (await events.next()).value?.get("calendar/drill")?.value);
    const bookDrill = () =>
      app.evaluate((client) =>
        client.runTransaction(async (transaction) => {
          const calendar = await transaction.get("calendar/drill");
          transaction.put("calendar/drill", `${calendar.value ?? ""}é`);
        }),
      );

    assert.equal(await readEvent(), null);
    assert.equal((await bookDrill()).outcome, "committed");
    assert.equal(await readEvent(), "é");
    await stopService(gateways[0], "SIGKILL");
    assert.equal((await bookDrill()).outcome, "committed");
    assert.equal(await readEvent(), "éé");
  });
});
