// The cluster at a glance.

import { Charts } from "./charts.js";
import { MemoryMap, byConcern, used } from "./map.js";
import { keyLink, keyText, link, pill, tableParts, update } from "./tables.js";
import { byId, clock, count, duration, element, size, sum } from "./text.js";

const FEW_JOBS = { running: 8, failed: 3, holding: 3, latest: 3 };
const FEW_WORKERS = 6;
const MOST_FOUND = 50;
const FEW_ROWS = 6;
const MOST_DECISIONS = 8;

const map = new MemoryMap(byId("map"), byId("pointed"));
const charts = new Charts(byId("charts"));
let everyJob = false;
let redraw = () => {};

export function drawOverview(status, notes, samples) {
  redraw = () => drawOverview(status, notes, samples);
  drawFigures(status);
  drawJobs(status.jobs, notes);
  drawWorkers(status);
  charts.draw(samples, Number(byId("span").value));
  const busy = status.users.filter((user) => user.kept || user.running_jobs);
  drawTable("users", busy.slice(0, FEW_ROWS), (user) => user.name, [
    ["user", (user) => user.name, "name"],
    ["holds", (user) => size(user.kept), "number"],
    ["running jobs", (user) => count(user.running_jobs), "number"],
  ]);
  drawResults("hottest", status.hottest, ["reads", (result) => count(result.reads), "number"]);
  drawResults("largest", status.largest);
  drawTable("decisions", status.decisions.slice(-MOST_DECISIONS).reverse(), JSON.stringify, [
    ["time", (decision) => clock(decision.time), "id"],
    ["action", (decision) => decision.action, "id"],
    ["worker", (decision) => decision.worker],
    ["result", (decision) => (decision.name ? keyLink(decision.name) : [])],
    ["reason", (decision) => decision.reason, "long"],
  ]);
}

function drawTable(id, rows, keyOf, columns) {
  update(byId(id), tableParts(rows, columns, keyOf));
}

function drawFigures({ workers, totals }) {
  const busy = sum(workers, (worker) => Math.min(worker.tasks, worker.slots));
  const figures = {
    workers: count(workers.length),
    "slots with tasks": `${count(busy)} of ${count(sum(workers, (worker) => worker.slots))}`,
    memory: `${size(sum(workers, used))} of ${size(sum(workers, (each) => each.memory_limit))}`,
    "on disk": size(sum(workers, (worker) => worker.on_disk)),
    "tasks finished": count(totals.tasks_finished),
    recomputed: count(totals.tasks_recomputed),
    "started again": count(totals.tasks_restarted),
    copied: size(totals.bytes_copied),
    exchanged: size(totals.bytes_exchanged),
    spilled: size(totals.bytes_spilled),
  };
  const figure = ([name, value]) => element("div", {}, element("dt", {}, name), element("dd", {}, value));
  update(byId("figures"), Object.entries(figures).map(figure));
}

// A few of each kind, so that none crowds out another.
function notable(jobs) {
  const ended = jobs.filter((job) => job.state !== "running");
  ended.sort((a, b) => b.started + b.seconds - a.started - a.seconds);
  const kinds = {
    running: jobs.filter((job) => job.state === "running"),
    failed: ended.filter((job) => job.error),
    holding: ended.filter((job) => job.held).sort((a, b) => b.held - a.held),
    latest: ended,
  };
  const few = Object.entries(kinds).map(([kind, all]) => all.slice(0, everyJob ? Infinity : FEW_JOBS[kind]));
  few[0].sort((a, b) => a.started - b.started);
  return [...new Set(few.flat())];
}

function drawJobs(jobs, notes) {
  const shown = notable(jobs);
  const button = byId("all-jobs");
  button.hidden = !everyJob && shown.length === jobs.length;
  button.textContent = everyJob ? "Show fewer" : `Show ${jobs.length - shown.length} more`;
  const shortened = (text) => text.replace(/^.*?(: |$)/s, keyText); // an error's own text follows its key
  const lines = (texts, className) => texts.map((text) => element("span", { className }, shortened(text)));
  const said = ({ id }) => [...lines(notes[id].faults, "error"), ...lines(notes[id].remarks, "remark-line")];
  const bar = (job) => [
    element("progress", { className: job.state, max: 1, value: job.done, ariaLabel: "Work done" }),
    ...(job.state === "running" ? [element("span", { className: "note" }, notes[job.id].progress)] : []),
  ];
  drawTable("jobs", shown, (job) => job.id, [
    ["name", (job) => [link("job", job.id, job.name || job.id), ...said(job)], "name"],
    ["state", (job) => pill(notes[job.id].state)],
    ["user", (job) => job.user],
    ["job", (job) => job.id, "id"],
    ["progress", bar, "bar"],
    ["tasks", (job) => `${count(job.finished)} of ${count(job.tasks)}`, "number"],
    ["time", (job) => duration(job.seconds), "number"],
    ["holds", (job) => size(job.held), "number"],
  ]);
}

function drawWorkers({ workers, lost, time }) {
  const nothing = { memory_limit: 1, overhead: 0, task_memory: 0, in_memory: 0, on_disk: 0 };
  const wanted = byId("find").value.trim().toLowerCase();
  const found = [
    ...workers.map((worker) => ({
      ...worker,
      state: worker.slow && worker.state === "running" ? "slow" : worker.state,
      why: worker.silent ? `not heard for ${duration(worker.silent)}` : worker.paused || worker.slow,
    })),
    ...lost.map((worker) => ({
      ...worker,
      ...nothing,
      state: "lost",
      why: `${worker.reason}, ${duration(time - worker.time)} ago`,
    })),
  ].filter(({ name, address, state }) => `${name} ${address} ${state}`.toLowerCase().includes(wanted));
  map.draw(found, byId("order").value);
  const live = (show) => (worker) => (worker.state === "lost" ? [] : show(worker));
  drawTable("workers", found.sort(byConcern).slice(0, wanted ? MOST_FOUND : FEW_WORKERS), (worker) => worker.name, [
    [wanted ? "found" : "most in trouble, then fullest", (worker) => worker.name, "name"],
    ["state", (worker) => [pill(worker.state), " ", worker.why]],
    ["tasks", live((worker) => count(worker.tasks)), "number"],
    ["memory", live((worker) => `${size(used(worker))} of ${size(worker.memory_limit)}`), "number"],
    ["results", live((worker) => size(worker.in_memory)), "number"],
    ["in tasks", live((worker) => size(worker.task_memory)), "number"],
    ["on disk", live((worker) => size(worker.on_disk)), "number"],
  ]);
}

function drawResults(id, results, ...more) {
  drawTable(id, results.slice(0, FEW_ROWS), (result) => `${result.user} ${result.name}`, [
    ["key", (result) => [keyLink(result.name), element("span", { className: "owner", title: result.user })], "name"],
    ["size", (result) => size(result.size), "number"],
    ["copies", (result) => count(result.copies), "number"],
    ...more,
    ["waiters", (result) => count(result.waiters), "number"],
  ]);
}

byId("all-jobs").onclick = () => {
  everyJob = !everyJob;
  redraw();
};
byId("order").onchange = byId("span").onchange = byId("find").oninput = window.onresize = () => redraw();
