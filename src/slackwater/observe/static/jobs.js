// The lists of jobs and of submitted scripts.

import { drawTable, fewOrAll, keyText, link, pill } from "./tables.js";
import { byId, count, duration, element, moment, size } from "./text.js";

const FEW = { running: 8, failed: 3, holding: 3, latest: 3 };

const shortened = (text) => text.replace(/^.*?(: |$)/s, keyText); // an error's own text follows its key
const lines = (texts, className) => texts.map((text) => element("span", { className }, shortened(text)));

// A few of each kind, so that none crowds out another. Those that run keep their places.
function notable(id, kinds, began) {
  const chosen = (most) => {
    const [running, ...others] = Object.entries(kinds).map(([kind, all]) => all.slice(0, most[kind]));
    return [...new Set([running.sort((a, b) => a[began] - b[began]), ...others].flat())];
  };
  return fewOrAll(id, chosen(FEW), chosen({}));
}

export function drawJobs(jobs, notes) {
  const ended = jobs.filter((job) => job.state !== "running");
  ended.sort((a, b) => b.started + b.seconds - a.started - a.seconds);
  const kinds = {
    running: jobs.filter((job) => job.state === "running"),
    failed: ended.filter((job) => job.error),
    holding: ended.filter((job) => job.held).sort((a, b) => b.held - a.held),
    latest: ended,
  };
  const said = ({ id }) => [...lines(notes[id].faults, "error"), ...lines(notes[id].remarks, "remark-line")];
  const bar = (job) => [
    element("progress", { className: job.state, max: 1, value: job.is_guess ? job.finished / job.tasks : job.done, ariaLabel: "Work done" }),
    ...(job.state === "running" ? [element("span", { className: "note" }, notes[job.id].progress)] : []),
    ...lines([notes[job.id].stage].filter(Boolean), "note"),
  ];
  drawTable("jobs", notable("jobs", kinds, "started"), (job) => job.id, [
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

export function drawScripts(scripts, total, notes) {
  const unlisted = total - scripts.length;
  byId("unlisted-scripts").textContent = unlisted ? `${count(unlisted)} more are in the history.` : "";
  byId("scripts").closest("section").hidden = !scripts.length;
  const kinds = {
    running: scripts.filter((script) => !script.ended),
    failed: scripts.filter((script) => script.state === "failed"),
    latest: scripts.filter((script) => script.ended),
  };
  const faults = ({ job, ended, exit_status, reason }) => [
    ...(reason && exit_status === null ? [ended ? reason : `An earlier run ended: ${reason}`] : []),
    ...((!ended && notes[job]?.faults) || []),
  ];
  const waits = ({ waits_for }) => lines(waits_for ? [`It waits for ${waits_for}.`] : [], "remark-line");
  drawTable("scripts", notable("scripts", kinds, "submitted"), (script) => script.job, [
    ["name", (script) => [link("job", script.job, script.name || script.job), ...lines(faults(script), "error"), ...waits(script)], "name"],
    ["state", (script) => pill(script.state)],
    ["user", (script) => script.user],
    ["job", (script) => script.job, "id"],
    ["id", (script) => script.id],
    ["submitted", (script) => moment(script.submitted), "number"],
    ["time", (script) => (script.started ? duration(script.seconds) : []), "number"],
    ["exit status", (script) => script.exit_status?.toString() ?? [], "number"],
  ]);
}
