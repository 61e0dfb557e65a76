// Polls the scheduler, and fills in the page.

import { Charts } from "./charts.js";
import { MemoryMap, used } from "./map.js";
import { clock, count, duration, element, size, sum } from "./text.js";

const POLL_MS = 1000;
const PATIENCE_MS = 10000;
const KEPT_SECONDS = 12 * 3600;
const MOST_JOBS = 50;
const MOST_ROWS = 12;
const NO_KEY = "This link's key is missing or wrong. Open the link that `slackwater status` shows.";

const byId = (id) => document.getElementById(id);
const main = document.querySelector("main");
const map = new MemoryMap(byId("map"), byId("pointed"));
const charts = new Charts(byId("charts"));
let latest = null;
let samples = [];

// Moves the key out of the address bar, where a screenshot or a shared screen would show it.
function key() {
  const given = new URLSearchParams(location.hash.slice(1)).get("key");
  if (given) {
    sessionStorage.setItem("key", given.trim());
    history.replaceState(null, "", location.pathname);
  }
  return encodeURIComponent(sessionStorage.getItem("key") ?? "");
}

async function refresh() {
  const response = await fetch(`api/overview?since=${samples.at(-1)?.time ?? 0}`, {
    headers: { Authorization: `Bearer ${key()}` },
    signal: AbortSignal.timeout(PATIENCE_MS),
  });
  if (!response.ok) {
    return fail(response.status === 401 ? NO_KEY : `The scheduler answered ${response.status}.`);
  }
  latest = await response.json();
  const oldest = latest.status.time - KEPT_SECONDS;
  samples = samples.concat(latest.history).filter((sample) => sample.time > oldest);
  const { time, started, policies } = latest.status;
  byId("connection").className = main.className = "";
  byId("connection").textContent =
    `${clock(time)} · up ${duration(time - started)} · policies: ${policies.join(", ") || "none"}`;
  main.hidden = false;
  draw();
}

function fail(message) {
  Object.assign(byId("connection"), { className: "failed", textContent: message });
  main.className = "stale";
}

async function poll() {
  if (!document.hidden) {
    await refresh().catch(() => fail("The scheduler is not answering. Trying again…"));
  }
  setTimeout(poll, POLL_MS);
}

function draw() {
  if (!latest) return;
  const { status, findings } = latest;
  drawFigures(status);
  fill(byId("findings"), findings.map((finding) => element("li", {}, finding)));
  map.draw(status.workers, byId("order").value);
  charts.draw(samples, Number(byId("span").value));
  drawJobs(status.jobs);
  drawResults("hottest", status.hottest);
  drawResults("largest", status.largest);
  drawTable("decisions", status.decisions.slice(-MOST_ROWS).reverse(), [
    ["Time", (decision) => clock(decision.time)],
    ["Action", (decision) => decision.action],
    ["Result", (decision) => decision.name],
    ["Worker", (decision) => decision.worker],
    ["Reason", (decision) => decision.reason, "long"],
  ]);
}

function drawFigures({ workers, totals }) {
  const figures = {
    Workers: count(workers.length),
    Paused: count(workers.filter((worker) => worker.paused).length),
    Memory: `${size(sum(workers, used))} of ${size(sum(workers, (each) => each.memory_limit))}`,
    "On disk": size(sum(workers, (worker) => worker.on_disk)),
    "Tasks finished": count(totals.tasks_finished),
    Recomputed: count(totals.tasks_recomputed),
    Copied: size(totals.bytes_copied),
    Spilled: size(totals.bytes_spilled),
  };
  fill(
    byId("figures"),
    Object.entries(figures).map(([name, value]) =>
      element("div", {}, element("dt", {}, name), element("dd", {}, value)),
    ),
  );
}

function drawJobs(jobs) {
  const running = jobs.filter((job) => job.state === "running").sort((a, b) => b.held - a.held);
  const ended = jobs.filter((job) => job.state !== "running").sort((a, b) => b.held - a.held);
  drawTable("jobs", [...running.slice(0, MOST_JOBS), ...ended.slice(0, 5)], [
    ["Job", (job) => job.id],
    ["User", (job) => job.user],
    ["Name", (job) => job.name],
    ["State", (job) => job.state],
    ["Progress", (job) => element("progress", { max: job.tasks || 1, value: job.finished })],
    ["Tasks", (job) => `${count(job.finished)} of ${count(job.tasks)}`, "number"],
    ["Time", (job) => duration(job.seconds), "number"],
    ["Holds", (job) => size(job.held), "number"],
  ]);
}

function drawResults(id, results) {
  drawTable(id, results.slice(0, MOST_ROWS / 2), [
    ["Key", (result) => result.name],
    ["User", (result) => result.user],
    ["Size", (result) => size(result.size), "number"],
    ["Copies", (result) => count(result.copies), "number"],
    ["Waiters", (result) => count(result.waiters), "number"],
  ]);
}

// Each column is [heading, what a row shows there, class].
function drawTable(id, rows, columns) {
  const heading = ([title, , className = ""]) => element("th", { className }, title);
  const cell = (content, className = "") =>
    element("td", { className, title: typeof content === "string" ? content : "" }, content);
  const line = (row) => element("tr", {}, ...columns.map(([, show, kind]) => cell(show(row), kind)));
  fill(
    byId(id),
    rows.length
      ? [element("tr", {}, ...columns.map(heading)), ...rows.map(line)]
      : [element("tr", {}, element("th", {}, "None"))],
  );
}

// Leaves alone whatever is being selected, so that a key or a job's id can be copied.
function fill(container, children) {
  const selection = getSelection();
  if (selection.isCollapsed || !container.contains(selection.anchorNode)) {
    container.replaceChildren(...children);
  }
}

byId("order").onchange = byId("span").onchange = window.onresize = draw;
poll();
