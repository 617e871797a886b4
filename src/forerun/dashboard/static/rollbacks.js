// A job's largest rollbacks: the attempt that caused each, and its reach.

import { createBar, createLookupLink, createPlaceholder, createTable } from "./components.js";
import { renderChildren } from "./dom.js";
import { formatCount, formatQuantity } from "./format.js";

const HEADINGS = ["Cause", "Attempt", "Rolled back", "", "Messages", "Tainted starts", "Contained in"];

export function renderRollbacks({ report, rollbacks }) {
  const auditText = formatQuantity(report.audit_failure_count, "failed audit");
  const attemptText = formatQuantity(report.invalidated_count, "attempt");
  renderChildren("rollbacks-note", `${auditText} · ${attemptText} rolled back`);
  const rows = rollbacks.map(({ task_id, attempt, reach }) => [
    createLookupLink(report.job_id, task_id),
    String(attempt),
    formatCount(reach.invalidated_count),
    createBar({ invalidated: reach.invalidated_count }, rollbacks[0].reach.invalidated_count),
    formatCount(reach.message_count),
    formatCount(reach.tainted_start_count),
    `${formatCount(reach.containment_ms)} ms`,
  ]);
  renderChildren("rollbacks", rows.length ? createTable(HEADINGS, 1, rows) : createPlaceholder("No rollbacks."));
}
