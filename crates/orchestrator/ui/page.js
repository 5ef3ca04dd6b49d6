"use strict";

const key = new URLSearchParams(location.search).get("key");
const REFRESH_MS = 1000;
const STAGES = ["staying", "marked", "excluded", "drained", "verified"];
/** Samples that are further apart than this have a gap between them, in which no gateway reported. */
const LONGEST_STEP_MS = 25000;
/** A sample covers this long from its time on. */
const STEP_MS = 10000;
const MEMBERS_LISTED = 100;

/** Children that are strings become text, never markup. */
function element(tag, attributes, ...children) {
  const isSvg = ["svg", "line", "polyline", "rect"].includes(tag);
  const node = isSvg ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  Object.entries(attributes).forEach(([name, value]) => node.setAttribute(name, value));
  node.append(...children.flat().filter((child) => child !== null && child !== false && child !== ""));
  return node;
}

/**
 * Makes `parent`'s children look like `wanted`, and touches only what differs. So scrolling, selection and focus
 * survive a refresh. A node with a `data-key` is matched by that, and any other by its place.
 */
function patch(parent, wanted) {
  const identity = (node) => `${node.nodeName} ${node.dataset?.key ?? ""}`;
  const unused = Map.groupBy(parent.childNodes, identity);
  const kept = wanted.map((node) => unused.get(identity(node))?.shift() ?? node);
  [...unused.values()].flat().forEach((node) => node.remove());
  kept.forEach((node, place) => {
    if (node !== wanted[place]) update(node, wanted[place]);
    if (parent.childNodes[place] !== node) parent.insertBefore(node, parent.childNodes[place] ?? null);
  });
}

function update(node, wanted) {
  if (node.nodeType === Node.TEXT_NODE) {
    // Somebody is about to copy it.
    const isSelected = !getSelection().isCollapsed && getSelection().containsNode(node, true);
    if (node.data !== wanted.data && isSelected) document.getElementById("selected").hidden = false;
    else if (node.data !== wanted.data) node.data = wanted.data;
    return;
  }
  node.getAttributeNames().filter((name) => !wanted.hasAttribute(name)).forEach((name) => node.removeAttribute(name));
  [...wanted.attributes].filter(({ name, value }) => node.getAttribute(name) !== value).forEach(({ name, value }) => node.setAttribute(name, value));
  patch(node, [...wanted.childNodes]);
}

const div = (style, ...children) => element("div", { class: style }, ...children);
const span = (style, ...children) => element("span", { class: style }, ...children);
const section = (title, ...children) => element("section", { "data-key": title }, element("h2", {}, title), ...children);
const card = (title, [text, style], ...notes) => section(title, div(`figure ${style}`, text), notes.map((note) => div("quiet", note)));

/** Ebb's messages put commands between backticks, and give times in UTC. */
const prose = (text) => text.split("`").map((part, place) => (place % 2 ? element("code", {}, part) : part.replace(/\d{4}-\d\d-\d\dT[\d:.]+Z/g, moment)));
const bullets = (texts) => element("ul", {}, texts.map((text) => element("li", {}, prose(text))));

/** A row's first cell names it. On a narrow screen each row is a card, whose cells show their heads. */
function table(heads, rows, keyOf = (row) => row[0].textContent ?? row[0]) {
  const cell = (content, place) => element("td", { "data-head": heads[place] }, content);
  const head = element("tr", { class: "heads" }, heads.map((text) => element("th", {}, text)));
  return element("table", {}, head, rows.map((row) => element("tr", { "data-key": keyOf(row) }, row.map(cell))));
}

function bytes(count) {
  const power = Math.min(5, Math.floor(Math.log2(Math.max(count, 1)) / 10));
  return `${(count / 1024 ** power).toFixed(power ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][power]}`;
}

function duration(seconds) {
  if (seconds < 120) return `${Math.ceil(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

const latency = (micros) => (micros >= 1e6 ? `${(micros / 1e6).toFixed(1)} s` : `${(micros / 1000).toFixed(micros < 10000 ? 1 : 0)} ms`);
const count = (number) => Math.round(number).toLocaleString("en");
const counted = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;
const percent = (share) => `${Math.round(100 * share)}%`;
const clock = (timestamp) => new Date(timestamp).toLocaleTimeString([], { hour12: false });
const isToday = (timestamp) => new Date(timestamp).toDateString() === new Date().toDateString();
const moment = (timestamp) => (isToday(timestamp) ? clock(timestamp) : new Date(timestamp).toLocaleString([], { hour12: false }));
const sum = (numbers) => numbers.reduce((all, one) => all + one, 0);
const total = (rows, field) => sum(rows.map((row) => row[field]));
const byName = (one, other) => one.localeCompare(other, "en", { numeric: true });
/** What isn't known shows as a dash, and never as zero. */
const shown = (value, format) => (value === null || value === undefined ? "–" : format(value));
const errors = (rate) => span(rate ? "bad" : "", count(Math.ceil(rate)));

function bar(share, label) {
  const fill = element("span", { style: `width: ${(100 * Math.min(1, share || 0)).toFixed(1)}%` });
  return element("span", { class: "bar", role: "img", "aria-label": label }, fill);
}

const GATEWAY_HEADS = ["Clients", "Gateway's requests/s", "Errors/s"];

/** `loads` are those of one host's gateway, for one cluster or several. */
function gatewayCells(loads, isSilent) {
  if (!loads) return [isSilent ? span("bad", "gateway silent") : "–", "–", "–"];
  return [count(total(loads, "clients")), count(total(loads, "requestsPerSecond")), errors(total(loads, "errorsPerSecond"))];
}

/** A row is a host's name, and the cells under `heads`. Rows keep their order, so that none moves while it is read. */
function hostTable(heads, rows, gateways, silent) {
  const byHost = Map.groupBy(gateways, (load) => load.host);
  const cells = new Map([...[...byHost.keys()].map((host) => [host, heads.map(() => "")]), ...rows.map(([host, ...rest]) => [host, rest])]);
  const row = (host) => [host, ...gatewayCells(byHost.get(host), silent.includes(host)), ...cells.get(host)];
  return div("long", table(["Host", ...GATEWAY_HEADS, ...heads], [...cells.keys()].sort(byName).map(row)));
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
const FLAGS = {
  unreachable: ["Unreachable", "bad"],
  failing: ["Failing", "bad"],
  slow: ["Slow", "bad"],
  gatewaySilent: ["Gateway silent", "bad"],
  nearlyFull: ["Nearly full", "busy"],
};

/** A cluster that has converged isn't green while its clients suffer. */
function state(status) {
  const [text, style] = STATES[status.state];
  return [text, style === "good" && status.serving.flags.length ? "" : style];
}

function serving({ serving: { flags, requestsPerSecond, p99Micros } }) {
  if (flags.length) return [flags.map((flag) => FLAGS[flag][0]).join(", "), FLAGS[flags[0]][1]];
  if (requestsPerSecond === null) return ["Unknown", "quiet"];
  return p99Micros === null ? ["Idle", "quiet"] : ["Served well", "good"];
}

/** What p99 doesn't show, or p99 itself if that is what is slow. */
function suffering({ flags, p99Micros, slowCommandsMicros = {}, waitingRequests }, withP99 = true) {
  const commands = Object.entries(slowCommandsMicros).filter(([, median]) => median > p99Micros);
  const parts = commands.map(([name, median]) => `${name.toUpperCase()} takes ${latency(median)}`);
  if (waitingRequests) parts.push(`${counted(waitingRequests, "request")} waiting for over 1 s`);
  return parts.join(", ") || (withP99 && flags.includes("slow") ? `p99 is ${latency(p99Micros)}` : "");
}

const errorRate = ({ serving }) => (serving.requestsPerSecond === null ? null : sum(Object.values(serving.errorsPerSecond)));
/** Only the coordinators know these figures. */
const observed = ({ databaseUp }, text, otherwise = "–") => (databaseUp ? text : otherwise);
const runningChange = ({ operation }) => (operation && !operation.finishedAt ? operation : null);

function safety({ safety, survivesZoneLosses: losses }) {
  return safety === "safe" ? [`Can lose ${counted(losses, "zone")}`, "good"] : SAFETIES[safety];
}

/** A hold takes time though nothing moves. */
const hasTimeLeft = (drain) => drain.bytesLeft || drain.bytesToReadBack || drain.etaSeconds;

function timeLeft({ databaseUp, drain }) {
  if (!databaseUp) return "Unknown";
  if (!hasTimeLeft(drain)) return "Nothing to move";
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

function fleetView({ clusters, hosts, gateways, rollouts }) {
  const rows = clusters.map((status) => [
    element("a", { href: `#${status.name}` }, status.name),
    ...[serving(status), state(status), safety(status)].map(([text, style]) => span(style, text)),
    shown(status.serving.requestsPerSecond, count),
    shown(status.serving.p99Micros, latency),
    shown(errorRate(status), errors),
    `${observed(status, total(status.zones, "up"), "?")} up of ${total(status.zones, "members")}, ${status.desiredMembers} wanted`,
    observed(status, bytes(total(status.zones, "bytes"))),
    shown(status.serving.fullness, percent),
    hasTimeLeft(status.drain) ? timeLeft(status) : "–",
  ]);
  const listed = table(["Name", "Clients", "State", "Data", "Requests/s", "p99", "Errors/s", "Members", "Size", "Fullest", "Time left"], rows);
  // A reason has a row of its own, since a long name leaves no room for it beside the figures.
  [...listed.rows].slice(1).forEach((row, place) => {
    const status = clusters[place];
    const reason = status.blockers[0]?.cause ?? status.waitingOn[0] ?? status.warnings[0] ?? suffering(status.serving);
    const cell = element("td", { colspan: row.cells.length, class: status.waitingOn.length ? "quiet" : "busy" }, prose(reason));
    if (reason) row.after(element("tr", { class: "reason", "data-key": `${status.name} reason` }, cell));
  });
  const hostStyle = (host) => (host.safeToStop ? "verified" : host.retiring ? "excluded" : "staying");
  const disk = ({ freeBytes, diskBytes }) => (diskBytes === null ? "–" : `${bytes(freeBytes)} free of ${bytes(diskBytes)}`);
  const hostRow = (host) => [host.name, host.zone, count(host.members), disk(host), host.version ?? ""];
  const hostTile = (host) => span(`member ${hostStyle(host)} ${host.ready ? "" : "down"}`, host.name);
  const zones = [...Map.groupBy(hosts, (host) => host.zone)].map(([zone, inZone]) =>
    zoneBox(zone, `${inZone.filter((host) => host.ready).length} of ${inZone.length} ready`, inZone.map(hostTile)));
  const silent = clusters.flatMap((status) => status.serving.silentGateways);
  return [
    ...rolloutView(rollouts.filter(({ state }) => state !== "done" && state !== "cancelled")),
    section("Clusters", rows.length ? listed : prose("None yet. Create one with `ebb apply -f FILE`.")),
    section("Hosts", div("row", zones), legend([["staying", "ready"], ["excluded", "retiring"], ["verified", "safe to stop"], ["down", "not reporting"]])),
    section("Gateways and disks", hostTable(["Zone", "Members", "Disk", "Version"], hosts.map(hostRow), gateways, silent)),
  ];
}

function zoneBox(name, note, tiles) {
  return div("zone", element("b", {}, `Zone ${name}`), div("quiet", note), div("members", tiles));
}

function legend(entries) {
  return div("legend", entries.map(([style, text]) => span("", span(`member ${style}`), text)));
}

function memberTile(member, status) {
  const stage = member.stage ?? observed(status, "staying", "unknown");
  const style = `member ${stage} ${member.up || !status.databaseUp ? "" : "down"} ${member.coordinator ? "coordinator" : ""}`;
  const holds = observed(status, `, ${bytes(member.bytes)}, ${counted(member.replicas, "replica")}`, "");
  return element("span", { class: style, title: `${member.name} on ${member.host}: ${stage}${holds}` }, member.name.split("-").pop());
}

function zoneView(zone, status) {
  const tiles = status.members.filter((member) => member.zone === zone.name).map((member) => memberTile(member, status));
  const size = `${zone.members === zone.desired ? "" : `${zone.members} to `}${counted(zone.desired, "member")}`;
  return zoneBox(zone.name, size + observed(status, `, ${bytes(zone.bytes)}`, ""), tiles);
}

/** Each of these gives the top of a plot, and the share of its height at which a value lies. */
function linearScale(values) {
  const top = Math.max(0, ...values);
  return { top, bottom: 0, height: (value) => value / (top || 1) };
}

/** One spike would flatten a linear plot of latency for an hour. */
function logarithmicScale(values) {
  const powers = values.length ? values.map((value) => Math.log10(Math.max(value, 1))) : [3];
  const low = Math.floor(Math.min(...powers));
  const high = Math.max(low + 1, Math.ceil(Math.max(...powers)));
  return { top: 10 ** high, bottom: 10 ** low, height: (value) => (Math.log10(Math.max(value, 1)) - low) / (high - low) };
}

/** One line of a plot. Each sample is drawn at its end, so that no effect comes before its cause. Unknown values and times leave gaps. */
function lines(samples, { field, style }, x, scale) {
  const runs = [[]];
  samples.forEach(({ at, [field]: value }, place) => {
    if (value === null || at - samples[place - 1]?.at > LONGEST_STEP_MS) runs.push([]);
    if (value !== null) runs.at(-1).push(`${Math.min(100, x(at + STEP_MS)).toFixed(2)},${(98 - 96 * scale.height(value)).toFixed(2)}`);
  });
  // The first point is doubled, so that a lone one shows as a dot.
  return runs.filter((run) => run.length).map((run) => element("polyline", { class: style, points: [run[0], ...run].join(" ") }));
}

/** It ends at the present, whenever the last sample was. The time of the latest change is shaded. */
function plot({ samples, now, change }, title, format, scaleOf, ...series) {
  if (!samples.length) return section(title, span("quiet", "No gateway has reported yet"));
  const scale = scaleOf(series.flatMap(({ field }) => samples.map((sample) => sample[field]).filter((value) => value !== null)));
  const x = (at) => (100 * Math.max(0, at - samples[0].at)) / (now - samples[0].at || 1);
  const grid = [2, 50, 98].map((y) => element("line", { x1: 0, x2: 100, y1: y, y2: y }));
  const [began, ended] = [change?.startedAt, change?.finishedAt].map((time) => (time ? Date.parse(time) : now));
  const isMarked = change && began > samples[0].at;
  const mark = change && ended > samples[0].at ? [element("rect", { x: x(began), width: x(ended) - x(began), y: 0, height: 100 })] : [];
  if (isMarked) mark.push(element("line", { class: "mark", x1: x(began), x2: x(began), y1: 0, y2: 100 }));
  const latest = ({ name, style, present }) => span(`latest ${style}`, `${name} ${present === null ? "unknown" : format(present)}`);
  const frame = { viewBox: "0 0 100 100", preserveAspectRatio: "none", role: "img", "aria-label": title };
  return section(
    title,
    div("axis", span("", format(scale.top)), span("", series.map(latest))),
    element("svg", frame, mark, grid, series.flatMap((one) => lines(samples, one, x, scale))),
    div("axis", span("", `${format(scale.bottom)} at ${clock(samples[0].at)}`), isMarked ? span("", `change began ${clock(began)}`) : null, span("", clock(now))),
  );
}

/** `ebb up` has to be run on a certain machine. */
function advice({ help, members }, status) {
  const hosts = [...new Set(status.members.filter(({ name, up }) => !up && members.includes(name)).map(({ host }) => host))];
  const where = hosts.length ? ` on the machine of ${hosts.join(", ")}` : " on each machine whose host is not ready";
  return `. Try \`${help}\`${help === "ebb up" ? where : ""}`;
}

function waitingView(status) {
  const { waitingOn, blockers, warnings, rollback } = status;
  const withAdvice = (text) => text + blockers.filter(({ cause, help }) => cause === text && help).map((it) => advice(it, status)).join("");
  const notes = [...warnings, ...(rollback ? [`rolled back: ${rollback.reason}`] : [])];
  return [
    ...(waitingOn.length ? [section("Waiting on", bullets(waitingOn.map(withAdvice)))] : []),
    ...(notes.length ? [section("Warnings", div("busy", bullets(notes)))] : []),
  ];
}

function diagnosisView(findings, status) {
  if (status.deleted) return [];
  const suffers = status.serving.flags.some((flag) => flag !== "nearlyFull") || !status.databaseUp;
  const one = ({ cause, summary, evidence, remedies, runbook }, place) => element("div", { class: "finding", "data-key": cause },
    element("b", { class: place || !suffers ? "busy" : "bad" }, `${place ? "Also found" : suffers ? "Likely cause" : "Found"}: ${summary}`),
    div("row wide", div("", div("quiet", "Evidence"), bullets(evidence)), div("", div("quiet", "What to do"), bullets([...remedies, `read ${runbook}`]))));
  const none = findings ? "No cause of trouble found: disks, links, processors, gateways, hash tags and space all look sound" : "Measuring";
  return [section("Diagnosis", findings?.length ? findings.map(one) : span("quiet", none))];
}

function changeView(status, now) {
  const { drain, serving: { p99Micros, p99BeforeChangeMicros } } = status;
  const change = runningChange(status);
  if (!change || status.creating || status.deleted) return [];
  const share = drain.bytesLeft ? drain.bytesMoved / (drain.bytesMoved + drain.bytesLeft) : 1;
  const stages = STAGES.slice(1).map((stage) => [status.members.filter((member) => member.stage === stage).length, stage]);
  const notes = [
    drain.bytesLeft ? `${bytes(drain.bytesMoved)} moved and ${bytes(drain.bytesLeft)} left${observed(status, `, at ${bytes(drain.bytesPerSecond)}/s`, "")}` : "",
    drain.bytesToReadBack ? `${bytes(drain.bytesToReadBack)} to read back for the proof` : "",
    drain.heldUntil ? `held until ${moment(drain.heldUntil)}` : "",
    stages.filter(([members]) => members).map(([members, stage]) => `${members} ${stage}`).join(", "),
    p99Micros === null ? "" : `p99 is ${latency(p99Micros)}${p99BeforeChangeMicros === null ? "" : `, and was ${latency(p99BeforeChangeMicros)} before`}`,
  ];
  return [section("Running change",
    div("", element("b", {}, change.what), `, asked for by ${change.by} ${duration(Math.max(0, now - Date.parse(change.startedAt)) / 1000)} ago`),
    !drain.bytesMoved && !hasTimeLeft(drain) ? null : div("progress", bar(share, "Data moved"), span("", `${Math.floor(100 * share)}%`), span("", `Time left: ${timeLeft(status).toLowerCase()}`)),
    div("quiet", notes.filter((note) => note).join("; ")))];
}

/** A large cluster lists only its busiest members. */
function loadView(loads, status) {
  const rows = new Map(status.members.map((member) => [member.name, member]));
  const busiest = loads.filter(({ name }) => rows.has(name)).sort((one, other) => other.requestsPerSecond - one.requestsPerSecond).slice(0, MEMBERS_LISTED);
  const most = busiest[0]?.requestsPerSecond;
  const row = (load) => {
    const lookups = load.cacheHitsPerSecond + load.cacheMissesPerSecond;
    const trips = Object.values(load.roundTripMicros);
    return [
      load.name, load.host,
      [bar(load.requestsPerSecond / most, "Share of the busiest member's load"), span(load.overloaded ? "bad" : "", count(load.requestsPerSecond))],
      shown(load.p99Micros, latency), shown(load.syncMicros, latency), shown(trips.length ? Math.min(...trips) : null, latency),
      shown(load.process?.running, percent), shown(load.process?.waiting, percent), shown(load.process?.residentBytes, bytes),
      shown(lookups ? load.cacheHitsPerSecond / lookups : null, percent), observed(status, bytes(rows.get(load.name).bytes)),
      span("bad", [load.sidelined ? "sidelined" : "", load.overloaded ? "overloaded" : ""].filter((word) => word).join(", ")),
    ];
  };
  const heads = ["Member", "Host", "Requests/s", "p99", "Fsync", "Best link", "Running", "Waiting for CPU", "Memory", "Cache hits", "Data", ""];
  const listed = busiest.toSorted((one, other) => byName(one.name, other.name)).map(row);
  const note = loads.length > MEMBERS_LISTED ? div("quiet", `These are the busiest ${MEMBERS_LISTED} of ${loads.length}.`) : null;
  return section("Load by member", listed.length ? div("long", table(heads, listed)) : span("quiet", "No member has been measured"), note);
}

function clientsCard(status) {
  const { requestsPerSecond, p50Micros, p99Micros, usualP99Micros, errorsPerSecond, flags } = status.serving;
  const usual = flags.includes("slow") && usualP99Micros !== null ? ` (usually ${latency(usualP99Micros)})` : "";
  const refusals = Object.entries(errorsPerSecond).map(([code, rate]) => `${count(Math.ceil(rate))} ${code}/s`);
  const times = p99Micros === null ? "" : `; p50 ${latency(p50Micros)}, p99 ${latency(p99Micros)}${usual}`;
  const load = requestsPerSecond === null ? "no gateway reports" : `${count(requestsPerSecond)} requests/s${times}`;
  return card("Clients", serving(status), load, span("bad", suffering(status.serving, false)), span("bad", refusals.join(", ")));
}

function clusterView({ status, findings, members, gateways, events, history, now: time }) {
  const { shards, coordinatorHealth: voters, databaseUp, serving: clients } = status;
  const [now, change] = [Date.parse(time), runningChange(status)];
  const past = { samples: history.map((sample) => ({ ...sample, at: Date.parse(sample.at) })), now, change: status.operation };
  const hostRows = [...Map.groupBy(status.members, (member) => member.host)].map(([host, members]) =>
    [host, members[0].zone, members.map((member) => member.name).join(", ")]);
  const votersWell = voters.up >= voters.desired && voters.zones >= voters.requiredZones;
  const eventRow = (event) => [element("span", { title: `event ${event.sequence}` }, clock(event.at)), span(event.warning ? "busy" : "", event.reason), prose(event.message)];
  const kept = "the volumes are kept";
  return [
    div("row",
      clientsCard(status),
      card("State", state(status), change && !status.deleted ? change.what : `generation ${status.generation}`),
      card("Data", safety(status), observed(status, `${shards.fullyReplicated} of ${counted(shards.total, "shard")} with 3 copies; ${shards.writable} writable`, kept)),
      card("Fullest member", [shown(clients.fullness, percent), clients.flags.includes("nearlyFull") ? "busy" : ""],
        observed(status, `${bytes(total(status.members, "bytes"))} stored in all, ${bytes(status.freeBytes)} free`, kept)),
      card("Coordinators", databaseUp ? [`${voters.up} of ${voters.desired} up`, votersWell ? "good" : "busy"] : status.deleted ? STATES.deleted : ["No answer", "bad"],
        observed(status, `in ${counted(voters.zones, "zone")}, led by ${voters.leader}`, ""))),
    ...diagnosisView(findings, status),
    ...changeView(status, now),
    ...rolloutView(status.rollout ? [status.rollout] : []),
    ...waitingView(status),
    section("Members", div("row", status.zones.map((zone) => zoneView(zone, status))),
      legend([...STAGES, "down", "coordinator"].map((style) => [style, style]))),
    div("row wide",
      plot(past, "Requests a second", count, linearScale,
        { field: "requestsPerSecond", name: "all", style: "main", present: clients.requestsPerSecond },
        { field: "errorsPerSecond", name: "errors", style: "bad", present: errorRate(status) }),
      plot(past, "Latency at gateways, on a log scale", latency, logarithmicScale,
        { field: "p50Micros", name: "p50", style: "main", present: clients.p50Micros },
        { field: "p99Micros", name: "p99", style: "tail", present: clients.p99Micros }),
      plot(past, "Bytes left to move", bytes, linearScale,
        { field: "bytesLeft", name: "now", style: "main", present: observed(status, status.drain.bytesLeft, null) })),
    loadView(members, status),
    section("Gateways", hostTable(["Zone", "Members"], hostRows, gateways, clients.silentGateways)),
    section("Events", table(["Time", "Reason", "Message"], events.map(eventRow), ([time]) => time.title)),
  ];
}

/** Returns the view's data, or why there is none. */
async function load(cluster) {
  try {
    const path = cluster ? `/ui/v1/clusters/${encodeURIComponent(cluster)}` : "/ui/v1/fleet";
    const response = await fetch(path, { headers: { Authorization: `Bearer ${key}` }, signal: AbortSignal.timeout(10000) });
    const data = await response.json();
    return response.ok ? { data } : { problem: data.message };
  } catch (failure) {
    return { problem: `the orchestrator doesn't answer (${failure.message})` };
  }
}

async function refresh() {
  const [view, error] = ["view", "error"].map((id) => document.getElementById(id));
  const cluster = location.hash.slice(1);
  const { data, problem } = await load(cluster);
  if (cluster !== location.hash.slice(1)) return;
  error.hidden = !problem;
  if (problem) return patch(error, [...span("", prose(`${view.hasChildNodes() ? "This page is out of date" : "There is nothing to show"}: ${problem}`)).childNodes]);
  document.getElementById("selected").hidden = true;
  patch(view, cluster ? clusterView(data) : fleetView(data));
  document.getElementById("place").textContent = cluster || "fleet";
  document.getElementById("age").textContent = `as of ${clock(Date.now())}`;
}

addEventListener("hashchange", () => {
  document.getElementById("view").replaceChildren();
  scrollTo(0, 0);
  refresh();
});

/** A fault in one refresh is reported as any other, and doesn't end the later ones. */
function keepRefreshing() {
  refresh().finally(() => setTimeout(keepRefreshing, REFRESH_MS));
}

keepRefreshing();
