// What is wrong now, and whether the page's figures are current.

import { createNodeDisclosure, formatLink } from "./components.js";
import { createElement, getElement, renderChildren } from "./dom.js";
import { formatTime } from "./format.js";

const MAX_LIVE_AGE_MS = 3000;

export function renderNotices(cluster, details) {
  const { notices = [], problems = [], jobs } = cluster.value ?? {};
  const error = cluster.error ?? (jobs && !details.isMissing ? details.error : null);
  // During an outage, the problems repeat the notices about the stores.
  const messages = [error, ...(hasOutage(notices) ? [] : problems)].filter(Boolean);
  renderChildren("notices", [...messages.map((text) => ({ kind: "outage", text })), ...notices].map(createNotice));
}

function createNotice({ kind, text, nodes = [], started_at, job_id }) {
  const since = started_at ? createElement("small", {}, `since ${formatTime(started_at)}`) : null;
  const attributes = { class: `notice ${kind}`, ...(job_id && { href: formatLink(job_id) }) };
  return createElement(job_id ? "a" : "div", attributes, createNodeDisclosure(nodes, text, " ", since));
}

function hasOutage(notices) {
  return notices.some((notice) => notice.kind === "outage");
}

function isStale(resource) {
  return resource.value !== null && (resource.error !== null || Date.now() - resource.receivedAt > MAX_LIVE_AGE_MS);
}

export function renderLiveness(cluster, details) {
  if (!cluster.value) return;
  const isOutage = cluster.value.jobs === null || hasOutage(cluster.value.notices);
  const stale = isStale(cluster) ? cluster : (isOutage || isStale(details)) && details;
  document.body.classList.toggle("stale", stale === cluster);
  for (const id of ["job", "jobs"]) getElement(id).classList.toggle("stale", stale === details);
  const text = stale ? `Not live${stale.value ? `: figures from ${formatTime(stale.receivedAt / 1000)}` : ""}` : "Live";
  renderChildren("connection", createElement("span", { class: `dot ${stale ? "unreachable" : "live"}` }, text));
}
