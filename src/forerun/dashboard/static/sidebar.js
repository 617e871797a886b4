// The lists of jobs, stores and schedulers.

import { createButton, createProgressBar, createTruncatedText, formatLink, handleButtons } from "./components.js";
import { createElement, getElement, renderChildren } from "./dom.js";
import { formatCount, formatQuantity, formatTime } from "./format.js";

const PAGE_SIZE = 20;

const jobQuery = { limit: PAGE_SIZE, version: "" }; // version changes when a recent job ends, resumes or is deleted.

export function initializeJobList(onChange) {
  const setLimit = (limit) => {
    jobQuery.limit = limit;
    onChange();
  };
  getElement("job-filter").addEventListener("input", () => setLimit(PAGE_SIZE));
  handleButtons("jobs", { more: () => setLimit(3 * jobQuery.limit) });
}

export function getJobListParameters(recentJobs) {
  const endedJobs = recentJobs?.filter((report) => report.state !== "running");
  jobQuery.version = endedJobs?.reduce((sum, job) => sum + job.submitted_at + job.makespan_s, 0) ?? jobQuery.version;
  const text = getElement("job-filter").value.trim();
  return { ...jobQuery, text, ...parsePeriod(text) };
}

/** Return the Unix times that bound a local YYYY-MM-DD or YYYY-MM, or null for any other text. */
function parsePeriod(text) {
  const [, year, month, day] = /^(\d{4})-(\d\d)(?:-(\d\d)?)?$/.exec(text) ?? [];
  if (!year) return null;
  const end = day ? new Date(year, month - 1, Number(day) + 1) : new Date(year, month);
  return { start: new Date(year, month - 1, day ?? 1) / 1000, end: end / 1000 };
}

/** Return the running jobs and then the others, each newest first. */
export function sortJobs(reports) {
  const isRunning = (report) => report.state === "running";
  return reports.toSorted(
    (first, second) => isRunning(second) - isRunning(first) || second.submitted_at - first.submitted_at,
  );
}

/** recentJobs is null without a majority of stores, and the list then stays as it is. */
export function renderJobList(recentJobs, endedJobs, selectedId) {
  if (!recentJobs) return;
  const { reports = [], match_count = 0 } = endedJobs ?? {};
  const runningJobs = sortJobs(recentJobs.filter((report) => report.state === "running"));
  // The two replies can differ in age, so a job can be in both.
  const jobsById = new Map([...runningJobs, ...reports].map((report) => [report.job_id, report]));
  const hiddenCount = match_count - reports.length;
  renderChildren(
    "jobs",
    [...jobsById.values()].map((report) => createJobLink(report, report.job_id === selectedId)),
    hiddenCount > 0 && createButton("more", "", null, `Show more of ${formatCount(hiddenCount)} older jobs`),
  );
}

function createJobLink(report, isSelected) {
  const name = createTruncatedText(report.name || report.job_id, "b");
  const progress = `${report.committed_percent}%${report.is_open ? ", open" : ""}`;
  const stateText = report.state === "running" ? progress : report.state;
  const time = createElement("small", {}, formatTime(report.submitted_at, false));
  return createElement(
    "a",
    { href: formatLink(report.job_id), "aria-current": isSelected },
    createElement("div", { class: "row" }, name, createElement("small", { class: `dot ${report.state}` }, stateText)),
    createElement("div", { class: "row" }, createTruncatedText(report.job_id, "small"), time),
    createProgressBar(report),
  );
}

export function renderNodes({ stores, schedulers }) {
  renderChildren("stores", stores.map((store) => createNodeItem(store, store.is_leader ? "ready, leader" : "ready")));
  renderChildren(
    "schedulers",
    schedulers.map((scheduler) => createNodeItem(scheduler, formatQuantity(scheduler.partition_count, "partition"))),
  );
}

function createNodeItem(node, readyText) {
  const stateClass = ["ready", "unreachable"].includes(node.state) ? node.state : "degraded";
  const name = createElement("span", { class: `dot ${stateClass}` }, node.name);
  const state = createElement("small", {}, node.state === "ready" ? readyText : node.state);
  const detail = node.detail ? createElement("small", {}, node.detail) : null;
  return createElement("li", { title: node.address }, createElement("div", { class: "row" }, name, state), detail);
}
