// Builds tables, and brings what is on the page up to date without replacing it.

import { byId, element } from "./text.js";

// Changes only what differs, so that a selection and the keyboard's focus outlast the update.
export function update(parent, fresh) {
  const keys = new Set(fresh.map((node) => node.dataset?.key));
  for (const node of [...parent.childNodes]) {
    if (node.dataset?.key !== undefined && !keys.has(node.dataset.key)) node.remove();
  }
  fresh.forEach((node, index) => {
    const present = parent.childNodes[index];
    const key = node.dataset?.key;
    const old = key === undefined ? present : [...parent.children].slice(index).find((each) => each.dataset.key === key);
    if (old?.nodeName !== node.nodeName || old.dataset?.key !== key) {
      parent.insertBefore(node, present ?? null);
      return;
    }
    if (old !== present) bringForward(old, present);
    updateNode(old, node);
  });
  while (parent.childNodes.length > fresh.length) parent.lastChild.remove();
}

// Moving a node drops its selection and focus, so one that has either stays and the others move.
function bringForward(node, place) {
  if (!getSelection().containsNode(node, true) && !node.contains(document.activeElement)) {
    place.before(node);
    return;
  }
  const passed = [];
  for (let each = place; each !== node; each = each.nextSibling) passed.push(each);
  node.after(...passed);
}

function updateNode(old, fresh) {
  if (old.nodeType !== Node.ELEMENT_NODE) {
    if (old.nodeValue !== fresh.nodeValue) old.nodeValue = fresh.nodeValue;
    return;
  }
  for (const name of old.getAttributeNames()) if (!fresh.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of fresh.attributes) {
    if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  }
  update(old, [...fresh.childNodes]);
}

// Each column is [heading, what a row shows there, class]. `keyOf` tells rows apart as they move.
export function tableParts(rows, columns, keyOf) {
  if (!rows.length) return [element("caption", { className: "note" }, "None")];
  const heading = ([title, , className = ""]) => element("th", { className }, title);
  const cell = (row, [title, show, className = ""]) => {
    const made = element("td", { className }, ...[show(row)].flat());
    if (title === "worker" || className === "number" || className === "id") made.dataset.label = title;
    return made;
  };
  const line = (row) => {
    const made = element("tr", {}, ...columns.map((column) => cell(row, column)));
    if (keyOf) made.dataset.key = keyOf(row);
    return made;
  };
  return [
    element("thead", {}, element("tr", {}, ...columns.map(heading))),
    element("tbody", {}, ...rows.map(line)),
  ];
}

export function drawTable(id, rows, keyOf, columns) {
  update(byId(id), tableParts(rows, columns, keyOf));
}

// The rows that a table's button asks for. The button offers the others.
export function fewOrAll(id, few, all) {
  const button = document.querySelector(`button[aria-controls=${id}]`);
  const wantsAll = button.getAttribute("aria-expanded") === "true";
  button.hidden = few.length === all.length;
  button.textContent = wantsAll ? "Show fewer" : `Show ${all.length - few.length} more`;
  return wantsAll ? all : few;
}

export function link(view, name, text = name) {
  return element("a", { href: `#${new URLSearchParams({ [view]: name })}` }, text);
}

// A key's token is cut short, and its index never is.
export const keyText = (key) => key.replace(/([0-9a-f]{6})[0-9a-f]{22,}/g, "$1…");
export const keyLink = (key) => Object.assign(link("result", key, keyText(key)), { title: key });
export const pill = (state, text = state) => element("span", { className: `state ${state}` }, text);
