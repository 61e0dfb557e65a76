// Polls the scheduler, and shows the view that the address names: the cluster, a job or a result.

import { historyParts, historyQuery, onHistorySearch } from "./history.js";
import { drawOverview } from "./overview.js";
import { explanationParts } from "./results.js";
import { update } from "./tables.js";
import { byId, clock, duration, element } from "./text.js";

const POLL_MS = 1000;
const PATIENCE_MS = 15000;
const KEPT_SECONDS = 12 * 3600;
const NOT_ANSWERING = "The scheduler is not answering. Trying again…";
const NO_KEY = "This link's key is missing or wrong. Open the link that `slackwater status` shows.";

const main = document.querySelector("main");
const route = () => new URLSearchParams(location.hash.slice(1));
const pause = () => new Promise((resolve) => setTimeout(resolve, POLL_MS));
let samples = [];
let views = 0; // shown so far
let standbys = []; // the addresses of their dashboards

class Refusal extends Error {}

// Moves the key out of the address bar, where a screenshot or a shared screen would show it.
// A tab that was given none uses the latest that this scheduler has accepted.
function key() {
  const given = route();
  if (given.has("key")) {
    sessionStorage.setItem("key", given.get("key").trim());
    given.delete("key");
    history.replaceState(null, "", given.size ? `#${given}` : location.pathname);
  }
  return encodeURIComponent(sessionStorage.getItem("key") ?? localStorage.getItem("key") ?? "");
}

async function ask(path, query) {
  const response = await fetch(`api/${path}?${new URLSearchParams(query)}`, {
    headers: { Authorization: `Bearer ${key()}` },
    signal: AbortSignal.timeout(PATIENCE_MS),
  });
  if (response.status >= 500) throw new Error(response.statusText);
  if (!response.ok) throw new Refusal(response.status === 401 ? NO_KEY : await response.text());
  localStorage.setItem("key", decodeURIComponent(key()));
  return response;
}

// Fills in a part of the page, unless the viewer has gone elsewhere meanwhile. False if it is
// worth another try.
async function fill(id, make) {
  const view = views;
  let settled = true;
  const nodes = await make().catch((error) => {
    settled = error instanceof Refusal;
    return [element("p", { className: "error" }, reason(error))];
  });
  if (view === views) update(byId(id), nodes);
  return settled;
}

async function insist(id, make) {
  const view = views;
  while (view === views && !(await fill(id, make))) await pause();
}

// The scheduler makes this markup, and escapes users' text in it.
async function markup(path, job) {
  const text = await (await ask(path, { job })).text();
  return [...new DOMParser().parseFromString(text, "text/html").body.childNodes];
}

async function explained(name) {
  return explanationParts(await (await ask("explain", { name })).json(), name);
}

async function refresh() {
  const since = samples.at(-1)?.time ?? 0;
  const overview = await (await ask("overview", { since })).json();
  const { status, problems, remarks, history } = overview;
  const fresh = history.filter((sample) => sample.time > (samples.at(-1)?.time ?? 0));
  samples = samples.concat(fresh).filter((sample) => sample.time > status.time - KEPT_SECONDS);
  say(`${clock(status.time)} · up ${duration(status.time - status.started)}`, false);
  const items = (lines, className) => lines.map((line) => element("li", { className }, line));
  update(byId("findings"), [...items(problems, "problem"), ...items(remarks, "remark")]);
  main.hidden = false;
  standbys = status.standbys?.dashboards ?? [];
  if (route().has("job")) await fill("report", () => markup("job", route().get("job")));
  else if (!byId("overview").hidden) drawOverview(overview, samples);
}

function reason(error) {
  return error instanceof Refusal ? error.message : NOT_ANSWERING;
}

function say(text, failed, ...more) {
  update(byId("connection"), [new Text(text), ...more]);
  byId("connection").className = failed ? "failed" : "note";
  main.className = failed ? "stale" : "";
}

// Only the leader serves a dashboard, so a standby that answers has taken over. The browser lets
// the page ask only if it trusts that one's certificate, so there are links as well.
function lookForLeader() {
  const origin = (address) => `${location.protocol}//${address}/`;
  const go = (address) => location.replace(`${origin(address)}#key=${key()}&${route()}`);
  for (const address of standbys) {
    const asking = fetch(`${origin(address)}health`, { mode: "no-cors", signal: AbortSignal.timeout(5 * POLL_MS) });
    asking.then(() => go(address)).catch(() => {});
  }
  const button = (address) => element("button", { onclick: () => go(address) }, address);
  const offer = standbys.length ? " A standby may take over, at " : "";
  say(NOT_ANSWERING + offer, true, ...standbys.map(button));
}

function refuse(text) {
  say(text, true);
  main.hidden = true;
}

async function tryRefresh() {
  // A frozen scheduler keeps its connections open, so they take long to time out.
  const overdue = setInterval(lookForLeader, 3 * POLL_MS);
  await refresh().catch((error) => (error instanceof Refusal ? refuse(error.message) : lookForLeader()));
  clearInterval(overdue);
}

async function poll() {
  if (!document.hidden) await tryRefresh();
  setTimeout(poll, POLL_MS);
}

// A result is looked up once and not polled, since that searches every task.
function showView() {
  key();
  views++;
  const [job, result] = [route().get("job"), route().get("result")];
  byId("job").hidden = job === null;
  byId("results").hidden = result === null || job !== null;
  const past = job === null && result === null && route().has("history");
  byId("history").hidden = !past;
  byId("overview").hidden = job !== null || result !== null || past;
  byId("found").replaceChildren("Searching…");
  if (past) {
    const query = historyQuery(route());
    insist("found", async () => historyParts(await (await ask("history", query)).json()));
  }
  for (const id of ["report", "profile"]) byId(id).replaceChildren();
  byId("explanations").replaceChildren("Searching…");
  if (result !== null) insist("explanations", () => explained(result));
}

function visit(hash) {
  if (hash === location.hash) showView();
  else location.hash = hash;
}

byId("search").onsubmit = (event) => {
  event.preventDefault();
  visit(`#${new URLSearchParams({ result: event.target.key.value })}`);
};
onHistorySearch(visit);
byId("sample").onclick = () => insist("profile", () => markup("profile", route().get("job")));
window.onhashchange = () => {
  showView();
  tryRefresh();
};
showView();
poll();
