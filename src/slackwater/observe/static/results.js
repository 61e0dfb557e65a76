// What `slackwater explain` says of a result.

import { keyLink, link, pill, tableParts } from "./tables.js";
import { clock, count, element, size } from "./text.js";

const MOST_HOLDERS = 40;
const MOST_DECISIONS = 200;

export function explanationParts(explanations, name) {
  if (!explanations.length) return [element("h2", {}, `The scheduler knows no key like ${name}`)];
  return explanations.map(describe);
}

function describe(result) {
  const holders = result.holders.map(({ worker, on_disk }) => worker + (on_disk ? " (on disk)" : ""));
  const more = (shown, all) => (all > shown ? ", …" : "");
  const lines = [
    result.job && [`${size(result.size)}, from job `, link("job", result.job), ` of ${result.user}`],
    result.error && [element("span", { className: "error" }, result.error)],
    result.exchanged
      ? [`A shuffle of ${size(result.exchanged)}, read from the blocks that it takes`]
      : [
          `Held by ${holders.length ? `${count(holders.length)}: ` : "no worker"}`,
          holders.slice(0, MOST_HOLDERS).join(", ") + more(MOST_HOLDERS, holders.length),
        ],
    result.stored_as && [`In the store as ${result.stored_as}`],
    [
      `Awaited by ${result.waiter_count ? `${count(result.waiter_count)}: ` : "no task"}`,
      ...result.waiters.flatMap((waiter, index) => [index ? ", " : "", keyLink(waiter)]),
      more(result.waiters.length, result.waiter_count),
    ],
  ];
  const decisions = tableParts(result.decisions.slice(-MOST_DECISIONS).reverse(), [
    ["time", (decision) => clock(decision.time), "id"],
    ["action", (decision) => decision.action, "id"],
    ["worker", (decision) => decision.worker],
    ["reason", (decision) => decision.reason, "long"],
  ]);
  return element(
    "article",
    {},
    element("h2", {}, result.name, " ", pill(result.state)),
    ...lines.filter(Boolean).map((line) => element("p", {}, ...line)),
    element("h3", {}, "Decisions, latest first"),
    element("table", {}, ...decisions),
  );
}
