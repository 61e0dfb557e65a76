// The memory map: a tile for each worker, filled from the bottom as a share of its cap.

import { update } from "./tables.js";
import { count, palette, pen, size } from "./text.js";

const AREA_HEIGHT = 300;
const LARGEST_TILE = 84;
const SMALLEST_TILE = 8;
const LABEL_HEIGHT = 15;

const natural = new Intl.Collator("en", { numeric: true }).compare;
export const used = (worker) => worker.overhead + worker.task_memory + worker.in_memory;
const load = (worker) => (used(worker) + worker.packed + worker.on_disk) / worker.memory_limit;
const CONCERN = { silent: 5, lost: 4, paused: 3, slow: 2, retiring: 1, running: 0 };
export const byConcern = (a, b) => CONCERN[b.state] - CONCERN[a.state] || load(b) - load(a);
const ORDERS = {
  machine: (a, b) => natural(a.host, b.host) || natural(a.name, b.name),
  fullest: byConcern,
};

export class MemoryMap {
  constructor(canvas, caption) {
    Object.assign(this, { canvas, caption, workers: [], chosen: null });
    canvas.onpointermove = canvas.onpointerdown = ({ offsetX, offsetY }) => {
      const column = Math.floor(offsetX / this.step);
      if (column < this.columns) this.choose(Math.floor(offsetY / this.rowHeight) * this.columns + column);
    };
    canvas.onfocus = () => this.choose(Math.max(this.place, 0));
    canvas.onkeydown = (event) => {
      const { place, columns } = this;
      const places = {
        ArrowLeft: place - 1, ArrowRight: place + 1, ArrowUp: place - columns, ArrowDown: place + columns,
        Home: 0, End: this.workers.length - 1,
      };
      if (!(event.key in places)) return;
      event.preventDefault();
      this.choose(places[event.key]);
    };
  }

  get place() {
    return this.workers.findIndex((worker) => worker.name === this.chosen);
  }

  choose(place) {
    if (!this.workers[place] || place === this.place) return;
    this.chosen = this.workers[place].name;
    this.paint();
  }

  draw(workers, order) {
    this.workers = [...workers].sort(ORDERS[order]);
    const width = this.canvas.clientWidth;
    const fitting = Math.sqrt((width * AREA_HEIGHT) / Math.max(workers.length, 1));
    const ideal = Math.max(SMALLEST_TILE, Math.min(LARGEST_TILE, fitting));
    this.step = Math.floor(width / Math.ceil(width / ideal));
    this.columns = Math.floor(width / this.step);
    this.rowHeight = this.step + (this.step >= 56 ? LABEL_HEIGHT : 0);
    this.canvas.style.height = `${Math.ceil(workers.length / this.columns) * this.rowHeight}px`;
    this.paint();
  }

  paint() {
    const context = pen(this.canvas);
    const colours = palette();
    const side = this.step - Math.ceil(this.step / 14);
    this.workers.forEach((worker, index) => {
      const x = (index % this.columns) * this.step;
      const y = Math.floor(index / this.columns) * this.rowHeight;
      drawTile(context, colours, worker, x, y, side);
      if (worker.name === this.chosen) outline(context, colours.ink, x, y, side, 2);
      if (this.rowHeight > this.step) drawLabel(context, colours, worker.name, x, y + side, side);
    });
    this.describe();
  }

  describe() {
    const worker = this.workers[this.place];
    const memory = () =>
      `${size(used(worker))} of ${size(worker.memory_limit)} (results ${size(worker.in_memory)}, ` +
      `tasks ${size(worker.task_memory)}, overhead ${size(worker.overhead)}), ` +
      `${size(worker.packed)} compressed, ${size(worker.on_disk)} on disk, ${count(worker.tasks)} tasks, `;
    const text = worker
      ? `${worker.name} at ${worker.address}: ${worker.state === "lost" ? "" : memory()}` +
        `${worker.state}${worker.why && `: ${worker.why}`}`
      : "A tile is a worker, and its height is the worker's cap. Point at one, or use the arrow keys.";
    update(this.caption, [new Text(text)]);
  }
}

function outline(context, colour, x, y, side, width) {
  Object.assign(context, { strokeStyle: colour, lineWidth: width });
  context.strokeRect(x + width / 2, y + width / 2, side - width, side - width);
}

function drawTile(context, colours, worker, x, y, side) {
  const fill = (colour, left, width, bottom, bytes) => {
    const height = Math.min(bottom - y, (side * bytes) / worker.memory_limit);
    context.fillStyle = colour;
    context.fillRect(left, bottom - height, width, height);
    return bottom - height;
  };
  if (worker.state === "silent" || worker.state === "lost") {
    fill(colours.ink, x, side, y + side, worker.memory_limit);
    return;
  }
  // A paused worker's whole tile changes colour, to stand out among thousands.
  const alarm = worker.paused ? colours.paused : worker.state === "retiring" && colours.retiring;
  fill(colours.free, x, side, y + side, worker.memory_limit);
  let level = fill(alarm || colours.overhead, x, side, y + side, worker.overhead);
  level = fill(alarm || colours.tasks, x, side, level, worker.task_memory);
  fill(alarm || colours.results, x, side, level, worker.in_memory);
  if (worker.on_disk) {
    const strip = Math.max(Math.min(5, Math.round(side / 3)), Math.round(side / 5));
    const visible = Math.max(worker.on_disk, worker.memory_limit / side);
    fill(colours.disk, x + side - strip, strip, y + side, visible);
  }
  if (alarm) outline(context, alarm, x, y, side, 1);
  else if (worker.slow) outline(context, colours.disk, x, y, side, 2);
}

function drawLabel(context, colours, name, x, y, width) {
  // Names tend to differ at their ends, so that is the part to keep.
  let kept = name.slice(-40);
  const label = () => (kept === name ? name : `…${kept}`);
  while (kept && context.measureText(label()).width > width) kept = kept.slice(1);
  context.fillStyle = colours.faint;
  context.fillText(label(), x, y + 12);
}
