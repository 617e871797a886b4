// One square for each worker, and a table of those in the most severe states.

import { createBadge, createButton, createTable, createTruncatedText, handleButtons } from "./components.js";
import { createElement, getElement, renderChildren } from "./dom.js";
import { formatCount, formatQuantity } from "./format.js";

const FAULTY_STATES = ["lost", "quarantined", "unresponsive", "no-sandbox", "probation", "slow"];
const STATES_BY_SEVERITY = [...FAULTY_STATES, "draining", "healthy"];
const HEADINGS = ["Worker", "State", "Slots", "Assigned", "Executions", "Blamed"];
const FIRST_ROW_COUNT = 5;
const MAX_LARGE_SQUARES = 100;

let isTableExpanded = false;

export function initializeWorkers(onChange) {
  getElement("worker-filter").addEventListener("input", onChange);
  handleButtons("worker-table-toggle", {
    toggle: () => {
      isTableExpanded = !isTableExpanded;
      onChange();
    },
  });
}

export function renderWorkers({ workers: connected, notices }) {
  const markSlowness = (each) => (each.slowness && each.state === "healthy" ? { ...each, state: "slow" } : each);
  const workers = [...connected.map(markSlowness), ...listLostWorkers(connected, notices)];
  const query = getElement("worker-filter").value.trim().toLowerCase();
  const matches = workers.filter(({ name, host, state }) => `${name} ${host} ${state}`.toLowerCase().includes(query));
  const totals = [
    formatQuantity(connected.length, "worker"),
    formatQuantity(new Set(connected.map((worker) => worker.host)).size, "failure domain"),
    formatQuantity(connected.reduce((sum, worker) => sum + worker.slots, 0), "slot"),
  ];
  renderChildren("workers-note", totals.join(" · "));
  renderChildren("worker-states", STATES_BY_SEVERITY.map((state) => createLegendEntry(workers, state)));
  getElement("worker-grid").classList.toggle("dense", workers.length > MAX_LARGE_SQUARES);
  renderChildren("worker-grid", matches.map(createSquare));
  const rows = matches.sort(compareSeverity).slice(0, isTableExpanded ? Infinity : FIRST_ROW_COUNT);
  renderChildren("worker-table", rows.length > 0 && createTable(HEADINGS, 2, rows.map(createCells)));
  const label = isTableExpanded ? "Show fewer" : `Show ${formatCount(matches.length - rows.length)} more`;
  renderChildren("worker-table-toggle", matches.length > FIRST_ROW_COUNT && createButton("toggle", "", null, label));
}

function listLostWorkers(connected, notices) {
  const connectedNames = new Set(connected.map((worker) => worker.name));
  const names = notices.find((notice) => notice.kind === "worker")?.nodes ?? [];
  return names.filter((name) => !connectedNames.has(name)).map((name) => ({ name, host: "", state: "lost" }));
}

function compareSeverity(first, second) {
  const difference = STATES_BY_SEVERITY.indexOf(first.state) - STATES_BY_SEVERITY.indexOf(second.state);
  return difference || second.blame_count - first.blame_count;
}

function createLegendEntry(workers, state) {
  const count = workers.filter((worker) => worker.state === state).length;
  return count > 0 && createElement("span", { class: `dot ${state}` }, `${formatCount(count)} ${state}`);
}

function createSquare(worker) {
  if (worker.state === "lost") return createElement("i", { class: "lost", title: `${worker.name}: lost` });
  const activity = worker.assigned_count ? "busy" : "idle";
  const slotText = formatQuantity(worker.slots, "slot");
  const title = `${worker.name} in ${worker.host}: ${worker.state}, ${activity}, ${slotText}`;
  return createElement("i", { class: `${worker.state} ${activity}`, title });
}

function createCells(worker) {
  const counts = [worker.slots, worker.assigned_count, worker.execution_count, worker.blame_count];
  const cells = counts.map((count) => (worker.state === "lost" ? "–" : formatCount(count)));
  return [createTruncatedText(worker.name), createBadge(worker.state), ...cells];
}
