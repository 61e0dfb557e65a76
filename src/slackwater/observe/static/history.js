// The history of jobs. Its search is in the address, so that it can be reloaded and shared.

import { link, pill, tableParts } from "./tables.js";
import { byId, count, duration, element, moment, size } from "./text.js";

const FIELDS = ["user", "name", "date", "since", "until", "state"];
const form = byId("history-search");

const counted = (n, noun) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;
const isolated = (text) => element("bdi", {}, text);

const JOBS = [
  ["name", (job) => [link("job", job.id, isolated(job.name)), element("span", { className: "error" }, job.error)], "name long"],
  ["user", (job) => isolated(job.user)],
  ["state", (job) => pill(job.state)],
  ["started", (job) => moment(job.started), "number"],
  ["time", (job) => duration(job.ended - job.started), "number"],
  ["tasks", (job) => `${count(job.finished)} of ${count(job.tasks)}`, "number"],
  ["slot time", (job) => duration(job.slot_seconds), "number"],
  ["peak", (job) => size(job.peak_bytes), "number"],
  ["moved", (job) => size(job.bytes_copied + job.bytes_exchanged), "number"],
  ["spilled", (job) => size(job.bytes_spilled), "number"],
];
const USERS = [
  ["user", (total) => isolated(total.user), "name"],
  ["jobs", (total) => count(total.jobs), "number"],
  ["failed", (total) => count(total.failed), "number"],
  ["slot time", (total) => duration(total.slot_seconds), "number"],
];

// Shows the search that the address names, and returns it as the scheduler takes it.
export function historyQuery(route) {
  for (const field of FIELDS) form.elements[field].value = route.get(field) ?? "";
  return { ...Object.fromEntries(new FormData(form)), minutes_east: -new Date().getTimezoneOffset() };
}

export function onHistorySearch(go) {
  form.onsubmit = (event) => {
    event.preventDefault();
    const given = [...new FormData(form)].filter(([, value]) => value);
    go(`#${new URLSearchParams([["history", ""], ...given])}`);
  };
}

export function historyParts({ jobs, matched, users, only_user, since, until }) {
  const unlisted = users.reduce((total, user) => total + user.unlisted, 0);
  const period = (since === null ? "" : ` from ${moment(since)}`) + (until === null ? "" : ` to ${moment(until)}`);
  const notes = [
    `${counted(matched, "job")} found${period}.`,
    jobs.length < matched && `These are the last ${count(jobs.length)} to end.`,
    unlisted && `The totals include ${counted(unlisted, "job")} that the history had no room for.`,
    only_user !== null && `This link shows only the jobs of ${only_user}.`,
  ];
  return [
    element("p", { className: "note" }, notes.filter(Boolean).join(" ")),
    element("table", { id: "past-jobs" }, ...tableParts(jobs, JOBS)),
    element("h2", {}, "Slot time by user"),
    element("table", { id: "slot-time" }, ...tableParts(users, USERS)),
  ];
}
