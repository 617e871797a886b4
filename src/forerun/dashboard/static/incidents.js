// The outages, lost nodes, quarantines and alarms during a job.

import { createNodeDisclosure, createPlaceholder } from "./components.js";
import { createElement, renderChildren } from "./dom.js";
import { formatCount, formatDuration, formatTime } from "./format.js";

export function renderIncidents({ incidents, dropped_incident_count, state }) {
  const dropped = dropped_incident_count ? ` · ${formatCount(dropped_incident_count)} shorter ones not kept` : "";
  renderChildren("incidents-note", incidents.length > 0 && `the latest first${dropped}`);
  const items = incidents.toReversed().map((incident) =>
    createElement(
      "li",
      { class: incident.kind },
      createNodeDisclosure(incident.nodes, createElement("span", { class: "dot" }, incident.text)),
      createElement("small", {}, describeInterval(incident, state)),
    ),
  );
  const placeholder = createPlaceholder("No outage, lost node, quarantine or alarm was recorded.");
  renderChildren("incidents", items.length ? createElement("ul", {}, items) : placeholder);
}

export function describeInterval({ started_at, ended_at }, jobState) {
  const start = formatTime(started_at);
  if (ended_at === null) return jobState === "running" ? `since ${start}` : `from ${start} to the job's end`;
  return ended_at === started_at ? start : `${start}, for ${formatDuration(ended_at - started_at)}`;
}
