"use strict";

const key = new URLSearchParams(location.search).get("key");
const REFRESH_MS = 1000;
const STAGES = ["staying", "marked", "excluded", "drained", "verified"];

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
const count = (number) => Math.round(number).toLocaleString("en");
const clock = (timestamp) => new Date(timestamp).toLocaleTimeString([], { hour12: false });
const total = (rows, field) => rows.reduce((sum, row) => sum + row[field], 0);

const LOAD_HEADS = ["Clients", "Requests/s", "Refused/s"];

function loadCells(loads) {
  const refused = total(loads, "refusedPerSecond");
  return [count(total(loads, "clients")), count(total(loads, "requestsPerSecond")), span(refused ? "bad" : "", count(refused))];
}

/** The busiest first. A row is a host's name, and the cells under `heads`. */
function hostTable(heads, rows, loads) {
  const byHost = Map.groupBy(loads, (load) => load.host);
  const cells = new Map([...[...byHost.keys()].map((host) => [host, heads.map(() => "")]), ...rows.map(([host, ...rest]) => [host, rest])]);
  const rate = (host) => total(byHost.get(host) ?? [], "requestsPerSecond");
  const hosts = [...cells.keys()].sort((one, other) => rate(other) - rate(one) || one.localeCompare(other, "en", { numeric: true }));
  return div("long", table(["Host", ...LOAD_HEADS, ...heads], hosts.map((host) => [host, ...loadCells(byHost.get(host) ?? []), ...cells.get(host)])));
}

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
  if (!drain.bytesLeft && !drain.bytesToReadBack) return "Nothing to move";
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

function fleetView({ clusters, hosts, loads, rollouts }) {
  const rows = clusters.map((status) => [
    element("a", { href: `#${status.name}` }, status.name),
    ...[state(status), safety(status)].map(([text, style]) => span(style, text)),
    `${total(status.zones, "up")} up of ${total(status.zones, "members")}, ${status.desiredMembers} wanted`,
    bytes(total(status.zones, "bytes")),
    ...loadCells(loads.filter((load) => load.cluster === status.name)),
    timeLeft(status),
    status.blockers[0]?.cause ?? status.waitingOn[0] ?? "",
  ]);
  const heads = ["Name", "State", "Data", "Members", "Size", ...LOAD_HEADS, "Time left", "Waiting on"];
  const hostStyle = (host) => (host.safeToStop ? "verified" : host.retiring ? "excluded" : "staying");
  const disk = ({ freeBytes, diskBytes }) => (diskBytes === null ? "" : `${bytes(freeBytes)} free of ${bytes(diskBytes)}`);
  const hostRow = (host) => [host.name, host.zone, count(host.members), disk(host), host.version ?? ""];
  const hostTile = (host) => span(`member ${hostStyle(host)} ${host.ready ? "" : "down"}`, host.name);
  const zones = [...Map.groupBy(hosts, (host) => host.zone)].map(([zone, inZone]) =>
    zoneBox(zone, `${inZone.filter((host) => host.ready).length} of ${inZone.length} ready`, inZone.map(hostTile)));
  return [
    ...rolloutView(rollouts.filter(({ state }) => state !== "done" && state !== "cancelled")),
    section("Clusters", rows.length ? table(heads, rows) : "None yet. Create one with ebb apply -f FILE."),
    section("Hosts", div("row", zones), legend([["staying", "ready"], ["excluded", "retiring"], ["verified", "safe to stop"], ["down", "not reporting"]])),
    section("Load by host", hostTable(["Zone", "Members", "Disk", "Version"], hosts.map(hostRow), loads)),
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
function lines(samples, { field, style }, highest) {
  const [start, end] = [samples[0].at, samples.at(-1).at];
  const runs = [[]];
  for (const { at, [field]: value } of samples) {
    if (value === null) runs.push([]);
    else runs.at(-1).push(`${(100 * (at - start)) / (end - start || 1)},${98 - (96 * value) / (highest || 1)}`);
  }
  // The first point is doubled, so that a lone one shows as a dot.
  return runs.filter((run) => run.length).map((run) => element("polyline", { class: style, points: [run[0], ...run].join(" ") }));
}

function plot(samples, title, format, ...series) {
  if (!samples.length) return section(title, span("quiet", "No gateway has reported yet"));
  const highest = Math.max(...series.flatMap(({ field }) => samples.map((sample) => sample[field] ?? 0)));
  const grid = [2, 50, 98].map((y) => element("line", { x1: 0, x2: 100, y1: y, y2: y }));
  const latest = ({ field, name, style }) => {
    // The last sample is unfinished.
    const value = samples.at(-1)[field] ?? samples.at(-2)?.[field] ?? null;
    return span(`latest ${style}`, `${name} ${value === null ? "unknown" : format(value)}`);
  };
  const frame = { viewBox: "0 0 100 100", preserveAspectRatio: "none", role: "img", "aria-label": title };
  return section(
    title,
    div("axis", span("", format(highest)), span("", series.map(latest))),
    element("svg", frame, grid, series.flatMap((one) => lines(samples, one, highest))),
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

function clusterView({ status, latency, events, history, loads }) {
  const { shards, drain, load, operation, coordinatorHealth: voters, databaseUp } = status;
  const known = (value) => (databaseUp ? value : null);
  const samples = history.map((sample) => ({ ...sample, at: Date.parse(sample.at) }));
  const inMembers = (name) => `${name} ${latency ? milliseconds(latency[`${name}Micros`]) : "unknown"}`;
  const hostRows = [...Map.groupBy(status.members, (member) => member.host)].map(([host, members]) =>
    [host, members[0].zone, bytes(total(members, "bytes")), members.map((member) => member.name).join(", ")]);
  const votersWell = voters.up >= voters.desired && voters.zones >= voters.requiredZones;
  const eventRow = (event) => [clock(event.at), span(event.warning ? "busy" : "", event.reason), event.message];
  return [
    div("row",
      card("State", state(status), operation && !status.converged ? `${operation.what}, by ${operation.by}` : `generation ${status.generation}`),
      card("Data", safety(status), known(`${shards.fullyReplicated} of ${shards.total} shards have 3 copies; ${shards.writable} take writes`)),
      card("Time left", [timeLeft(status), ""], known(`${bytes(drain.bytesMoved)} moved, now at ${bytes(drain.bytesPerSecond)}/s`)),
      card("Load", [known(`${count(load.requestsPerSecond)} requests/s`) ?? "Unknown", total(loads, "refusedPerSecond") ? "bad" : ""],
        `inside members, ${inMembers("p50")} and ${inMembers("p99")}`),
      card("Coordinators", databaseUp ? [`${voters.up} of ${voters.desired} up`, votersWell ? "good" : "busy"] : ["No answer", "bad"],
        known(`in ${voters.zones} zones, led by ${voters.leader}`))),
    ...rolloutView(status.rollout ? [status.rollout] : []),
    waitingView(status),
    section("Members", div("row", status.zones.map((zone) => zoneView(zone, status))),
      legend([...STAGES, "down", "coordinator"].map((style) => [style, style]))),
    div("row wide",
      plot(samples, "Requests a second", count,
        { field: "requestsPerSecond", name: "all", style: "main" }, { field: "refusedPerSecond", name: "refused", style: "bad" }),
      plot(samples, "Latency at gateways", milliseconds,
        { field: "p50Micros", name: "p50", style: "main" }, { field: "p99Micros", name: "p99", style: "tail" }),
      plot(samples, "Bytes left to move", bytes, { field: "bytesLeft", name: "now", style: "main" })),
    section("Hosts", hostTable(["Zone", "Data", "Members"], hostRows, loads)),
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
