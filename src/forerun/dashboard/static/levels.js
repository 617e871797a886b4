// One bar for each level, or for each range of levels of a deep graph.

import { createChart, createLabel, createPlaceholder } from "./components.js";
import { createElement, getElement, renderChildren } from "./dom.js";
import { formatCompact, formatCount, formatQuantity } from "./format.js";

const STATES = ["committed", "verified", "unverified", "launched", "blocked"];
const HEADING_HEIGHT = 20;
const ROWS_HEIGHT = 512;
const MAX_ROW_HEIGHT = 24;
const COLUMN_WIDTH = 50;
const CHARACTER_WIDTH = 6.5;
const MIN_SEGMENT_WIDTH = 1.5; // Keeps one task among millions visible.

export function renderLevels({ report, levels }) {
  getElement("levels-card").hidden = report.state !== "running" || !report.task_count;
  if (!levels) {
    renderChildren("levels", createPlaceholder("No scheduler reports this job."));
    renderChildren("levels-note");
    return;
  }
  const names = levels.total.map((_, index) => formatLevelRange(levels, index));
  const width = getElement("levels").clientWidth;
  const left = Math.max(34, 8 + CHARACTER_WIDTH * Math.max(...names.map((name) => name.length)));
  const rowHeight = Math.min(MAX_ROW_HEIGHT, Math.floor(ROWS_HEIGHT / names.length));
  const missingCount = levels.total.reduce((count, total) => count - total, report.task_count);
  renderChildren(
    "levels-note",
    formatQuantity(levels.level_count, "level"),
    missingCount > 0 && ` · no data for ${formatQuantity(missingCount, "task")}`,
  );
  renderChildren(
    "levels",
    createChart(
      "Share of each level's tasks that are committed, verified, unverified, running or queued, and failed or blocked",
      width,
      HEADING_HEIGHT + rowHeight * names.length,
      createRowLabels({ width, left }, 8, "Level", "Launched", "Tasks"),
      names.map((name, index) => createRow(levels, index, name, { width, left, rowHeight })),
    ),
  );
}

function formatLevelRange(levels, index) {
  const first = index * levels.levels_per_bin + 1;
  const last = Math.min(first + levels.levels_per_bin - 1, levels.level_count);
  return first === last ? formatCount(first) : `${formatCount(first)}–${formatCount(last)}`;
}

function createRowLabels({ width, left }, y, ...texts) {
  return [left - 6, width - COLUMN_WIDTH, width].map((x, index) => createLabel(x, y, "end", texts[index]));
}

function createRow(levels, index, name, layout) {
  const [total, launchedCount] = [levels.total[index], levels.launched[index]];
  const barWidth = Math.max(0, layout.width - layout.left - 2 * COLUMN_WIDTH);
  const [y, height] = [HEADING_HEIGHT + index * layout.rowHeight, layout.rowHeight - 2];
  let x = layout.left;
  const segments = STATES.map((state) => {
    const width = levels[state][index] && Math.max(MIN_SEGMENT_WIDTH, (barWidth * levels[state][index]) / total);
    const segment = createElement("rect", { class: state, x, y, width, height });
    x += width;
    return segment;
  });
  const launchedText = launchedCount ? formatCompact(launchedCount) : "";
  const counts = STATES.map((state) => `${formatCount(levels[state][index])} ${state}`).join(", ");
  return createElement(
    "g",
    {},
    createElement("title", {}, `Level ${name}: ${counts} of ${formatCount(total)}`),
    createElement("rect", { class: "track", x: layout.left, y, width: barWidth, height }),
    segments,
    createRowLabels(layout, y + height / 2, name, launchedText, formatCompact(total)),
  );
}
