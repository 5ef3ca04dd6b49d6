// Drives Chromium through its DevTools pipe. It exits 1 if the page throws, logs an error, or fails a check.
//
//   browser.js show URL [WIDTH PNG]    prints what the page shows, and may save a picture of it
//   browser.js use URL WIDTH           scrolls, selects and changes views, as a person would
//   browser.js reasons URL WIDTH       checks that the fleet's table cuts off no cluster's reason
"use strict";

const assert = require("node:assert");
const { spawn } = require("node:child_process");
const fs = require("node:fs");
const os = require("node:os");

const [mode, url, width = "1280", picture] = process.argv.slice(2);
const profile = fs.mkdtempSync(`${os.tmpdir()}/ebb-browser-`);
const flags = [
  "--headless", "--disable-gpu", "--no-first-run", "--disable-background-networking", "--disable-quic",
  "--disable-component-update", "--disable-sync", "--remote-debugging-pipe", `--user-data-dir=${profile}`,
  ...(process.getuid() === 0 ? ["--no-sandbox"] : []),
];
const chromium = spawn("chromium", [...flags, "about:blank"], { stdio: ["ignore", "ignore", "ignore", "pipe", "pipe"] });
const [waiting, errors] = [new Map(), []];
let [unread, lastId, sessionId] = ["", 0];

chromium.stdio[4].setEncoding("utf8").on("data", (text) => {
  const messages = (unread + text).split("\0");
  unread = messages.pop();
  for (const { id, result, error, method, params } of messages.map((message) => JSON.parse(message))) {
    waiting.get(id)?.({ result, error });
    if (method === "Runtime.exceptionThrown") errors.push(params.exceptionDetails.exception?.description);
    if (method === "Runtime.consoleAPICalled" && params.type === "error") errors.push(JSON.stringify(params.args));
    // The page itself reports an answer that is an error.
    if (method === "Log.entryAdded" && params.entry.level === "error" && params.entry.source !== "network") errors.push(params.entry.text);
  }
});

async function call(method, params = {}) {
  const id = ++lastId;
  chromium.stdio[3].write(`${JSON.stringify({ id, method, params, sessionId })}\0`);
  const { result, error } = await new Promise((resolve) => waiting.set(id, resolve));
  assert(!error, `${method}: ${error?.message}`);
  return result;
}

/** Runs a function in the page. */
async function inPage(action) {
  const { result, exceptionDetails } = await call("Runtime.evaluate", { expression: `(${action})()`, returnByValue: true });
  assert(!exceptionDetails, exceptionDetails?.exception?.description);
  return result.value;
}

async function until(holds) {
  while (!(await inPage(holds))) {
    assert.deepEqual(errors, []);
    await new Promise((resolve) => setTimeout(resolve, 100));
  }
}

/** The time in the header changes with each refresh. */
async function refreshes(count) {
  for (; count > 0; count--) {
    await inPage(() => (window.shownAge = document.getElementById("age").textContent));
    await until(() => window.shownAge !== document.getElementById("age").textContent);
  }
}

/** On a wide screen, a table that doesn't fit may scroll sideways, in a box that does. */
function fitsTheScreen() {
  const fits = (it) => it.getBoundingClientRect().right <= screen.width;
  const scrolls = (box) => screen.width > 700 && box && fits(box) && getComputedStyle(box).overflowX === "auto";
  return [...document.querySelectorAll("td, .figure, li")].every((it) => fits(it) || scrolls(it.closest(".long, section")));
}

function showsEveryReason() {
  const edge = document.querySelector("[data-key=Clusters]").getBoundingClientRect().right;
  const reasons = [...document.querySelectorAll("[data-key=Clusters] tr:not(.heads) td:last-child")].filter((it) => it.textContent.length > 20);
  return reasons.length > 0 && reasons.every((cell) => cell.getBoundingClientRect().right <= edge);
}

/** `url` is the fleet's, which has a cluster `db` under load. */
async function use() {
  await inPage(() => document.querySelector("a[href='#db']").focus());
  await refreshes(2);
  assert.equal(await inPage(() => document.activeElement.textContent), "db", "the focus stays");
  assert(await inPage(fitsTheScreen), "every cell of the fleet can be read");

  await inPage(() => document.activeElement.click());
  await until(() => document.querySelector("[data-key='Load by member'] .long"));
  assert(await inPage(fitsTheScreen), "every cell of the cluster can be read");
  const look = () => ({ page: scrollY > 0, table: document.querySelector("[data-key=Gateways] .long").scrollTop, text: `${getSelection()}` });
  await inPage(() => {
    // Three hosts would need no scrolling otherwise.
    document.head.append(Object.assign(document.createElement("style"), { textContent: ".long { max-height: 60px !important }" }));
    document.querySelector("[data-key=Gateways] .long").scrollTop = 25;
    scrollTo(0, 300);
    // Its figures change at nearly every refresh.
    getSelection().selectAllChildren(document.querySelector("[data-key='Clients'] .quiet"));
  });
  const before = await inPage(look);
  assert(before.page && before.table === 25 && before.text, JSON.stringify(before));
  await refreshes(4);
  assert.deepEqual(await inPage(look), before, "scrolling and the selection stay");
  await until(() => !document.getElementById("selected").hidden);
  await inPage(() => getSelection().empty());
  await until(() => document.getElementById("selected").hidden);

  // An empty view would have no place to stay scrolled to.
  await inPage(() => (document.body.style.minHeight = "3000px"));
  await inPage(() => (location.hash = "#other"));
  await until(() => !document.querySelector("[data-key='Clients']"));
  assert.equal(await inPage(() => scrollY), 0, "another view begins at its top");
  await inPage(() => document.querySelector(".brand").click());
  await until(() => document.querySelector("a[href='#db']"));
}

async function main() {
  const { targetId } = await call("Target.createTarget", { url: "about:blank" });
  ({ sessionId } = await call("Target.attachToTarget", { targetId, flatten: true }));
  await Promise.all(["Runtime.enable", "Log.enable"].map((method) => call(method)));
  const size = { width: Number(width), height: 700 };
  await call("Emulation.setDeviceMetricsOverride", { ...size, screenWidth: size.width, screenHeight: size.height, deviceScaleFactor: 1, mobile: size.width < 700 });
  await call("Page.navigate", { url });
  await until(() => document.querySelector("#view > *, #error:not([hidden]), pre"));
  if (mode === "use") await use();
  if (mode === "reasons") assert(await inPage(showsEveryReason), "each cluster's reason can be read without scrolling");
  if (picture) {
    await until(() => !document.body.innerText.includes("Measuring"));
    const clip = { x: 0, y: 0, width: size.width, height: await inPage(() => document.body.scrollHeight), scale: 1 };
    fs.writeFileSync(picture, (await call("Page.captureScreenshot", { clip, captureBeyondViewport: true })).data, "base64");
  }
  if (mode === "show") console.log((await inPage(() => document.body.innerHTML)).split("<style>")[0]);
  assert.deepEqual(errors, []);
}

chromium.on("close", () => fs.rmSync(profile, { recursive: true, force: true, maxRetries: 10 }));
process.exitCode = 1;
main().then(() => (process.exitCode = 0), console.error).finally(() => {
  sessionId = undefined;
  call("Browser.close");
});
