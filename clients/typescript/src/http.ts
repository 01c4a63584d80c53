// Requests to the gateway, and their retries.

import type { ReadOptions } from "./types.js";
import { type HttpRequest, parseJson } from "./wire.js";

export interface ClientOptions {
  /** A gateway's root URL, such as `http://127.0.0.1:8080`, or several to fail over between. */
  readonly url: string | URL | readonly (string | URL)[];
  /** A member's invite. The gateway then acts with that member's rights. */
  readonly invite?: string;
  /** The gateway's token, which gives the gateway's own access. */
  readonly token?: string;
  /** How long one call may take, with its retries. Default: 20,000. */
  readonly timeoutMs?: number;
  /** Replaces the global `fetch`, for example to add headers. */
  readonly fetch?: typeof fetch;
}

/** An error response. `code` is its "error" field, such as "bad_request" or "unauthorized". */
export class GatewayError extends Error {
  override readonly name = "GatewayError";

  constructor(
    readonly status: number,
    readonly code: string,
    message: string,
    /** The transaction ID that the error concerns, if any. */
    readonly transactionId?: string,
  ) {
    super(message);
  }
}

/**
 * The network was restored or adopted. Store `getInvite()`, and create a new client with it. Discard
 * every cached record and version, because commits may be lost and versions may have fallen. If it
 * has a `transactionId`, that ID may have committed before the change, so resolve it.
 */
export class GenerationChangedError extends GatewayError {
  /** Private, so that a logged error has no secret. */
  readonly #invite: string;

  constructor(message: string, invite: string, transactionId?: string) {
    super(401, "generation_changed", message, transactionId);
    this.#invite = invite;
  }

  /** Returns the client's invite, converted to the new generation. Empty if it has no invite. */
  getInvite(): string {
    return this.#invite;
  }
}

/** A gateway sends it to a caller without an invite, and rejects a request with another value. */
const GENERATION_HEADER = "Quorate-Generation";

/** A gateway can answer these after the nodes of its generation have stopped. */
const GATEWAY_ONLY_TARGET = /^(time|ids)\b/;

const MAX_GATEWAY_TIMEOUT_MS = 60_000;
/** Lets the gateway's own answer to a timeout arrive. */
const RESPONSE_GRACE_MS = 1_000;
const MAX_BACKOFF_MS = 1_000;

/** The statuses that reject a request for its content, whether from a gateway or a proxy. */
const BAD_INPUT_STATUSES = [400, 413, 414, 415, 431];

/** A gateway's rejections of the caller. Any other `error` may be a proxy's. */
const PERMANENT_CODES = ["unauthorized", "generation_changed", "forbidden"];

/** Returns whether repeating the request cannot help. Any other failure may be transient. */
export function isPermanent(error: unknown): boolean {
  // A proxy may answer with a 404 or a redirect while its gateway is down.
  return (
    error instanceof GatewayError &&
    (BAD_INPUT_STATUSES.includes(error.status) || PERMANENT_CODES.includes(error.code))
  );
}

/** Returns whether `answer` is an outcome that its gateway has found no quorum for. */
function lacksQuorum(status: number, answer: unknown): boolean {
  const { outcome, reason } = (answer ?? {}) as { outcome?: string; reason?: string };
  return outcome === "unknown" && (status === 504 || reason === "unavailable");
}

/**
 * Returns whether `error` rejects a commit for its content, so that no copy of it can have committed.
 * A browser or a proxy may send a copy, and only the later one may meet an ended credential.
 */
export function rejectsEveryCopy(error: GatewayError): boolean {
  return (
    BAD_INPUT_STATUSES.includes(error.status) ||
    (error.code === "forbidden" && error.transactionId !== undefined)
  );
}

/** Waits for a random time whose limit doubles with `retryCount`. */
export function waitForBackoff(retryCount: number): Promise<void> {
  const delayMs = Math.random() * Math.min(10 * 2 ** retryCount, MAX_BACKOFF_MS);
  return new Promise((resolve) => setTimeout(resolve, delayMs));
}

/** Calls `attempt` until it succeeds, fails permanently, or fails after `deadline`. */
export async function retryUntil<T>(deadline: number, attempt: () => Promise<T>): Promise<T> {
  for (let retryCount = 0; ; retryCount++) {
    try {
      return await attempt();
    } catch (error) {
      if (isPermanent(error) || performance.now() >= deadline) {
        throw error;
      }
      await waitForBackoff(retryCount);
    }
  }
}

/** Adds the query parameter that makes the gateway answer by `deadline`. */
export function addTimeout(request: HttpRequest, deadline: number): HttpRequest {
  const remainingMs = Math.ceil(deadline - performance.now());
  const timeoutMs = Math.min(Math.max(remainingMs, 1), MAX_GATEWAY_TIMEOUT_MS);
  return addParameter(request, `timeout_ms=${timeoutMs}`);
}

export function addParameter(request: HttpRequest, parameter: string): HttpRequest {
  const separator = request.target.includes("?") ? "&" : "?";
  return { ...request, target: request.target + separator + parameter };
}

function parseBaseUrl(url: string | URL): URL {
  const baseUrl = new URL(String(url).replace(/\/?$/, "/v1/"));
  if (!/^https?:$/.test(baseUrl.protocol)) {
    throw new TypeError(`url must start with http:// or https://, got ${url}`);
  }
  return baseUrl;
}

export class Http {
  readonly #baseUrls: URL[];
  readonly #headers: Headers;
  readonly #fetch: typeof fetch;
  /** The responses to requests that have named no generation. */
  readonly #unpinnedResponses = new WeakSet<Response>();
  #gatewayIndex = 0;
  /** The clock of the gateway that answered last, minus the monotonic one. */
  #clockOffsetMs?: number;
  /** An upper bound of the timestamps of all that the client has read or committed. */
  #observedTimestamp = 0n;

  constructor(options: ClientOptions) {
    this.#baseUrls = [options.url].flat().map(parseBaseUrl);
    if (this.#baseUrls.length === 0) {
      throw new TypeError("url is an empty list; expected at least 1 URL");
    }
    this.#headers = new Headers({ "Content-Type": "application/json" });
    if (options.invite !== undefined && (options.token || !options.invite.includes("quorate:"))) {
      throw new TypeError('invite must start with "quorate:", and excludes token');
    }
    const bearer = options.invite?.replace(/\s/g, "") ?? options.token;
    if (bearer) {
      this.#headers.set("Authorization", `Bearer ${bearer}`);
    }
    this.#fetch = options.fetch ?? ((input, init) => fetch(input, init));
  }

  /** Sends one request. A transaction's outcome is a result, whatever its status code. */
  async fetchJson<T>(request: HttpRequest, deadline: number): Promise<T> {
    if (request.method === "PUT" && this.#clockOffsetMs === undefined) {
      // A deadline by a fast local clock would let a delayed request commit long after its call.
      await this.fetchJson(addTimeout({ method: "GET", target: "time" }, deadline), deadline);
    }
    const remainingMs = Math.max(Math.ceil(deadline - performance.now()), 0);
    const signal = AbortSignal.timeout(remainingMs + RESPONSE_GRACE_MS);
    const deadlineMs = this.#readClock() + remainingMs;
    const sent =
      request.method === "PUT" ? addParameter(request, `deadline_ms=${deadlineMs}`) : request;
    return this.#sendRequest(sent, signal, async (response) => {
      const answer = parseJson<T>(await response.text());
      if (!GATEWAY_ONLY_TARGET.test(request.target) && !lacksQuorum(response.status, answer)) {
        this.pinGeneration(response);
      }
      return answer;
    });
  }

  /**
   * Makes later requests name the generation of `response`, whose content is from the nodes. Throws
   * a transient error if a concurrent first request has pinned another one.
   */
  pinGeneration(response: Response): void {
    const generation = response.headers.get(GENERATION_HEADER);
    if (generation && this.#unpinnedResponses.delete(response)) {
      const pinned = this.#headers.get(GENERATION_HEADER) ?? generation;
      if (pinned !== generation) {
        throw new Error(`${GENERATION_HEADER} is ${generation}; expected ${pinned}`);
      }
      this.#headers.set(GENERATION_HEADER, generation);
    }
  }

  /** Notes the timestamp of an answer or an event. A gateway of an earlier release sends none. */
  recordTimestamp(text: string | null): void {
    if (text && /^\d{1,19}$/.test(text) && BigInt(text) > this.#observedTimestamp) {
      this.#observedTimestamp = BigInt(text);
    }
  }

  /** Adds the query parameters of a read that starts now, if it may be stale. */
  addStaleness(request: HttpRequest, { maxStalenessMs }: ReadOptions): HttpRequest {
    if (maxStalenessMs === undefined) {
      return request;
    }
    const staleness = `max_staleness_ms=${encodeURIComponent(maxStalenessMs)}`;
    return addParameter(request, `${staleness}&min_timestamp=${this.#observedTimestamp}`);
  }

  #readClock(): number {
    const offsetMs = this.#clockOffsetMs;
    return offsetMs === undefined ? Date.now() : Math.floor(performance.now() + offsetMs);
  }

  /** Returns the root of the API at the gateway that gets the next request. */
  getBaseUrl(): URL {
    return this.#baseUrls[this.#gatewayIndex] as URL;
  }

  /**
   * Sends later requests to the next gateway, unless they have left `baseUrl` already. Returns whether
   * there is another gateway.
   */
  leaveGateway(baseUrl: URL): boolean {
    if (baseUrl === this.getBaseUrl()) {
      this.#gatewayIndex = (this.#gatewayIndex + 1) % this.#baseUrls.length;
    }
    return this.#baseUrls.length > 1;
  }

  openStream(request: HttpRequest, signal: AbortSignal): Promise<Response> {
    return this.#sendRequest(request, signal, async (response) => response);
  }

  /** After a transient failure, later requests go to the next gateway. */
  async #sendRequest<T>(
    { target, ...init }: HttpRequest,
    signal: AbortSignal,
    readSuccess: (response: Response) => Promise<T>,
  ): Promise<T> {
    const send = this.#fetch;
    const baseUrl = this.getBaseUrl();
    // A redirect to another origin drops the invite, and that gateway may grant its own access.
    const common = { signal, headers: this.#headers, redirect: "manual" } as const;
    const fetchTarget = (path: string, options: RequestInit) =>
      send(new URL(path, baseUrl), { ...options, ...common });
    const isPinned = this.#headers.has(GENERATION_HEADER);
    try {
      const response = await fetchTarget(target, init);
      this.recordTimestamp(response.headers.get("Quorate-Timestamp"));
      const clockMs = Number.parseInt(response.headers.get("Quorate-Clock-Ms") ?? "", 10);
      this.#clockOffsetMs = Number.isNaN(clockMs)
        ? this.#clockOffsetMs
        : clockMs - performance.now();
      if (!isPinned) {
        this.#unpinnedResponses.add(response);
      }
      const answer = await (response.ok
        ? readSuccess(response)
        : readFailure<T>(response, () => fetchTarget("invite", { method: "GET" })));
      if (lacksQuorum(response.status, answer)) {
        this.leaveGateway(baseUrl);
      }
      return answer;
    } catch (error) {
      if (!isPermanent(error)) {
        this.leaveGateway(baseUrl);
      }
      throw error;
    }
  }
}

async function readFailure<T>(
  response: Response,
  fetchInvite: () => Promise<Response>,
): Promise<T> {
  const text = await response.text();
  if (response.type === "opaqueredirect" || Math.trunc(response.status / 100) === 3) {
    const message = `${response.url} answered with a redirect; url must name the gateway itself`;
    throw new GatewayError(response.status, "http", message);
  }
  // A proxy's error page is not JSON.
  const isJson = /^application\/json\s*(;|$)/i.test(response.headers.get("Content-Type") ?? "");
  const json = isJson ? JSON.parse(text) : {};
  if (json.outcome) {
    return json;
  }
  if (json.error === "generation_changed") {
    if (response.headers.has(GENERATION_HEADER)) {
      throw new GenerationChangedError(json.message, /* invite= */ "");
    }
    const conversion = await fetchInvite();
    if (!conversion.ok) {
      throw new Error(`GET /v1/invite got HTTP status ${conversion.status}; ${json.message}`);
    }
    throw new GenerationChangedError(json.message, (await conversion.json()).invite);
  }
  throw new GatewayError(
    response.status,
    // Only this gateway's options refuse the host, so the error is transient.
    json.host === undefined ? (json.error ?? "http") : "host_not_allowed",
    json.message ?? `HTTP status ${response.status}`,
    json.id,
  );
}
