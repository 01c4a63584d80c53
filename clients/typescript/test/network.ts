// A real cluster and gateway on loopback, started with the quorate command.

import { type ChildProcess, spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { existsSync, mkdtempSync, readdirSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { basename, join } from "node:path";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { type ClientOptions, QuorateClient } from "../src/index.js";

const COMMAND =
  process.env.QUORATE_COMMAND ?? fileURLToPath(new URL("../../../../quorate", import.meta.url));

export interface Service {
  readonly child: ChildProcess;
  /** What it has written to standard error. */
  log: string;
  /** Its first line of standard output. */
  readonly firstLine: Promise<string>;
}

const MAX_PORTS_PER_FILE = 20;
const FILE_INDEX = readdirSync(new URL(".", import.meta.url))
  .filter((name) => name.endsWith(".test.js"))
  .indexOf(basename(process.argv[1] ?? ""));

/**
 * Above the ports that the Java tests reserve, and below those that the kernel assigns. The files of
 * one run have the same parent process, so each gets its own range.
 */
let nextPort = 31_000 + ((process.ppid + FILE_INDEX) % 50) * MAX_PORTS_PER_FILE;

/** Returns the first of portCount ports that no other test takes while they are unbound. */
export function allocatePort(portCount = 1): number {
  nextPort += portCount;
  return nextPort - portCount;
}

export class TestNetwork {
  readonly token = randomUUID();
  readonly directory = mkdtempSync(join(tmpdir(), "quorate-"));
  readonly invitePath = join(this.directory, "invite");
  readonly #services: Service[] = [];
  gateway?: Service;
  url = "";
  /** JVM flags of the services that start from now on. */
  javaOptions = "";

  async startCluster(nodeCount: number): Promise<void> {
    const options = [`--nodes=${nodeCount}`, `--data-directory=${this.directory}`];
    // A network that exists keeps its ports. Two new ones could both find the default ports free.
    if (!existsSync(this.invitePath)) {
      options.push(`--base-port=${allocatePort(nodeCount)}`);
    }
    await this.startService("cluster", ...options).firstLine;
    await this.startGateway();
  }

  /** Starts the gateway, on the same port as before if there was one. */
  async startGateway(): Promise<void> {
    const address = this.url ? new URL(this.url).host : `127.0.0.1:${allocatePort()}`;
    const options = [`--listen=${address}`, `--invite=${this.invitePath}`, "--log-format=json"];
    this.gateway = this.startService("gateway", ...options);
    this.url = await this.gateway.firstLine;
  }

  startService(...commandArguments: string[]): Service {
    const child = spawn(COMMAND, commandArguments, {
      env: {
        ...process.env,
        QUORATE_GATEWAY_TOKEN: this.token,
        QUORATE_JAVA_OPTIONS: this.javaOptions,
      },
    });
    const firstLine = new Promise<string>((resolve, reject) => {
      createInterface(child.stdout).once("line", resolve);
      child.once("close", (code) => reject(new Error(`exit code ${code}: ${service.log}`)));
    });
    firstLine.catch(() => {});
    const service = { child, log: "", firstLine };
    child.stderr.setEncoding("utf8").on("data", (text) => {
      service.log += text;
    });
    this.#services.push(service);
    return service;
  }

  createClient(options: Partial<ClientOptions> = {}): QuorateClient {
    return new QuorateClient({ url: this.url, token: this.token, timeoutMs: 60_000, ...options });
  }

  killNode(index: number, signal: NodeJS.Signals = "SIGKILL"): void {
    process.kill(Number(readFileSync(join(this.directory, `node-${index}.pid`), "utf8")), signal);
  }

  async stopAll(): Promise<void> {
    await Promise.all(this.#services.map((service) => stopService(service)));
    rmSync(this.directory, { recursive: true });
  }
}

export async function stopService(
  service: Service | undefined,
  signal: NodeJS.Signals = "SIGTERM",
) {
  if (service?.child.kill(signal)) {
    await once(service.child, "close");
  }
}
