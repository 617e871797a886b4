// Elements that several panels share.

import { createElement, getElement } from "./dom.js";

const MAX_NAMED_NODES = 3;

export const PROGRESS_STATES = ["committed", "verified", "unverified", "running", "failed", "blocked"];

export function createPlaceholder(text) {
  return createElement("p", { class: "empty" }, text);
}

export function createBadge(state) {
  return createElement("span", { class: `badge ${state}` }, state);
}

export function createTruncatedText(text, tag = "div") {
  return createElement(tag, { class: "truncated", title: text }, text);
}

export function joinNames(names) {
  const omittedCount = names.length - MAX_NAMED_NODES;
  return names.slice(0, MAX_NAMED_NODES).join(", ") + (omittedCount > 0 ? ` and ${omittedCount} more` : "");
}

/** Return text, which names at most MAX_NAMED_NODES of nodes, in an element that opens to list all. */
export function createNodeDisclosure(nodes, ...text) {
  if (nodes.length <= MAX_NAMED_NODES) return text;
  const list = createElement("small", { class: "node-list" }, nodes.join(", "));
  return createElement("details", {}, createElement("summary", {}, text), list);
}

/** Create a stacked bar. countsByState maps a state's CSS class to its part of total. */
export function createBar(countsByState, total) {
  let offset = 0;
  const segments = Object.entries(countsByState).map(([state, count]) => {
    const percent = (100 * count) / (total || 1);
    const segment = createElement("rect", { class: state, x: `${offset}%`, width: `${percent}%`, height: "100%" });
    offset += percent;
    return segment;
  });
  return createElement("svg", { class: "bar", "aria-hidden": true }, segments);
}

export function createProgressBar(report) {
  const counts = PROGRESS_STATES.map((state) => [state, report[`${state}_count`]]);
  return createBar(Object.fromEntries(counts), report.task_count);
}

/** The columns from firstNumberIndex on are right-aligned. */
export function createTable(headings, firstNumberIndex, rows) {
  const createRow = (tag, cells) =>
    createElement(
      "tr",
      {},
      cells.map((cell, index) => createElement(tag, index < firstNumberIndex ? {} : { class: "number" }, cell)),
    );
  const body = createElement("tbody", {}, rows.map((cells) => createRow("td", cells)));
  return createElement("table", {}, createElement("thead", {}, createRow("th", headings)), body);
}

export function createChart(description, width, height, ...children) {
  return createElement("svg", { class: "chart", role: "img", "aria-label": description, width, height }, children);
}

export function createLabel(x, y, className, text) {
  return createElement("text", { x, y, class: className }, text);
}

/** Return the URL fragment that shows a job and, optionally, looks up a name in it. */
export function formatLink(jobId, name = "") {
  return `#${new URLSearchParams({ job: jobId, ...(name && { find: name }) })}`;
}

export function createLookupLink(jobId, name) {
  return createElement("a", { href: formatLink(jobId, name) }, name);
}

/** isPressed is null for a button that does not toggle. */
export function createButton(name, value, isPressed, ...children) {
  return createElement("button", { name, value, ...(isPressed !== null && { "aria-pressed": isPressed }) }, children);
}

/** On a click, pass the value of a button within the element with that id to the handler with the button's name. */
export function handleButtons(id, handlers) {
  getElement(id).addEventListener("click", (event) => {
    const button = event.target.closest("button");
    if (button) handlers[button.name](button.value);
  });
}
