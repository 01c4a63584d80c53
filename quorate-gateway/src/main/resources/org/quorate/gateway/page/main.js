// Polls the network's status while the page is visible.

import { renderActivity } from "./activity.js";
import { formatDuration, setChildren } from "./dom.js";
import { ConnectionError, fetchJson } from "./http.js";
import { clearLookup, runLookup } from "./lookup.js";
import { CLOSURE_REASONS, renderTopology } from "./topology.js";

const POLL_INTERVAL_MS = 2000;
const PROBE_INTERVAL_MS = 500;
const PROBE_TIMEOUT_MS = 2000;
/** A status takes up to 6 s if nodes do not answer. */
const MAX_STATUS_AGE_MS = 8000;
const MAX_PAUSE_MS = 10_000;
const MAX_TOKEN_LENGTH = 1024;
const MIN_REDUNDANT_OWNER_COUNT = 3;
/** With fewer zones, one always has a majority. */
const MIN_REDUNDANT_ZONE_COUNT = 3;

const main = document.querySelector("main");
const tokenForm = document.getElementById("token-form");

/** When the gateway began to ask the nodes for the latest status, and when the status arrived. */
let statusTime;
let arrivalTime;
let shownNetwork;
let isShowingConnectionError = false;
let tokenPrompt = "Token needed";
let pollController;
let pauseTimesByShard = new Map();

/** A handoff whose sources are gone never ends, so a long pause counts as an outage. */
function limitHandoffPauses(shards) {
  const paused = shards.filter((shard) => shard.paused_for_handoff);
  pauseTimesByShard = new Map(
    paused.map(({ shard }) => [shard, pauseTimesByShard.get(shard) ?? statusTime]),
  );
  for (const shard of paused) {
    shard.paused_for_handoff = statusTime - pauseTimesByShard.get(shard.shard) < MAX_PAUSE_MS;
  }
}

function showHealth(className, text) {
  isShowingConnectionError = false;
  document.getElementById("health").className = `badge ${className}`;
  setChildren("health", text);
}

function describeHealth(status) {
  if (status.reachable_node_count === 0) {
    return ["bad", "No node answers"];
  }
  const conflictCount = new Set(status.conflicts?.map((branch) => branch.shard)).size;
  if (conflictCount > 0) {
    return ["bad", `Shards with conflicting histories: ${conflictCount}`];
  }
  const lostShards = new Set(status.shards_without_quorum);
  const handoffCount = status.shards.filter(
    (shard) => shard.paused_for_handoff && lostShards.has(shard.shard),
  ).length;
  const outageCount = status.shards_without_quorum.length - handoffCount;
  if (outageCount > 0) {
    return ["bad", `Shards without a quorum: ${outageCount}`];
  }
  const closedShard = status.shards.find((shard) => shard.awaits);
  if (closedShard) {
    return ["bad", `Unavailable: ${CLOSURE_REASONS[closedShard.awaits]}`];
  }
  if (status.unknown_shards.length > 0) {
    return ["warning", `Shards that were not asked in time: ${status.unknown_shards.length}`];
  }
  if (handoffCount > 0) {
    return ["warning", "Handoff in progress"];
  }
  if (!status.at_target) {
    return ["warning", "Available, not at target"];
  }
  if (status.shards.some((shard) => shard.owners.length < MIN_REDUNDANT_OWNER_COUNT)) {
    return ["warning", "Available, but not after the loss of one owner"];
  }
  if (status.depends_on_volunteers) {
    return ["warning", "Available, but not without the volunteers"];
  }
  const zones = new Set(status.nodes.filter((node) => node.zone).map((node) => node.zone));
  if (zones.size >= MIN_REDUNDANT_ZONE_COUNT && status.critical_zones.length > 0) {
    return ["warning", `Available, but not after the loss of zone ${status.critical_zones[0]}`];
  }
  const warningCount = status.nodes.filter(
    (node) => node.reachable && node.warnings.length > 0,
  ).length;
  return warningCount > 0
    ? ["warning", `Available; nodes with warnings: ${warningCount}`]
    : ["good", "Healthy"];
}

/** A status is slow whenever a node is silent, so a probe tells whether the gateway hangs. */
async function fetchStatus(pollSignal) {
  const controller = new AbortController();
  const request = fetchJson("v1/status", { signals: [controller.signal, pollSignal] });
  const probeGateway = async () => {
    await waitForDelay(PROBE_INTERVAL_MS);
    while (!controller.signal.aborted) {
      await fetchJson("health/live", { timeoutMs: PROBE_TIMEOUT_MS });
      if (isShowingConnectionError && !controller.signal.aborted) {
        showHealth("warning", "Waiting for the status");
      }
      await waitForDelay(PROBE_INTERVAL_MS);
    }
  };
  try {
    return await Promise.race([request, probeGateway()]);
  } finally {
    // An abandoned request would hold a connection, and the browser would queue the next behind it.
    controller.abort();
  }
}

async function refreshStatus(pollSignal) {
  try {
    const status = await fetchStatus(pollSignal);
    const network = `${status.network_id}/${status.generation}`;
    shownNetwork ??= network;
    if (network !== shownNetwork) {
      pollController.abort();
      location.reload();
      return;
    }
    arrivalTime = Date.now();
    statusTime = arrivalTime - status.age_ms;
    limitHandoffPauses(status.shards);
    showHealth(...describeHealth(status));
    renderTopology(status);
    renderActivity(status.reachable_node_count > 0 ? status.activity : null);
    tokenForm.hidden = true;
    main.hidden = false;
    main.classList.remove("stale");
  } catch (error) {
    if (pollSignal.aborted) {
      return;
    }
    // The status is 403 if the token form was given an invite.
    const isRejected =
      [401, 403].includes(error.status) && sessionStorage.getItem("token") !== null;
    if (isRejected) {
      sessionStorage.removeItem("token");
      tokenPrompt = error.message;
    }
    const needsToken = isRejected || error.status === 401;
    tokenForm.hidden = !needsToken;
    markStale("bad", needsToken ? tokenPrompt : error.message);
    isShowingConnectionError = error instanceof ConnectionError;
  }
  renderAge();
}

function markStale(className, text) {
  main.classList.add("stale");
  // A pause may end, and another begin, before the next status.
  pauseTimesByShard.clear();
  showHealth(className, text);
  renderActivity(null);
}

function renderAge() {
  if (statusTime === undefined) {
    return;
  }
  setChildren("age", `Updated ${formatDuration(Date.now() - statusTime)} ago`);
  if (Date.now() - arrivalTime > MAX_STATUS_AGE_MS && !main.classList.contains("stale")) {
    markStale("warning", "Waiting for the status");
  }
}

function waitForDelay(delayMs) {
  return new Promise((resolve) => setTimeout(resolve, delayMs));
}

/** Starts the polling, and aborts the one that was running. */
async function pollStatus() {
  pollController?.abort();
  pollController = new AbortController();
  const { signal } = pollController;
  const interval = waitForDelay(POLL_INTERVAL_MS);
  if (document.hidden) {
    markStale("warning", "Waiting for the status");
  } else {
    await refreshStatus(signal);
  }
  await interval;
  if (!signal.aborted) {
    pollStatus();
  }
}

tokenForm.addEventListener("submit", (event) => {
  event.preventDefault();
  const token = document.getElementById("token").value.trim();
  if (token.length > MAX_TOKEN_LENGTH) {
    tokenPrompt = `The token has ${token.length} characters; the limit is ${MAX_TOKEN_LENGTH}`;
    showHealth("bad", tokenPrompt);
    return;
  }
  sessionStorage.setItem("token", token);
  showHealth("warning", "Checking the token");
  pollStatus();
});
document.getElementById("lookup-form").addEventListener("submit", (event) => {
  event.preventDefault();
  runLookup("either");
});
for (const button of document.querySelectorAll("#lookup-form button")) {
  button.addEventListener("click", () => runLookup(button.value));
}
document.getElementById("lookup-text").addEventListener("input", clearLookup);
setInterval(renderAge, 1000);
pollStatus();
