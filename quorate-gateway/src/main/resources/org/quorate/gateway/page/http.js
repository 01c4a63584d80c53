// Requests to the gateway. Every error has a message that the page can show.

const REQUEST_TIMEOUT_MS = 15_000;

/** The gateway has sent no complete response. */
export class ConnectionError extends Error {}

/** Returns the JSON at `path`, or throws an error with the response's `status`, if any. */
export async function fetchJson(path, { timeoutMs = REQUEST_TIMEOUT_MS, signals = [] } = {}) {
  const token = sessionStorage.getItem("token");
  const headers = token ? { Authorization: `Bearer ${token}` } : {};
  const signal = AbortSignal.any([AbortSignal.timeout(timeoutMs), ...signals]);
  const throwConnectionError = () => {
    throw new ConnectionError(
      signal.aborted ? "The gateway does not answer" : "The gateway is unreachable",
    );
  };
  const response = await fetch(path, { headers, signal }).catch(throwConnectionError);
  const text = await response.text().catch(throwConnectionError);
  const body = parseJson(text);
  if (response.ok && body) {
    return body;
  }
  // Every error of the gateway has both fields.
  const isGatewayError = typeof body?.error === "string" && typeof body.message === "string";
  const { status } = response;
  const message = isGatewayError ? body.message : `A proxy answered with HTTP status ${status}`;
  throw Object.assign(new Error(message), isGatewayError ? { status } : {});
}

function parseJson(text) {
  try {
    // JSON.parse would round a version above 2^53.
    return JSON.parse(text.replace(/"version":(\d{16,})/g, '"version":"$1"'));
  } catch {
    return null;
  }
}
