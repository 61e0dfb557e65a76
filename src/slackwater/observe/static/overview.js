// The cluster at a glance.

import { Charts } from "./charts.js";
import { drawEnvironments, drawMachines, drawWorkers } from "./fleet.js";
import { drawJobs, drawScripts } from "./jobs.js";
import { used } from "./map.js";
import { drawTable, fewOrAll, keyLink, update } from "./tables.js";
import { byId, clock, count, element, moment, size, sum } from "./text.js";

const FEW_ROWS = 6;
const MOST_DECISIONS = 8;

const charts = new Charts(byId("charts"));
let redraw = () => {};

export function drawOverview(overview, samples) {
  redraw = () => drawOverview(overview, samples);
  const { status, notes, scripts, machines } = overview;
  const asScripts = new Set(scripts.map((script) => script.job));
  drawFigures(status);
  drawScripts(scripts, overview.script_count, notes);
  drawJobs(status.jobs.filter((job) => !asScripts.has(job.id)), notes);
  drawMachines(machines, status.time);
  drawWorkers(status);
  charts.draw(samples, Number(byId("span").value));
  drawUsers(status.users);
  drawEnvironments(status.environments);
  drawStore(status.store);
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

function drawFigures({ workers, users, totals, started }) {
  byId("period").textContent = `Totals and reads are counted since the scheduler started, at ${moment(started)}.`;
  const busy = sum(users, (user) => user.slots);
  const figures = {
    workers: count(workers.length),
    "slots with tasks": `${count(busy)} of ${count(sum(workers, (worker) => worker.slots))}`,
    memory: `${size(sum(workers, used))} of ${size(sum(workers, (each) => each.memory_limit))}`,
    compressed: size(sum(workers, (worker) => worker.packed)),
    "on disk": size(sum(workers, (worker) => worker.on_disk)),
    "tasks finished": count(totals.tasks_finished),
    recomputed: count(totals.tasks_recomputed),
    "started again": count(totals.tasks_restarted),
    copied: size(totals.bytes_copied),
    shuffled: size(totals.bytes_exchanged),
    spilled: size(totals.bytes_spilled),
  };
  const figure = ([name, value]) => element("div", {}, element("dt", {}, name), element("dd", {}, value));
  update(byId("figures"), Object.entries(figures).map(figure));
}

// They come with those who keep the most first.
function drawUsers(users) {
  const all = users.filter((user) => user.kept || user.running_jobs || user.min_slots || user.max_slots);
  const most = (field) => all.filter((user) => user[field]).sort((a, b) => b[field] - a[field]);
  const few = new Set([all, most("slots"), most("min_slots")].flatMap((some) => some.slice(0, FEW_ROWS)));
  drawTable("users", fewOrAll("users", [...few], all), (user) => user.name, [
    ["user", (user) => user.name, "name"],
    ["holds", (user) => size(user.kept), "number"],
    ["running jobs", (user) => count(user.running_jobs), "number"],
    ["slots now", (user) => count(user.slots), "number"],
    ["least slots", (user) => count(user.min_slots), "number"],
    ["most slots", (user) => (user.max_slots ? count(user.max_slots) : "all"), "number"],
    ["weight", (user) => String(user.weight), "number"],
  ]);
}

function drawStore(store) {
  byId("store").closest("section").hidden = !store;
  drawTable("store", store ? [store] : [], null, [
    ["place", ({ url }) => url, "name"],
    ["results", ({ results }) => count(results), "number"],
    ["size", (each) => size(each.size), "number"],
    ["published, and not yet stored", ({ unstored }) => count(unstored), "number"],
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

for (const button of document.querySelectorAll("button[aria-controls]")) {
  button.onclick = () => {
    button.setAttribute("aria-expanded", button.getAttribute("aria-expanded") !== "true");
    redraw();
  };
}
byId("order").onchange = byId("span").onchange = byId("find").oninput = window.onresize = () => redraw();
