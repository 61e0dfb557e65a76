// The memory map: a tile for each worker, filled from the bottom as a share of its cap.

import { count, palette, pen, size } from "./text.js";

const AREA_HEIGHT = 300;
const LARGEST_TILE = 84;
const SMALLEST_TILE = 8;
const LABEL_HEIGHT = 15;

const natural = new Intl.Collator("en", { numeric: true }).compare;
export const used = (worker) => worker.overhead + worker.task_memory + worker.in_memory;
const load = (worker) => (used(worker) + worker.on_disk) / worker.memory_limit;
const ORDERS = {
  machine: (a, b) => natural(a.host, b.host) || natural(a.name, b.name),
  fullest: (a, b) => Boolean(b.paused) - Boolean(a.paused) || load(b) - load(a),
};

export class MemoryMap {
  constructor(canvas, caption) {
    Object.assign(this, { canvas, caption, workers: [], pointer: null });
    canvas.onpointermove = canvas.onpointerdown = (event) => {
      this.pointer = [event.offsetX, event.offsetY];
      this.describe();
    };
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

    const context = pen(this.canvas);
    const colours = palette();
    const side = this.step - Math.ceil(this.step / 14);
    this.workers.forEach((worker, index) => {
      const x = (index % this.columns) * this.step;
      const y = Math.floor(index / this.columns) * this.rowHeight;
      drawTile(context, colours, worker, x, y, side);
      if (this.rowHeight > this.step) drawLabel(context, colours, worker.name, x, y + side, side);
    });
    this.describe();
  }

  describe() {
    const [column, row] = (this.pointer ?? [Infinity, 0]).map((offset, axis) =>
      Math.floor(offset / (axis ? this.rowHeight : this.step)),
    );
    const worker = column < this.columns && this.workers[row * this.columns + column];
    this.caption.textContent = worker
      ? `${worker.name} at ${worker.address}: ${size(used(worker))} of ` +
        `${size(worker.memory_limit)} (results ${size(worker.in_memory)}, ` +
        `tasks ${size(worker.task_memory)}, overhead ${size(worker.overhead)}), ` +
        `${size(worker.on_disk)} on disk, ${count(worker.tasks)} tasks, ${worker.state}` +
        (worker.paused && `: ${worker.paused}`)
      : "A tile is a worker, and its height is the worker's cap. Point at one for details.";
  }
}

function drawTile(context, colours, worker, x, y, side) {
  const fill = (colour, left, width, bottom, bytes) => {
    const height = Math.min(bottom - y, (side * bytes) / worker.memory_limit);
    context.fillStyle = colour;
    context.fillRect(left, bottom - height, width, height);
    return bottom - height;
  };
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
  if (alarm) {
    context.strokeStyle = alarm;
    context.strokeRect(x + 0.5, y + 0.5, side - 1, side - 1);
  }
}

function drawLabel(context, colours, name, x, y, width) {
  // Names tend to differ at their ends, so that is the part to keep.
  let kept = name.slice(-40);
  const label = () => (kept === name ? name : `…${kept}`);
  while (kept && context.measureText(label()).width > width) kept = kept.slice(1);
  context.fillStyle = colours.faint;
  context.fillText(label(), x, y + 12);
}
