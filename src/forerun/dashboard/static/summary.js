// A job's progress, end, released samples and failures, and what it waits for.

import { createBadge, createProgressBar, PROGRESS_STATES } from "./components.js";
import { createElement, renderChildren } from "./dom.js";
import { formatCount, formatDuration, formatQuantity, formatTime } from "./format.js";

const RATE_WINDOW_S = 10;
const PRECISE_END_S = 600;

export function renderSummary(report) {
  const properties = `submitted ${formatTime(report.submitted_at)} · speculation ${report.speculation ? "on" : "off"}`;
  renderChildren(
    "summary",
    createElement(
      "div",
      { class: "heading" },
      createElement("h1", {}, report.name || report.job_id),
      createBadge(report.state),
      createElement("small", {}, report.job_id),
      createElement("small", {}, properties),
    ),
    createElement("dl", { class: "statistics" }, listStatistics(report).map(createStatistic)),
    createProgressBar(report),
    createElement("div", { class: "legend" }, createLegend(report)),
    // Always present while the job runs, so that the panels below do not move as its wait reasons change.
    report.state === "running" && createElement("p", { class: "waits" }, describeWaits(report)),
  );
}

function listStatistics(report) {
  const { task_count, committed_count, group_count, released_group_count, failed_count } = report;
  const samples = group_count
    ? [formatCount(released_group_count), `of ${formatCount(group_count)}`]
    : ["–", group_count === 0 ? "no task has a group" : "not counted for this job"];
  const blocked = report.blocked_count ? `${formatCount(report.blocked_count)} more blocked by them` : "";
  const committed = `${formatCount(committed_count)} of ${formatQuantity(task_count, "task")}`;
  return [
    ["Progress", `${report.committed_percent}%`, committed],
    describeEnd(report),
    ["Samples released", ...samples],
    ["Failed tasks", formatCount(failed_count), blocked, failed_count ? "failed" : ""],
  ];
}

function describeEnd({ state, remaining_s, is_remaining_uncertain, submitted_at, timeline }) {
  const { time } = timeline.at(-1);
  const elapsed = formatDuration(time - submitted_at);
  if (state !== "running") return ["Duration", elapsed, `ended ${formatTime(time)}`];
  if (remaining_s === null) return ["Time left", "–", `no estimate · ${elapsed} so far`];
  const end = formatTime(time + remaining_s, remaining_s < PRECISE_END_S);
  const label = is_remaining_uncertain ? "Time left (uncertain)" : "Time left";
  return [label, formatDuration(Math.ceil(remaining_s)), `ends about ${end} · ${elapsed} so far`];
}

function createStatistic([label, value, note, className = ""]) {
  const definition = createElement("dd", { class: className }, value);
  return createElement("div", {}, createElement("dt", {}, label), definition, createElement("small", {}, note));
}

function createLegend(report) {
  const counts = PROGRESS_STATES.map((state) => [state, report[`${state}_count`], state]);
  const pendingCount = counts.reduce((remainder, [, count]) => remainder - count, report.task_count);
  const isRunning = report.state === "running";
  const entries = [...counts, ["pending", Math.max(pendingCount, 0), "not started"]]
    .filter(([state, count]) => count || (isRunning && !["failed", "blocked"].includes(state)))
    .map(([state, count, label]) => createElement("span", { class: `dot ${state}` }, `${formatCount(count)} ${label}`));
  const rate = `${formatCount(computeCommitRate(report.timeline))} commits per second`;
  return [entries, isRunning && createElement("small", {}, rate)];
}

function computeCommitRate(timeline) {
  const last = timeline.at(-1);
  const first = timeline.findLast((point) => point.time <= last.time - RATE_WINDOW_S) ?? timeline[0];
  return (last.committed_count - first.committed_count) / (last.time - first.time) || 0;
}

function describeWaits(report) {
  const describeWait = (count, reason) =>
    count && `${formatQuantity(count, "task")} ${count === 1 ? "waits" : "wait"} ${reason}.`;
  const sentences = [
    ...report.wait_reasons,
    describeWait(report.ready_count, "for a slot"),
    describeWait(report.throttled_count, "for audits, because speculation is throttled"),
  ];
  return sentences.filter(Boolean).join(" ") || "Every task whose inputs exist has been sent to a worker.";
}
