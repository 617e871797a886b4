// The state of one sample or task and what it waits for, and the other jobs that have that sample.

import { createBadge, createLookupLink, createPlaceholder, createTable, formatLink } from "./components.js";
import { createElement, getElement, renderChildren } from "./dom.js";
import { formatCount, formatQuantity, formatTime, removeTerminalCodes } from "./format.js";

const MAX_LISTED_FAILURES = 50;

export function renderLookup(parameters, lookup, samples) {
  getElement("lookup").hidden = !parameters;
  if (!parameters) return;
  const [found, search] = [lookup, samples].map(({ value }) => (value?.query === parameters.text ? value : null));
  const otherJobs = search?.jobs.filter((each) => each.job_id !== parameters.job) ?? [];
  const error = (found ? null : lookup.error) ?? (search ? null : samples.error);
  const isExact = Boolean(found?.group || found?.task);
  renderChildren(
    "lookup",
    createElement("a", { class: "close", href: formatLink(parameters.job) }, "Close"),
    Boolean(found?.group) && createGroup(parameters.job, found.group),
    Boolean(found?.task) && createTask(parameters.job, found.task),
    found && otherJobs.length > 0 && createOtherJobs(search, otherJobs, isExact),
    found && search && !isExact && !otherJobs.length && createMatches(parameters.job, found, search),
    error ? createPlaceholder(error) : !isExact && !(found && search) && createPlaceholder("Searching."),
  );
}

function createOtherJobs({ query, job_count, jobs }, otherJobs, isInThisJob) {
  const createRow = ({ job_id, job_name, submitted_at, state }) => [
    createElement("a", { href: formatLink(job_id, query) }, job_name || job_id),
    createBadge(state),
    `${job_id} · submitted ${formatTime(submitted_at, false)}`,
  ];
  const title = isInThisJob ? `Sample ${query} in other jobs` : `Sample ${query} is not in this job, but in`;
  const olderCount = job_count - jobs.length;
  return createElement(
    "div",
    { id: "other-jobs" },
    createElement("h2", {}, title),
    createElement("div", { class: "scrollable" }, createTable(["Job", "Sample", ""], 3, otherJobs.map(createRow))),
    olderCount > 0 && createElement("small", {}, `and ${formatQuantity(olderCount, "older job")}`),
  );
}

function createMatches(jobId, { query, matching_groups, matching_tasks }, search) {
  const groups = [...new Set([...matching_groups, ...search.matching_groups])];
  const lists = Object.entries({ Samples: groups, "Tasks of this job": matching_tasks });
  return [
    createElement("h2", {}, `No job has a sample named “${query}”, and this job has no such task.`),
    lists.map(([noun, names]) => names.length > 0 && [
      createElement("p", {}, createElement("small", {}, `${noun} whose names contain it:`)),
      createElement("p", { class: "matches" }, names.map((name) => createLookupLink(jobId, name))),
    ]),
  ];
}

function createGroup(jobId, status) {
  const counts = `${formatCount(status.committed_count)} of ${formatQuantity(status.task_count, "task")} committed`;
  return [
    createHeading(`Sample ${status.group}`, status.state, counts),
    createDependencies(jobId, [], status, status.state === "waiting"),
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
    failure
      ? createElement("pre", {}, removeTerminalCodes(failure.message))
      : createDependencies(jobId, status.reasons, status, isWaiting),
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
