// Formats numbers, durations and times.

export const formatCount = new Intl.NumberFormat("en", { maximumFractionDigits: 0 }).format;
export const formatCompact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;

export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatBytes(byteCount) {
  if (byteCount < 1e6) return formatQuantity(byteCount, "byte");
  return byteCount < 1e9 ? `${(byteCount / 1e6).toFixed(1)} MB` : `${(byteCount / 1e9).toFixed(1)} GB`;
}

export function formatDuration(durationS) {
  if (durationS < 10) return `${Number(durationS.toFixed(1))} s`;
  const seconds = Math.round(durationS);
  const minutes = Math.floor(seconds / 60);
  const parts = minutes < 60 ? { min: minutes, s: seconds % 60 } : { h: Math.floor(minutes / 60), min: minutes % 60 };
  return Object.entries(parts)
    .filter(([, value]) => value)
    .map(([unit, value]) => `${value} ${unit}`)
    .join(" ");
}

/** Remove the ECMA-48 escape sequences, with which programs colour their messages. */
export function removeTerminalCodes(text) {
  return text.replace(/\x1b(?:\[[0-?]*[ -/]*[@-~]|\][^\x07\x1b]*(?:\x07|\x1b\\)|[ -/]*[0-~])/g, "");
}

const DATE_FORMAT = new Intl.DateTimeFormat("en", { dateStyle: "medium" });

export function formatDate(unixTime) {
  return DATE_FORMAT.format(1000 * unixTime);
}

export function formatTimeOfDay(unixTime, hasSeconds) {
  return new Date(1000 * unixTime).toTimeString().slice(0, hasSeconds ? 8 : 5);
}

/** Return the local time, with the date unless it is today's. */
export function formatTime(unixTime, hasSeconds = true) {
  const [date, time] = [formatDate(unixTime), formatTimeOfDay(unixTime, hasSeconds)];
  return date === formatDate(Date.now() / 1000) ? time : `${date}, ${time}`;
}
