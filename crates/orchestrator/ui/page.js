"use strict";

const key = new URLSearchParams(location.search).get("key");
const REFRESH_MS = 1000;
const SAMPLES_KEPT = 600;
const STAGES = ["staying", "marked", "excluded", "drained", "verified"];

/** What the plots show: the samples taken of one cluster since its page was opened. */
let samples = [];

/** Children that are strings become text, never markup. */
function element(tag, attributes, ...children) {
  const isSvg = ["svg", "line", "polyline"].includes(tag);
  const node = isSvg ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  Object.entries(attributes).forEach(([name, value]) => node.setAttribute(name, value));
  node.append(...children.flat().filter((child) => child !== null && child !== false));
  return node;
}

const div = (style, ...children) => element("div", { class: style }, ...children);
const span = (style, ...children) => element("span", { class: style }, ...children);
const section = (title, ...children) => element("section", {}, element("h2", {}, title), ...children);
const card = (title, [text, style], note) => section(title, div(`figure ${style}`, text), div("quiet", note));

function table(heads, rows) {
  const line = (tag, cells) => element("tr", {}, cells.map((cell) => element(tag, {}, cell)));
  return element("table", {}, line("th", heads), rows.map((row) => line("td", row)));
}

function bytes(count) {
  const power = Math.min(5, Math.floor(Math.log2(Math.max(count, 1)) / 10));
  return `${(count / 1024 ** power).toFixed(power ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][power]}`;
}

function duration(seconds) {
  if (seconds < 120) return `${Math.ceil(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

const milliseconds = (micros) => `${(micros / 1000).toFixed(1)} ms`;
const clock = (timestamp) => new Date(timestamp).toLocaleTimeString([], { hour12: false });
const total = (zones, field) => zones.reduce((sum, zone) => sum + zone[field], 0);

const STATES = {
  deleted: ["Stopped", "quiet"],
  creating: ["Being created", "busy"],
  down: ["Database down", "bad"],
  unreachable: ["Unreachable", "bad"],
  refusingWrites: ["Refusing writes", "bad"],
  paused: ["Paused", "busy"],
  rolledBack: ["Rolled back", "busy"],
  blocked: ["Blocked", "busy"],
  converging: ["Converging", "busy"],
  converged: ["Converged", "good"],
};
const SAFETIES = {
  empty: ["Empty", "quiet"],
  unavailable: ["Unavailable", "bad"],
  unknown: ["Unknown", "quiet"],
  atRisk: ["At risk", "bad"],
  degraded: ["Degraded", "busy"],
  full: ["Full", "bad"],
};
const state = (status) => STATES[status.state];

function safety({ safety, survivesZoneLosses: losses }) {
  return safety === "safe" ? [`Can lose ${losses} zone${losses === 1 ? "" : "s"}`, "good"] : SAFETIES[safety];
}

function timeLeft({ databaseUp, drain }) {
  if (!databaseUp) return "Unknown";
  if (!drain.bytesLeft) return "Nothing to move";
  return drain.etaSeconds === null ? "Not moving" : duration(drain.etaSeconds);
}

const ROLLOUT_STYLES = { running: "busy", paused: "busy", halted: "bad", done: "good", cancelled: "quiet" };

function rolloutView(rollouts) {
  const rows = rollouts.map(({ name, what, state, done, total, bytesLeft, etaSeconds, reason }) => [
    name, what, span(ROLLOUT_STYLES[state], state), `${done} of ${total}`, bytes(bytesLeft),
    etaSeconds === null ? "" : duration(etaSeconds), reason ?? "",
  ]);
  const heads = ["Name", "Change", "State", "Clusters done", "To move", "Time left", "Why"];
  return rows.length ? [section("Rollouts", table(heads, rows))] : [];
}

function fleetView({ clusters, hosts, rollouts }) {
  const rows = clusters.map((status) => [
    element("a", { href: `#${status.name}` }, status.name),
    ...[state(status), safety(status)].map(([text, style]) => span(style, text)),
    `${total(status.zones, "up")} up of ${total(status.zones, "members")}, ${status.desiredMembers} wanted`,
    bytes(total(status.zones, "bytes")),
    timeLeft(status),
    status.blockers[0]?.cause ?? status.waitingOn[0] ?? "",
  ]);
  const heads = ["Name", "State", "Data", "Members", "Size", "Time left", "Waiting on"];
  const hostStyle = (host) => (host.safeToStop ? "verified" : host.retiring ? "excluded" : "staying");
  const hostTile = (host) => span(`member ${hostStyle(host)} ${host.ready ? "" : "down"}`, host.name);
  const zones = [...Map.groupBy(hosts, (host) => host.zone)].map(([zone, inZone]) =>
    zoneBox(zone, `${inZone.filter((host) => host.ready).length} of ${inZone.length} ready`, inZone.map(hostTile)));
  return [
    ...rolloutView(rollouts.filter(({ state }) => state !== "done" && state !== "cancelled")),
    section("Clusters", rows.length ? table(heads, rows) : "None yet. Create one with ebb apply -f FILE."),
    section("Hosts", div("row", zones), legend([["staying", "ready"], ["excluded", "retiring"], ["verified", "safe to stop"], ["down", "not reporting"]])),
  ];
}

function zoneBox(name, note, tiles) {
  return div("zone", element("b", {}, `Zone ${name}`), div("quiet", note), div("members", tiles));
}

function legend(entries) {
  return div("legend", entries.map(([style, text]) => span("", span(`member ${style}`), text)));
}

function memberTile(member, databaseUp) {
  const stage = member.stage ?? (databaseUp ? "staying" : "unknown");
  const style = `member ${stage} ${member.up || !databaseUp ? "" : "down"} ${member.coordinator ? "coordinator" : ""}`;
  const title = `${member.name} on ${member.host}: ${stage}, ${bytes(member.bytes)}, ${member.replicas} replicas`;
  return element("span", { class: style, title }, member.name.split("-").pop());
}

function zoneView(zone, { members, databaseUp }) {
  const tiles = members.filter((member) => member.zone === zone.name).map((member) => memberTile(member, databaseUp));
  const size = zone.members === zone.desired ? `${zone.members}` : `${zone.members} to ${zone.desired}`;
  return zoneBox(zone.name, `${size} members, ${bytes(zone.bytes)}`, tiles);
}

/** One line of a plot. A sample whose value is unknown leaves a gap. */
function lines({ field, style }, highest) {
  const [start, end] = [samples[0].at, samples.at(-1).at];
  const runs = [[]];
  for (const { at, [field]: value } of samples) {
    if (value === null) runs.push([]);
    else runs.at(-1).push(`${(100 * (at - start)) / (end - start || 1)},${98 - (96 * value) / (highest || 1)}`);
  }
  // The first point is doubled, so that a lone one shows as a dot.
  return runs.filter((run) => run.length).map((run) => element("polyline", { class: style, points: [run[0], ...run].join(" ") }));
}

function plot(title, format, ...series) {
  const highest = Math.max(...series.flatMap(({ field }) => samples.map((sample) => sample[field] ?? 0)));
  const grid = [2, 50, 98].map((y) => element("line", { x1: 0, x2: 100, y1: y, y2: y }));
  const latest = ({ field, name, style }) => {
    const value = samples.at(-1)[field];
    return span(`latest ${style}`, `${name} ${value === null ? "unknown" : format(value)}`);
  };
  const frame = { viewBox: "0 0 100 100", preserveAspectRatio: "none", role: "img", "aria-label": title };
  return section(
    title,
    div("axis", span("", format(highest)), span("", series.map(latest))),
    element("svg", frame, grid, series.flatMap((one) => lines(one, highest))),
    div("axis", span("", clock(samples[0].at)), span("", clock(samples.at(-1).at))),
  );
}

function waitingView({ waitingOn, blockers, warnings, rollback }) {
  const help = (text) => blockers.find((blocker) => blocker.cause === text)?.help;
  const items = waitingOn.map((text) => element("li", {}, text, " ", help(text) ? element("code", {}, help(text)) : null));
  const notes = [...warnings, ...(rollback ? [`rolled back: ${rollback.reason}`] : [])];
  items.push(...notes.map((text) => element("li", { class: "busy" }, text)));
  return section("Waiting on", items.length ? element("ul", {}, items) : span("quiet", "Nothing"));
}

function clusterView({ status, latency, events }) {
  const { shards, drain, load, operation, coordinatorHealth: voters, databaseUp } = status;
  const known = (value) => (databaseUp ? value : null);
  const sample = { at: Date.parse(status.observedAt), left: known(drain.bytesLeft), p50: latency?.p50Micros ?? null, p99: latency?.p99Micros ?? null };
  samples = [...samples.slice(1 - SAMPLES_KEPT), sample];
  const votersWell = voters.up >= voters.desired && voters.zones >= voters.requiredZones;
  const eventRow = (event) => [clock(event.at), span(event.warning ? "busy" : "", event.reason), event.message];
  return [
    div("row",
      card("State", state(status), operation && !status.converged ? `${operation.what}, by ${operation.by}` : `generation ${status.generation}`),
      card("Data", safety(status), known(`${shards.fullyReplicated} of ${shards.total} shards have 3 copies; ${shards.writable} take writes`)),
      card("Time left", [timeLeft(status), ""], known(`${bytes(drain.bytesMoved)} moved, now at ${bytes(drain.bytesPerSecond)}/s`)),
      card("Coordinators", databaseUp ? [`${voters.up} of ${voters.desired} up`, votersWell ? "good" : "busy"] : ["No answer", "bad"],
        known(`in ${voters.zones} zones, led by ${voters.leader}`))),
    ...rolloutView(status.rollout ? [status.rollout] : []),
    waitingView(status),
    section("Members", div("row", status.zones.map((zone) => zoneView(zone, status))),
      legend([...STAGES, "down", "coordinator"].map((style) => [style, style]))),
    div("row wide",
      plot("Bytes left to move", bytes, { field: "left", name: "now", style: "main" }),
      plot(`Latency inside members${known(`, at ${load.requestsPerSecond.toLocaleString("en")} requests/s`) ?? ""}`, milliseconds,
        { field: "p50", name: "p50", style: "main" }, { field: "p99", name: "p99", style: "tail" })),
    section("Events", table(["Time", "Reason", "Message"], events.map(eventRow))),
  ];
}

async function refresh() {
  const cluster = location.hash.slice(1);
  const error = document.getElementById("error");
  try {
    const path = cluster ? `/ui/v1/clusters/${encodeURIComponent(cluster)}` : "/ui/v1/fleet";
    const response = await fetch(path, { headers: { Authorization: `Bearer ${key}` }, signal: AbortSignal.timeout(10000) });
    const data = await response.json();
    if (cluster !== location.hash.slice(1)) return;
    if (!response.ok) throw new Error(data.message);
    document.getElementById("view").replaceChildren(...(cluster ? clusterView(data) : fleetView(data)));
    document.getElementById("place").textContent = cluster || "fleet";
    document.getElementById("age").textContent = `as of ${clock(Date.now())}`;
    error.hidden = true;
  } catch (failure) {
    error.textContent = `This page is out of date: ${failure.message}`;
    error.hidden = false;
  }
}

addEventListener("hashchange", () => {
  samples = [];
  refresh();
});

(async () => {
  for (;;) {
    await refresh();
    await new Promise((resolve) => setTimeout(resolve, REFRESH_MS));
  }
})();
