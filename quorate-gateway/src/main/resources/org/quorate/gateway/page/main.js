// Polls the network's status while the page is visible.

import { renderActivity } from "./activity.js";
import { formatDuration, setChildren } from "./dom.js";
import { fetchJson } from "./http.js";
import { clearLookup, runLookup } from "./lookup.js";
import { renderTopology } from "./topology.js";

const POLL_INTERVAL_MS = 2000;
const PROBE_INTERVAL_MS = 500;
const PROBE_TIMEOUT_MS = 2000;
/** A status takes up to 6 s if nodes do not answer. */
const MAX_STATUS_AGE_MS = 8000;
const MAX_PAUSE_MS = 10_000;

const main = document.querySelector("main");
const tokenForm = document.getElementById("token-form");

let statusTime;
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
  document.getElementById("health").className = `badge ${className}`;
  setChildren("health", text);
}

function describeHealth(status) {
  if (status.reachable_node_count === 0) {
    return ["bad", "No node answers"];
  }
  const handoffCount = status.shards.filter((shard) => shard.paused_for_handoff).length;
  const outageCount = status.shards_without_quorum.length - handoffCount;
  if (outageCount > 0) {
    return ["bad", `Shards without a quorum: ${outageCount}`];
  }
  if (handoffCount > 0) {
    return ["warning", "Handoff in progress"];
  }
  if (!status.available) {
    return ["bad", "Unavailable"];
  }
  return status.at_target ? ["good", "Healthy"] : ["warning", "Available, not at target"];
}

/** A status is slow whenever a node is silent, so a probe tells whether the gateway hangs. */
async function fetchStatus() {
  const request = fetchJson("v1/status");
  let isPending = true;
  const probeGateway = async () => {
    await waitForDelay(PROBE_INTERVAL_MS);
    while (isPending) {
      await fetchJson("health/live", PROBE_TIMEOUT_MS);
      await waitForDelay(PROBE_INTERVAL_MS);
    }
  };
  try {
    return await Promise.race([request, probeGateway()]);
  } finally {
    isPending = false;
  }
}

async function refreshStatus() {
  try {
    const status = await fetchStatus();
    statusTime = Date.now();
    limitHandoffPauses(status.shards);
    showHealth(...describeHealth(status));
    renderTopology(status);
    renderActivity(status.reachable_node_count > 0 ? status.activity : null);
    tokenForm.hidden = true;
    main.hidden = false;
    main.classList.remove("stale");
  } catch (error) {
    tokenForm.hidden = error.status !== 401;
    const needsToken = error.status === 401 && !sessionStorage.getItem("token");
    markStale("bad", needsToken ? "Token needed" : error.message);
  }
  renderAge();
}

function markStale(className, text) {
  main.classList.add("stale");
  showHealth(className, text);
  renderActivity(null);
}

function renderAge() {
  if (statusTime === undefined) {
    return;
  }
  const ageMs = Date.now() - statusTime;
  setChildren("age", `Updated ${formatDuration(ageMs)} ago`);
  if (ageMs > MAX_STATUS_AGE_MS && !main.classList.contains("stale")) {
    markStale("warning", "Waiting for the status");
  }
}

function waitForDelay(delayMs) {
  return new Promise((resolve) => setTimeout(resolve, delayMs));
}

async function pollStatus() {
  const interval = waitForDelay(POLL_INTERVAL_MS);
  if (document.hidden) {
    markStale("warning", "Waiting for the status");
  } else {
    await refreshStatus();
  }
  interval.then(pollStatus);
}

tokenForm.addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", document.getElementById("token").value.trim());
  refreshStatus();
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
