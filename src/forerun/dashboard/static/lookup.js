// The state of one sample or task, and what it waits for.

import { createBadge, createLookupLink, createPlaceholder, createTable, formatLink } from "./components.js";
import { createElement, getElement, renderChildren } from "./dom.js";
import { formatCount, formatQuantity } from "./format.js";

const MAX_LISTED_FAILURES = 50;

export function renderLookup(parameters, { value, error }) {
  getElement("lookup").hidden = !parameters;
  if (!parameters) return;
  const isCurrent = value?.query === parameters.text;
  renderChildren(
    "lookup",
    createElement("a", { class: "close", href: formatLink(parameters.job) }, "Close"),
    isCurrent ? createAnswer(parameters.job, value) : createPlaceholder(error ?? "Searching."),
  );
}

function createAnswer(jobId, { query, group, task, matching_groups, matching_tasks }) {
  if (group || task) return [group && createGroup(jobId, group), task && createTask(jobId, task)];
  const lists = Object.entries({ Samples: matching_groups, Tasks: matching_tasks }).filter(([, names]) => names.length);
  if (!lists.length) return createPlaceholder(`No sample or task of this job has “${query}” in its name.`);
  return lists.map(([noun, names]) => [
    createElement("h2", {}, `${noun} that match “${query}” include`),
    createElement("p", { class: "matches" }, names.map((name) => createLookupLink(jobId, name))),
  ]);
}

function createGroup(jobId, status) {
  const counts = `${formatCount(status.committed_count)} of ${formatQuantity(status.task_count, "task")} committed`;
  return [
    createHeading(`Sample ${status.group}`, status.state, counts),
    createDependencies(jobId, status.wait_reasons, status, status.state === "waiting"),
  ];
}

function createTask(jobId, status) {
  const { task, group } = status;
  const note = [
    task.worker && `attempt ${task.attempt} on ${task.worker}${group === null ? "" : " · "}`,
    group !== null && ["sample ", createLookupLink(jobId, group)],
  ];
  const failure = status.failures.find(({ id }) => id === task.id);
  const isWaiting = !["blocked", "uncommitted"].includes(task.state);
  return [
    createHeading(`Task ${task.id}`, task.state, note),
    failure ? createElement("pre", {}, failure.message) : createDependencies(jobId, status.reasons, status, isWaiting),
  ];
}

function createHeading(title, state, note) {
  const children = [createElement("h2", {}, title), createBadge(state), createElement("small", {}, note)];
  return createElement("div", { class: "heading" }, children);
}

function createDependencies(jobId, reasons, { waiting_for, waiting_for_count, failures }, isWaiting) {
  const createRow = ({ id, state = "failed", worker, cause }) => [
    createLookupLink(jobId, id),
    createBadge(state),
    cause ?? (worker ? `on ${worker}` : ""),
  ];
  const rows = [...failures.slice(0, MAX_LISTED_FAILURES), ...(isWaiting ? waiting_for : [])].map(createRow);
  const sentences = [
    failures.length && `It depends on ${formatQuantity(failures.length, "failed task")}.`,
    isWaiting && waiting_for_count && `Its release waits first for ${formatQuantity(waiting_for_count, "task")}.`,
  ];
  return [
    createElement("p", {}, [...reasons, ...sentences].filter(Boolean).join(" ")),
    rows.length > 0 && createElement("div", { class: "scrollable" }, createTable(["Task", "State", ""], 3, rows)),
  ];
}
