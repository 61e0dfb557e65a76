// Rates over time, from samples of the scheduler's counters.

import { update } from "./tables.js";
import { clock, count, element, palette, pen, size } from "./text.js";

const MOST_POINTS = 150;
const SHORTEST_SPAN = 30;
const SHORTEST_GAP = 1.9; // workers report twice a second, so shorter steps would flicker
const perSecond = (bytes) => `${size(bytes)}/s`;

// Each series is [field of a sample, label, colour]. The axis reaches at least `least`.
// Late reports can pile up in one step, so a rate is held to the samples' field `most`.
const CHARTS = [
  {
    title: "Slots", format: count, least: 1, most: "slots",
    series: [
      ["running", "running", "running"], ["for_memory", "for memory", "memory"],
      ["for_disk", "for disk", "disk"], ["for_copies", "for copies", "copies"],
    ],
  },
  { title: "Finishing", format: count, least: 1, series: [["finished", "tasks/s", "results"]] },
  {
    title: "Moving", format: perSecond, least: 2 ** 20,
    series: [["copied", "copied", "copies"], ["exchanged", "shuffled", "results"]],
  },
  {
    title: "Spilling", format: perSecond, least: 2 ** 20,
    series: [["spilled", "spilled", "disk"], ["read_back", "read back", "retiring"]],
  },
];

export class Charts {
  constructor(container) {
    this.panels = CHARTS.map((chart) => {
      const canvas = element("canvas", { role: "img", ariaLabel: `${chart.title} over time` });
      const legend = element("ul", { className: "legend" });
      container.append(element("figure", {}, element("figcaption", {}, chart.title), legend, canvas));
      return { ...chart, canvas, legend };
    });
  }

  draw(history, longest) {
    const end = history.at(-1)?.time ?? 0;
    const span = Math.max(SHORTEST_SPAN, Math.min(longest, end - (history[0]?.time ?? 0)));
    const samples = thinned(history, end - span, Math.max(span / MOST_POINTS, SHORTEST_GAP));
    for (const panel of this.panels) drawPanel(panel, samples, end, span);
  }
}

// The counters are cumulative, so skipping samples averages them and loses nothing.
function thinned(history, start, gap) {
  const kept = [];
  for (const sample of [...history].reverse()) {
    if (!kept.length || kept.at(-1).time - sample.time >= gap) kept.push(sample);
    if (sample.time <= start) break;
  }
  return kept.reverse();
}

function rates(samples, field, most) {
  return samples.slice(1).map((sample, index) => {
    const before = samples[index];
    const rate = Math.max(0, sample[field] - before[field]) / (sample.time - before.time);
    const limit = most ? Math.max(before[most], sample[most]) : Infinity;
    return { from: before.time, to: sample.time, rate: Math.min(rate, limit) };
  });
}

function drawPanel({ canvas, legend, series, format, least, most }, samples, end, span) {
  const lines = series.map(([field, label, colour]) => ({ label, colour, steps: rates(samples, field, most) }));
  update(
    legend,
    lines.map(({ label, colour, steps }) =>
      element("li", { className: colour }, `${label}: ${format(steps.at(-1)?.rate ?? 0)}`),
    ),
  );
  const context = pen(canvas);
  const colours = palette();
  const [width, top, bottom] = [canvas.clientWidth, 18, canvas.clientHeight - 16];
  const highest = Math.max(least, ...lines.flatMap(({ steps }) => steps.map(({ rate }) => rate)));
  const x = (time) => width * (1 - (end - time) / span);
  const y = (rate) => bottom - ((bottom - top) * rate) / highest;

  context.fillStyle = colours.free;
  for (const level of [0, highest / 2, highest]) context.fillRect(0, y(level), width, 1);
  context.fillStyle = colours.faint;
  context.fillText(format(highest), 0, top - 4);
  context.fillText(clock(end - span), 0, bottom + 13);
  context.textAlign = "right";
  context.fillText(clock(end), width, bottom + 13);

  for (const { colour, steps } of lines.filter(({ steps }) => steps.length).reverse()) {
    context.beginPath();
    for (const { from, to, rate } of steps) {
      context.lineTo(x(from), y(rate));
      context.lineTo(x(to), y(rate));
    }
    context.strokeStyle = context.fillStyle = colours[colour];
    context.lineWidth = 1.5;
    context.stroke();
    context.lineTo(width, bottom);
    context.lineTo(x(steps[0].from), bottom);
    context.globalAlpha = 0.15;
    context.fill();
    context.globalAlpha = 1;
  }
}
