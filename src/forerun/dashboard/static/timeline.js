// Three plots and the incidents on one time axis. Running tasks have their own scale: slots are far fewer than tasks.

import { createChart, createLabel, createPlaceholder } from "./components.js";
import { createElement, getElement, renderChildren } from "./dom.js";
import { formatCompact, formatCount, formatDate, formatTime, formatTimeOfDay } from "./format.js";
import { describeInterval } from "./incidents.js";

const MARGIN_LEFT = 42;
const MARGIN_RIGHT = 8;
const AXIS_HEIGHT = 22;
const MIN_TICK_SPACING = 90;
const DAY_S = 86400;
const TIME_STEPS_S = [1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 14400, 43200];
const OUTPUT_STATES = ["committed", "verified", "unverified"];
const PLOTS = [
  { caption: "Committed, verified and unverified", states: OUTPUT_STATES, top: 24, bottom: 176, tickCount: 5 },
  { caption: "Running", states: ["running"], top: 210, bottom: 240, tickCount: 1 },
  { caption: "Attempts rolled back, cumulative", states: ["invalidated"], top: 274, bottom: 304, tickCount: 1 },
];
const LANES_TOP = 334;
const LANE_HEIGHT = 9;
const MIN_INCIDENT_WIDTH = 3;

let cursorX = null; // The pointer's offset within the chart.

export function initializeTimeline(onChange) {
  const element = getElement("timeline");
  for (const type of ["pointermove", "pointerleave"]) {
    element.addEventListener(type, (event) => {
      cursorX = type === "pointermove" ? event.clientX - element.getBoundingClientRect().left : null;
      onChange();
    });
  }
}

export function renderTimeline({ timeline, incidents, state }) {
  const [start, end] = [timeline[0].time, timeline.at(-1).time];
  if (end <= start) {
    renderChildren("timeline", createPlaceholder("Nothing was recorded."));
    renderChildren("timeline-note");
    return;
  }
  const width = getElement("timeline").clientWidth;
  const pixelsPerS = (width - MARGIN_LEFT - MARGIN_RIGHT) / (end - start);
  const scaleTime = (time) => MARGIN_LEFT + (Math.min(Math.max(time, start), end) - start) * pixelsPerS;
  const selected = cursorX === null ? null : (timeline.findLast((each) => scaleTime(each.time) <= cursorX) ?? null);
  const x = selected && scaleTime(selected.time);
  const kinds = [...new Set(incidents.map((incident) => incident.kind))];
  const bottom = kinds.length ? LANES_TOP + kinds.length * LANE_HEIGHT : PLOTS.at(-1).bottom;
  renderChildren("timeline-note", selected ? formatTime(selected.time) : formatDate(start));
  renderChildren(
    "timeline",
    createChart(
      "Committed, verified, unverified, running and rolled-back tasks, and incidents, over time",
      width,
      bottom + AXIS_HEIGHT,
      PLOTS.map((plot) => createPlot(plot, timeline, scaleTime, selected)),
      kinds.length > 0 && createLabel(MARGIN_LEFT, LANES_TOP - 11, "caption", "Incidents"),
      incidents.map((incident) => createIncident(incident, kinds.indexOf(incident.kind), scaleTime, state)),
      createTimeLabels(start, end, pixelsPerS, scaleTime, bottom + 14),
      selected && createElement("line", { class: "cursor", x1: x, x2: x, y1: PLOTS[0].top, y2: bottom }),
    ),
  );
}

function createPlot({ caption, states, top, bottom, tickCount }, timeline, scaleTime, selected) {
  const sumCounts = (point, layerCount) =>
    states.slice(0, layerCount).reduce((sum, state) => sum + point[`${state}_count`], 0);
  const ticks = listCountTicks(Math.max(1, ...timeline.map((point) => sumCounts(point, states.length))), tickCount);
  const scaleCount = (count) => bottom - ((bottom - top) * count) / ticks.at(-1);
  const listVertices = (layerCount) =>
    timeline.map((each) => `${scaleTime(each.time).toFixed(1)},${scaleCount(sumCounts(each, layerCount)).toFixed(1)}`);
  const right = scaleTime(timeline.at(-1).time);
  const readout = selected && states.map((state) => formatCount(selected[`${state}_count`])).join(", ");
  return createElement(
    "g",
    {},
    createLabel(MARGIN_LEFT, top - 13, "caption", selected ? `${caption}: ${readout}` : caption),
    states.map((state, index) => {
      const points = [...listVertices(index + 1), ...listVertices(index).reverse()].join(" ");
      return createElement("polygon", { class: state, points });
    }),
    ticks.map((count) => [
      createElement("line", { x1: MARGIN_LEFT, x2: right, y1: scaleCount(count), y2: scaleCount(count) }),
      createLabel(MARGIN_LEFT - 6, scaleCount(count), "end", formatCompact(count)),
    ]),
  );
}

/** Draw a bar in the lane of the incident's kind. An outage also shades the plots. */
function createIncident(incident, laneIndex, scaleTime, jobState) {
  const x = scaleTime(incident.started_at);
  const width = Math.max(MIN_INCIDENT_WIDTH, scaleTime(incident.ended_at ?? Infinity) - x);
  const [top, y] = [PLOTS[0].top, LANES_TOP + laneIndex * LANE_HEIGHT];
  return createElement(
    "g",
    { class: incident.kind },
    createElement("title", {}, `${incident.text} (${describeInterval(incident, jobState)})`),
    incident.kind === "outage" && createElement("rect", { class: "shade", x, width, y: top, height: y - top }),
    createElement("rect", { x, width, y, height: LANE_HEIGHT - 3, rx: 2 }),
  );
}

/** Return round integers from 0 to at least maximum, in at most intervalCount steps. */
function listCountTicks(maximum, intervalCount) {
  const minimumStep = Math.max(1, maximum / intervalCount);
  const magnitude = 10 ** Math.floor(Math.log10(minimumStep));
  const step = magnitude * [1, 2, 5, 10].find((factor) => factor * magnitude >= minimumStep);
  return Array.from({ length: Math.ceil(maximum / step) + 1 }, (_, index) => index * step);
}

/** Label round local times, except at the right edge, where a label would be cut off. */
function createTimeLabels(start, end, pixelsPerS, scaleTime, y) {
  const minimumStepS = MIN_TICK_SPACING / pixelsPerS;
  const stepS = TIME_STEPS_S.find((each) => each >= minimumStepS) ?? Math.ceil(minimumStepS / DAY_S) * DAY_S;
  const offsetS = 60 * new Date(1000 * start).getTimezoneOffset();
  const first = Math.ceil((start - offsetS) / stepS) * stepS + offsetS;
  const length = Math.floor((end - minimumStepS / 4 - first) / stepS) + 1;
  return Array.from({ length }, (_, index) => first + index * stepS).map((time) =>
    createLabel(scaleTime(time), y, "middle", stepS < DAY_S ? formatTimeOfDay(time, stepS < 60) : formatDate(time)),
  );
}
