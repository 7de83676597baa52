// Polls fleet.json and draws it. Server data reaches the page only as text, and as the host of a link.
import { drawPlot, formatCount, formatDuration } from "./plot.js";

const POLL_INTERVAL_MS = 500;
const FETCH_TIMEOUT_MS = 5000;
const OTHER_PAGE_COUNT = 3;
const STATE_NAMES = { incarnation: "contacting peers", catch_up: "catching up" };

function setText(id, text) {
  const element = document.getElementById(id);
  if (element.textContent !== text) element.textContent = text;
  return element;
}

// Replaces the children of an element only if they change, so that a selection or a click survives a poll.
function setChildren(id, children) {
  const element = document.getElementById(id);
  if (element.innerHTML !== children.map((child) => child.outerHTML).join("")) element.replaceChildren(...children);
}

function createElement(name, properties) {
  return Object.assign(document.createElement(name), properties);
}

function getPageURL(server) {
  return `http://${server.status_address}/`;
}

function describeServer(server) {
  const counts = [];
  if (server.fractured_coins > 0) counts.push(`${formatCount(server.fractured_coins)} fractured`);
  if (server.fenced_coins > 0) counts.push(`${formatCount(server.fenced_coins)} fenced`);
  if (server.duplicate_hosts) return ["bad", "several processes"];
  if (server.state === "unreachable") return ["bad", counts.length > 0 ? `last seen with ${counts.join(", ")}` : server.error];
  if (server.state === "stalled") return ["bad", "disk does not sync"];
  if (server.address_error) return ["bad", "address unreachable"];
  if (server.is_store_damaged) return ["bad", "found damaged data"];
  if (server.is_checkpoint_failing) return ["bad", "checkpoints fail"];
  if (server.had_foreign_disk) return ["bad", "discarded foreign data"];
  if (server.rollback_conflicts) return ["bad", "found conflicting records"];
  if (server.state === "catch_up") return ["warning", `${Math.floor(100 * server.catch_up_progress)}% compared`];
  if (server.state !== "serving") return ["warning", `${server.live_peers} live peers`];
  if (server.is_behind) return ["warning", "learning missed transfers"];
  return counts.length > 0 ? ["warning", counts.join(", ")] : ["good", `${formatCount(server.coins)} coins`];
}

function drawServer(server, statePrefix) {
  const list = document.getElementById("servers");
  const item = list.children[server.server] ??
    list.appendChild(document.getElementById("server").content.firstElementChild.cloneNode(true));
  const [level, detail] = describeServer(server);
  item.className = level;
  item.title = `${server.address} ${server.error ?? server.version}`;
  Object.assign(item.querySelector("a"), { textContent: server.server, href: getPageURL(server) });
  item.querySelector("span").textContent = statePrefix + (STATE_NAMES[server.state] ?? server.state);
  item.querySelector("small").textContent = detail;
  Object.assign(item.querySelector("progress"), { hidden: server.state !== "catch_up", value: server.catch_up_progress });
}

function describeRelay(relay) {
  if (relay.is_revoked) return "revoked";
  if (relay.is_disconnected) return "disconnected";
  return `${relay.ready ? "ready" : "not ready"}, with ${formatCount(relay.subscribers)} subscribers and ${relay.linked_servers} links`;
}

function drawRelays(fleetStatus) {
  const items = fleetStatus.servers.flatMap((server) => (server.relays ?? []).map((relay) => createElement("li", {
    className: relay.problem ? "warning" : "good",
    textContent: `Server ${server.server}: ${relay.address} is ${describeRelay(relay)}; ` +
      `certified until ${relay.certificate_expiry.slice(0, 16).replace("T", " ")} UTC`,
  })));
  document.getElementById("relay-section").hidden = items.length === 0;
  setChildren("relays", items);
}

function drawFleetStatus(fleetStatus) {
  const formatCoins = (count) => (fleetStatus.is_complete ? "" : "≥ ") + formatCount(count);
  const problems = fleetStatus.problems.map(({ is_critical, text }) => ({ className: is_critical ? "bad" : "warning", textContent: text }));
  if (problems.length === 0) problems.push({ className: "good", textContent: "Healthy" });
  setChildren("problems", problems.map((properties) => createElement("li", properties)));
  setText("fleet", fleetStatus.fleet);
  setText("serving", `${fleetStatus.serving_count} of ${fleetStatus.servers.length}`);
  setText("fractured", formatCoins(fleetStatus.fractured_coins));
  setText("at-risk-label", `Coins under ${fleetStatus.safe_an_count} ANs`);
  setText("at-risk", formatCoins(fleetStatus.at_risk_coins));
  setText("fenced", formatCoins(fleetStatus.fenced_coins));
  setText("rate", fleetStatus.heal_rate ? formatCount(fleetStatus.heal_rate) : "–");
  fleetStatus.servers.forEach((server) => drawServer(server, ""));
  drawRelays(fleetStatus);
  drawPlot(document.getElementById("plot"), fleetStatus, "now");
}

// Keeps the last status visible without the parts that claim to be current.
function drawStaleView({ fleetStatus, receivedAt }) {
  setText("stale-age", `The figures below are ${formatDuration((Date.now() - receivedAt) / 1000)} old.`);
  const others = fleetStatus.servers.filter((server) => server.state === "serving" && server.server !== fleetStatus.observer).slice(0, OTHER_PAGE_COUNT);
  setChildren("other-pages", others.map((server) => createElement("a", { textContent: `Open server ${server.server}`, href: getPageURL(server) })));
  fleetStatus.servers.forEach((server) => drawServer(server, "was "));
  setText("rate", "–");
  document.getElementById("relay-section").hidden = true;
  drawPlot(document.getElementById("plot"), fleetStatus, "last");
}

async function pollFleet(latest) {
  const fleetStatus = await fetch("fleet.json", { signal: AbortSignal.timeout(FETCH_TIMEOUT_MS) })
    .then((response) => response.json())
    .catch(() => null);
  if (fleetStatus) latest = { fleetStatus, receivedAt: Date.now() };
  setTimeout(pollFleet, POLL_INTERVAL_MS, latest);
  document.body.className = fleetStatus ? "" : "stale";
  document.getElementById("stale").hidden = fleetStatus !== null;
  if (fleetStatus) drawFleetStatus(fleetStatus);
  else if (latest) drawStaleView(latest);
}

pollFleet(null);
