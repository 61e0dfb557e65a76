// Machines, their workers, and their environments.

import { MemoryMap, byConcern, used } from "./map.js";
import { drawTable, fewOrAll, pill } from "./tables.js";
import { byId, count, duration, size } from "./text.js";

const FEW_MACHINES = 8;
const FEW_WORKERS = 6;
const MOST_FOUND = 50;
const RATE_SECONDS = 2;
const SEARCHED = ["name", "address", "host", "state", "environment"];

const map = new MemoryMap(byId("map"), byId("pointed"));
let counts = []; // of each machine's spilled bytes, oldest first

// Gives a machine's bytes a second, or nothing until there are two counts to go by.
function spillRates(machines, time) {
  const kind = ({ host, workers }) => `${workers} ${host}`; // a worker that joins brings its total
  const earlier = counts.filter((each) => each.time < time);
  const recent = earlier.filter((each) => each === earlier.at(-1) || each.time > time - RATE_SECONDS);
  counts = [...recent, { time, spilled: new Map(machines.map((each) => [kind(each), each.spilled])) }];
  return (machine) => {
    const first = recent.find((each) => each.spilled.has(kind(machine)));
    return first ? `${size(Math.max(machine.spilled - first.spilled.get(kind(machine)), 0) / (time - first.time))}/s` : [];
  };
}

export function drawMachines(machines, time) {
  const troubles = (machine) =>
    Object.entries(machine.troubles).flatMap(([state, n]) => [" ", pill(state, `${count(n)} ${state}`)]);
  drawTable("machines", fewOrAll("machines", machines.slice(0, FEW_MACHINES), machines), (each) => each.host, [
    ["in trouble, then holding the most", (machine) => [machine.host, ...troubles(machine)], "name"],
    ["workers", (machine) => count(machine.workers), "number"],
    ["memory", (machine) => `${size(machine.used)} of ${size(machine.memory_limit)}`, "number"],
    ["compressed", (machine) => size(machine.packed), "number"],
    ["on disk", (machine) => size(machine.on_disk), "number"],
    ["spilling now", spillRates(machines, time), "number"],
    ["spilled", (machine) => size(machine.spilled), "number"],
    ["read back", (machine) => size(machine.read_back), "number"],
  ]);
}

export function drawWorkers({ workers, lost, time }) {
  const nothing = { memory_limit: 1, overhead: 0, task_memory: 0, in_memory: 0, packed: 0, on_disk: 0 };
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
  ].filter((each) => SEARCHED.some((field) => each[field]?.toLowerCase().includes(wanted)));
  map.draw(found, byId("order").value);
  const live = (show) => (worker) => (worker.state === "lost" ? [] : show(worker));
  drawTable("workers", found.sort(byConcern).slice(0, wanted ? MOST_FOUND : FEW_WORKERS), (worker) => worker.name, [
    [wanted ? "found" : "most in trouble, then fullest", (worker) => worker.name, "name"],
    ["state", (worker) => [pill(worker.state), " ", worker.why]],
    ["machine", (worker) => worker.host],
    ["tasks", live((worker) => count(worker.tasks)), "number"],
    ["memory", live((worker) => `${size(used(worker))} of ${size(worker.memory_limit)}`), "number"],
    ["results", live((worker) => size(worker.in_memory)), "number"],
    ["in tasks", live((worker) => size(worker.task_memory)), "number"],
    ["compressed", live((worker) => size(worker.packed)), "number"],
    ["on disk", live((worker) => size(worker.on_disk)), "number"],
  ]);
}

export function drawEnvironments(environments) {
  drawTable("environments", environments, (each) => each.id, [
    ["environment", (each) => each.id, "name"],
    ["workers", (each) => count(each.workers), "number"],
    ["workers wanted", (each) => count(each.wanted_workers), "number"],
    ["slots", (each) => count(each.slots), "number"],
    ["running jobs", (each) => count(each.running_jobs), "number"],
  ]);
}
