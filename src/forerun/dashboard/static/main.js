// Polls the dashboard server and renders the page. The URL fragment holds the selected job and the looked-up name.

import { formatLink } from "./components.js";
import { getElement, renderChildren } from "./dom.js";
import { getFailureParameters, initializeFailures, renderFailures } from "./failures.js";
import { renderIncidents } from "./incidents.js";
import { renderLevels } from "./levels.js";
import { renderLookup } from "./lookup.js";
import { renderLiveness, renderNotices } from "./notices.js";
import { Resource } from "./resource.js";
import { renderRollbacks } from "./rollbacks.js";
import { getJobListParameters, initializeJobList, renderJobList, renderNodes, sortJobs } from "./sidebar.js";
import { renderSummary } from "./summary.js";
import { initializeTimeline, renderTimeline } from "./timeline.js";
import { initializeWorkers, renderWorkers } from "./workers.js";

const POLL_INTERVAL_MS = 1000;
const LIVENESS_INTERVAL_MS = 250;
const POLLS_PER_LOOKUP = 3;

let followedJob = null; // Shown while the URL names no job. Its report as of when it was chosen.
let pollCount = 0;

const cluster = new Resource("cluster", () => ({}), updatePage);
const endedJobs = new Resource("ended-jobs", () => getJobListParameters(cluster.value?.jobs), updatePage);
const details = new Resource("job", () => getJobId() && { job: getJobId() }, updatePage);
const failures = new Resource("failures", () => getFailureParameters(details.value), updatePage);
const lookup = new Resource("lookup", getLookupParameters, updatePage);
const samples = new Resource("samples", getSearchParameters, updatePage);
const resources = [cluster, endedJobs, details, failures, lookup, samples];

function getFragmentValue(name) {
  return new URLSearchParams(location.hash.slice(1)).get(name) || null;
}

function getJobId() {
  return getFragmentValue("job") ?? followedJob?.job_id ?? null;
}

function getLookupParameters() {
  const text = getFragmentValue("find");
  return text && getJobId() && { job: getJobId(), text };
}

/** version only makes the parameters change whenever a recent job starts, ends or is deleted. */
function getSearchParameters() {
  const text = getFragmentValue("find");
  const newestId = cluster.value?.jobs?.at(-1)?.job_id;
  return text && { text, version: `${newestId} ${getJobListParameters(cluster.value?.jobs).version}` };
}

/** Show the newest job, but never leave one that runs, or that has failed or was cancelled while it was shown. */
function updateFollowedJob() {
  const jobs = sortJobs(cluster.value?.jobs ?? []);
  const report = details.value?.report;
  const hasSucceeded = report?.state === "succeeded" && report.job_id === followedJob?.job_id;
  if (followedJob?.state !== "running" || hasSucceeded || details.isMissing) followedJob = jobs[0] ?? followedJob;
}

function updatePage() {
  updateFollowedJob();
  for (const resource of resources) resource.refresh();
  renderNotices(cluster, details);
  renderLiveness(cluster, details);
  if (cluster.value) {
    renderJobList(cluster.value.jobs, endedJobs.value, getJobId());
    renderNodes(cluster.value);
    renderWorkers(cluster.value);
  }
  renderJob();
}

function renderJob() {
  const report = details.value?.report;
  const noticeCount = cluster.value?.notices.length;
  const progress = report?.state === "running" ? `${report.committed_percent}%` : report?.state;
  const title = report ? `${report.name || report.job_id}: ${progress} · forerun` : "forerun";
  document.title = noticeCount ? `(${noticeCount}) ${title}` : title;
  getElement("job").hidden = getElement("find").disabled = !report;
  getElement("no-job").hidden = Boolean(report);
  if (!report) {
    renderChildren("no-job", describeMissingJob());
    return;
  }
  renderSummary(report);
  renderLookup(getLookupParameters(), lookup, samples);
  renderFailures(report, failures);
  renderIncidents(report);
  renderLevels(details.value);
  renderTimeline(report);
  renderRollbacks(details.value);
}

function describeMissingJob() {
  if (details.isMissing) return `The cluster has no job with the id ${getJobId()}.`;
  if (cluster.value?.jobs === null) return "Jobs cannot be read without a majority of stores.";
  return cluster.value && !getJobId() ? "No jobs. Submit one with forerun submit." : "Loading.";
}

function pollServer() {
  if (document.hidden) return;
  pollCount += 1;
  const isWaiting = samples.value?.jobs.some(({ job_id, state }) => state === "waiting" && job_id !== getJobId());
  const due = [cluster, details, ...(pollCount % POLLS_PER_LOOKUP ? [] : [lookup, isWaiting && samples])];
  for (const resource of resources) resource.refresh(due.includes(resource) || resource.error !== null);
}

function applyFragment() {
  getElement("find").value = getFragmentValue("find") ?? "";
  scrollTo(0, 0);
  updatePage();
}

function submitLookup() {
  location.hash = formatLink(getJobId(), getElement("find").value.trim());
}

initializeFailures(updatePage);
initializeJobList(updatePage);
initializeWorkers(updatePage);
initializeTimeline(() => renderTimeline(details.value.report));
getElement("find").addEventListener("change", submitLookup);
getElement("find").addEventListener("input", (event) => event.target.value || submitLookup());
addEventListener("resize", renderJob);
addEventListener("hashchange", applyFragment);
document.addEventListener("visibilitychange", pollServer);
setInterval(pollServer, POLL_INTERVAL_MS);
setInterval(() => renderLiveness(cluster, details), LIVENESS_INTERVAL_MS);
applyFragment();
