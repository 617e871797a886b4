// A job's progress, end, released samples and failures, and what it waits for.

import { createBadge, createNodeDisclosure, createProgressBar, joinNames, PROGRESS_STATES } from "./components.js";
import { createElement, renderChildren } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatQuantity, formatTime } from "./format.js";

const MIN_RATE_WINDOW_S = 10;
const MIN_RATE_COMMIT_COUNT = 10;
const RATE_UNITS_S = { second: 1, minute: 60, hour: 3600 };
const PRECISE_END_S = 600;

export function renderSummary(report) {
  const properties = `submitted ${formatTime(report.submitted_at)} · speculation ${report.speculation ? "on" : "off"}`;
  const appends = formatQuantity(report.append_count, "append");
  renderChildren(
    "summary",
    createElement(
      "div",
      { class: "heading" },
      createElement("h1", {}, report.name || report.job_id),
      createBadge(report.state),
      report.is_open && createElement("small", { id: "open" }, `open, ${appends}`),
      createElement("small", {}, report.job_id),
      createElement("small", {}, properties),
    ),
    createElement("dl", { class: "statistics" }, listStatistics(report).map(createStatistic)),
    createProgressBar(report),
    createElement("div", { class: "legend" }, createLegend(report)),
    // Always present while the job runs, so that the panels below do not move as its wait reasons change.
    report.state === "running" && createElement("p", { class: "waits" }, describeWaits(report)),
    createTurnover(report),
  );
}

function listStatistics(report) {
  const { task_count, committed_count, group_count, released_group_count, failed_count } = report;
  const skipped = report.skipped_groups.length ? ` · ${formatCount(report.skipped_groups.length)} skipped` : "";
  const samples = group_count
    ? [formatCount(released_group_count), `of ${formatCount(group_count)}${skipped}`]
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

function describeEnd({ state, is_open, is_idle, remaining_s, is_remaining_uncertain, submitted_at, timeline }) {
  const { time } = timeline.at(-1);
  const elapsed = formatDuration(time - submitted_at);
  if (state !== "running") return ["Duration", elapsed, `ended ${formatTime(time)}`];
  if (is_idle) return ["Time left", "–", `idle · ${elapsed} so far`];
  if (remaining_s === null) return ["Time left", "–", `no estimate · ${elapsed} so far`];
  const end = formatTime(time + remaining_s, remaining_s < PRECISE_END_S);
  const label = is_remaining_uncertain ? "Time left (uncertain)" : "Time left";
  const note = `${is_open ? "idle" : "ends"} about ${end} · ${elapsed} so far`;
  return [label, formatDuration(Math.ceil(remaining_s)), note];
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
  return [entries, isRunning && createElement("small", {}, describeCommitRate(report.timeline))];
}

/** The window grows until it holds enough commits, and the unit until the rate is at least 1. */
function describeCommitRate(timeline) {
  const last = timeline.at(-1);
  if (!last.committed_count) return "no commit yet";
  const isWindowStart = ({ time, committed_count }) =>
    time <= last.time - MIN_RATE_WINDOW_S && committed_count <= last.committed_count - MIN_RATE_COMMIT_COUNT;
  const first = timeline.findLast(isWindowStart) ?? timeline[0];
  const windowS = last.time - first.time;
  const rate = (last.committed_count - first.committed_count) / windowS;
  const units = Object.entries(RATE_UNITS_S);
  const [unit, unitS] = units.find(([, durationS]) => rate * durationS >= 1) ?? units.at(-1);
  const count = rate * unitS < 10 ? Number((rate * unitS).toPrecision(2)) : formatCount(rate * unitS);
  return `${count} commit${count === 1 ? "" : "s"} per ${unit} in the last ${formatDuration(Math.round(windowS))}`;
}

function createTurnover({ departure_count, recomputed_count, revoked_count, checkpointed_bytes, awaited_workers }) {
  const counts = [
    `${formatQuantity(departure_count, "worker")} departed`,
    `${formatQuantity(recomputed_count, "lost output")} recomputed`,
    `${formatQuantity(revoked_count, "verified attempt")} revoked`,
    `${formatBytes(checkpointed_bytes)} checkpointed`,
  ];
  const awaited = `Waiting for ${formatQuantity(awaited_workers.length, "absent worker")}`;
  const sentences = [
    departure_count + recomputed_count + checkpointed_bytes > 0 && `Turnover: ${counts.join(", ")}.`,
    awaited_workers.length > 0 && `${awaited}: ${joinNames(awaited_workers)}.`,
  ].filter(Boolean);
  const disclosure = createNodeDisclosure(awaited_workers, sentences.join(" "));
  return sentences.length > 0 && createElement("div", { id: "turnover" }, disclosure);
}

function describeDisagreement(step) {
  return `Step “${step}” has failed every audit so far. See docs/reproducible-outputs.md.`;
}

function describeWaits(report) {
  const describeWait = (count, reason) =>
    count && `${formatQuantity(count, "task")} ${count === 1 ? "waits" : "wait"} ${reason}.`;
  const sentences = [
    ...report.disagreeing_steps.map(describeDisagreement),
    ...report.wait_reasons,
    report.is_idle && "The job waits for an append, or for `forerun close`.",
    describeWait(report.ready_count, "for a slot"),
    describeWait(report.throttled_count, "for audits, because speculation is throttled"),
  ];
  return sentences.filter(Boolean).join(" ") || "Every task whose inputs exist is running.";
}
