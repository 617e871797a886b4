// A job's failures: their causes, the failed tasks, and one task's diagnosis. The server searches and groups them.

import { createButton, createPlaceholder, createTruncatedText, createLookupLink, handleButtons } from "./components.js";
import { createElement, getElement, renderChildren } from "./dom.js";
import { formatCount, formatQuantity, formatTime, removeTerminalCodes } from "./format.js";

const PAGE_SIZE = 100;
const INITIAL_SELECTION = { cause: "", task: "", limit: PAGE_SIZE };

let selection = { job: null, ...INITIAL_SELECTION };

export function initializeFailures(onChange) {
  const changeSelection = (change) => {
    selection = { ...selection, ...change };
    onChange();
  };
  getElement("failure-filter").addEventListener("input", () => changeSelection(INITIAL_SELECTION));
  handleButtons("failures", {
    cause: (cause) => changeSelection({ ...INITIAL_SELECTION, cause: cause === selection.cause ? "" : cause }),
    task: (task) => changeSelection({ task }),
    more: () => changeSelection({ limit: 2 * selection.limit }),
  });
}

/** run and count only make the parameters change whenever the failures do. */
export function getFailureParameters(details) {
  if (!details?.report.failed_count) return null;
  if (selection.job !== details.report.job_id) {
    selection = { job: details.report.job_id, ...INITIAL_SELECTION };
    getElement("failure-filter").value = "";
  }
  const text = getElement("failure-filter").value.trim();
  return { ...selection, text, run: details.run, count: details.report.failed_count };
}

export function renderFailures(report, { value: page, error }) {
  getElement("failures").hidden = !report.failed_count;
  getElement("failure-browser").hidden = !page?.selected;
  if (!page) {
    renderChildren("failures-note");
    renderChildren("causes", createPlaceholder(error ?? "Loading."));
    return;
  }
  const matches = getElement("failure-filter").value.trim() && `${formatCount(page.match_count)} of `;
  const totals = [formatQuantity(report.failed_count, "task"), formatQuantity(page.cause_count, "cause")];
  renderChildren("failures-note", matches + totals.join(" · "));
  renderChildren("causes", page.match_count ? page.causes.map(createCause) : createPlaceholder("No failure matches."));
  if (!page.selected) return;
  const hiddenCount = page.row_count - page.rows.length;
  renderChildren(
    "failed-tasks",
    page.rows.map(({ id, failed_at }) => {
      const time = createElement("small", {}, formatTime(failed_at));
      return createButton("task", id, id === page.selected.id, createTruncatedText(id, "span"), time);
    }),
    hiddenCount > 0 && createButton("more", "", null, `Show more of ${formatCount(hiddenCount)} others`),
  );
  renderDiagnosis(report.job_id, page.selected);
}

function createCause({ cause, task_count, steps }) {
  return createButton(
    "cause",
    cause,
    cause === selection.cause,
    createElement("b", { class: "number" }, formatCount(task_count)),
    createTruncatedText(cause, "span"),
    createTruncatedText(Object.keys(steps).join(", "), "small"),
  );
}

function renderDiagnosis(jobId, { id, group, attempt, worker, message }) {
  renderChildren(
    "diagnosis-heading",
    createElement("b", {}, id),
    createElement("small", {}, ` attempt ${attempt}${worker && ` on ${worker}`}`),
    group !== null && createElement("small", {}, " · sample ", createLookupLink(jobId, group)),
  );
  const [element, text] = [getElement("diagnosis"), removeTerminalCodes(message)];
  if (element.dataset.task !== id || element.textContent !== text) {
    element.dataset.task = id;
    element.textContent = text;
    element.scrollTop = element.scrollHeight; // The error is usually the last thing in stderr.
  }
}
