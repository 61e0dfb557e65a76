// Formatting, and the only ways in which the page makes elements and draws.

export function size(bytes) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB"];
  let unit = 0;
  for (; bytes >= 1024 && unit < units.length - 1; unit++) bytes /= 1024;
  return `${bytes.toFixed(unit === 0 || bytes >= 100 ? 0 : 1)} ${units[unit]}`;
}

export function duration(seconds) {
  if (seconds < 1) return `${Math.round(1000 * Math.max(seconds, 0))} ms`;
  if (seconds < 120) return `${seconds.toFixed(seconds < 10 ? 1 : 0)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

export const count = (n) => n.toLocaleString("en", { maximumFractionDigits: n < 10 ? 1 : 0 });
export const clock = (time) => new Date(time * 1000).toLocaleTimeString("en-GB");
export const moment = (time) => new Date(time * 1000).toLocaleString("sv-SE"); // which writes ISO dates
export const byId = (id) => document.getElementById(id);
export const sum = (items, measure) => items.reduce((total, item) => total + measure(item), 0);

// `append` makes text nodes of strings, so users' text is never read as markup.
export function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

export function palette() {
  const style = getComputedStyle(document.body);
  const colour = (name) => style.getPropertyValue(`--${name}`);
  const [blue, teal, amber, red, violet, grey] = "blue teal amber red violet grey".split(" ").map(colour);
  return {
    ink: colour("ink"), free: colour("free"), faint: grey, overhead: grey,
    results: blue, running: blue, tasks: teal, copies: teal, disk: amber,
    paused: red, memory: red, retiring: violet,
  };
}

// Clears a canvas, and returns a context that draws in CSS pixels.
export function pen(canvas) {
  canvas.width = canvas.clientWidth * devicePixelRatio;
  canvas.height = canvas.clientHeight * devicePixelRatio;
  const context = canvas.getContext("2d");
  context.scale(devicePixelRatio, devicePixelRatio);
  context.font = "11px system-ui, sans-serif";
  return context;
}
