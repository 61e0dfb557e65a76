// Polls the scheduler, and shows the view that the address names: the cluster, a job or a result.

import { drawOverview } from "./overview.js";
import { explanationParts } from "./results.js";
import { update } from "./tables.js";
import { byId, clock, duration, element } from "./text.js";

const POLL_MS = 1000;
const PATIENCE_MS = 15000;
const KEPT_SECONDS = 12 * 3600;
const NO_KEY = "This link's key is missing or wrong. Open the link that `slackwater status` shows.";

const main = document.querySelector("main");
const route = () => new URLSearchParams(location.hash.slice(1));
let samples = [];

class Refusal extends Error {}

// Moves the key out of the address bar, where a screenshot or a shared screen would show it.
function key() {
  const given = route();
  if (given.has("key")) {
    sessionStorage.setItem("key", given.get("key").trim());
    given.delete("key");
    history.replaceState(null, "", given.size ? `#${given}` : location.pathname);
  }
  return encodeURIComponent(sessionStorage.getItem("key") ?? "");
}

async function ask(path, query) {
  const response = await fetch(`api/${path}?${new URLSearchParams(query)}`, {
    headers: { Authorization: `Bearer ${key()}` },
    signal: AbortSignal.timeout(PATIENCE_MS),
  });
  if (!response.ok) throw new Refusal(response.status === 401 ? NO_KEY : await response.text());
  return response;
}

// Fills in a part of the page, unless the viewer has gone elsewhere meanwhile.
async function fill(id, making) {
  const hash = location.hash;
  const nodes = await making.catch((error) => [element("p", { className: "error" }, reason(error))]);
  if (hash === location.hash) update(byId(id), nodes);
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
  const { status, problems, remarks, history } = await (await ask("overview", { since })).json();
  const fresh = history.filter((sample) => sample.time > (samples.at(-1)?.time ?? 0));
  samples = samples.concat(fresh).filter((sample) => sample.time > status.time - KEPT_SECONDS);
  say(`${clock(status.time)} · up ${duration(status.time - status.started)}`, false);
  const items = (lines, className) => lines.map((line) => element("li", { className }, line));
  update(byId("findings"), [...items(problems, "problem"), ...items(remarks, "remark")]);
  main.hidden = false;
  if (route().has("job")) await fill("report", markup("job", route().get("job")));
  else if (!route().has("result")) drawOverview(status, samples);
}

function reason(error) {
  return error instanceof Refusal ? error.message : "The scheduler is not answering. Trying again…";
}

function say(textContent, failed) {
  Object.assign(byId("connection"), { textContent, className: failed ? "failed" : "note" });
  main.className = failed ? "stale" : "";
}

const tryRefresh = () => refresh().catch((error) => say(reason(error), true));

async function poll() {
  if (!document.hidden) await tryRefresh();
  setTimeout(poll, POLL_MS);
}

// A result is looked up once and not polled, since that searches every task.
function showView() {
  key();
  const [job, result] = [route().get("job"), route().get("result")];
  byId("job").hidden = job === null;
  byId("results").hidden = result === null || job !== null;
  byId("overview").hidden = job !== null || result !== null;
  for (const id of ["report", "profile"]) byId(id).replaceChildren();
  byId("explanations").replaceChildren("Searching…");
  if (result !== null) fill("explanations", explained(result));
}

byId("search").onsubmit = (event) => {
  event.preventDefault();
  const hash = `#${new URLSearchParams({ result: event.target.key.value })}`;
  if (hash === location.hash) showView();
  else location.hash = hash;
};
byId("sample").onclick = () => fill("profile", markup("profile", route().get("job")));
window.onhashchange = () => {
  showView();
  tryRefresh();
};
showView();
poll();
