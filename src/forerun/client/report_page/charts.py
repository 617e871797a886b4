"""HTML for tables and for charts over a job's time axis. Every text is escaped here."""

import struct
import zlib
from base64 import b64encode
from collections.abc import Iterable, Mapping, Sequence
from html import escape

import numpy as np

from forerun.job.arrays import Array
from forerun.text import escape_text

BIN_COUNT = 240
MAX_ROW_COUNT = 1000
_TICK_COUNT = 4
_MIN_OPACITY = 40  # Of a bin that is not empty, out of 255.
_COLOR = bytes((24, 100, 171))


def format_text(value: object) -> str:
    return escape(f"{value:,}" if isinstance(value, int) else escape_text(str(value)))


def format_seconds(duration_s: float) -> str:
    if duration_s < 100:
        return f"{duration_s:.3g} s" if duration_s >= 0.001 else "0 s"
    minutes, seconds = divmod(round(duration_s), 60)
    return f"{minutes // 60}:{minutes % 60:02}:{seconds:02}"


def render_table(header: Sequence[str], rows: Sequence[Sequence[object]]) -> str:
    def render_row(tag: str, cells: Sequence[object]) -> str:
        return f"<tr>{''.join(f'<{tag}>{format_text(cell)}</{tag}>' for cell in cells)}</tr>"

    body = "".join(render_row("td", row) for row in rows[:MAX_ROW_COUNT])
    note = f"<p>{len(rows) - MAX_ROW_COUNT:,} more rows are omitted.</p>" * (len(rows) > MAX_ROW_COUNT)
    return f'<div class="scroll"><table><thead>{render_row("th", header)}</thead>{body}</table></div>{note}' * bool(
        rows
    )


def integrate_intervals(starts: Array, ends: Array) -> Array:
    """Return the mean number of intervals that cover each bin. The bounds are in bins, from 0 to BIN_COUNT."""

    def sum_ramps(bounds: Array) -> Array:
        bins = bounds.astype(np.intp)
        counts = np.bincount(bins, minlength=BIN_COUNT + 1)
        return np.cumsum(counts) - np.bincount(bins, bounds - bins, BIN_COUNT + 1)

    return np.asarray(sum_ramps(starts) - sum_ramps(ends))[:BIN_COUNT].clip(0).round(9)


def count_events(times: Array, weights: Array | None = None) -> Array:
    return np.bincount(np.minimum(times.astype(np.intp), BIN_COUNT - 1), weights, BIN_COUNT)


def render_heat_map(rows: Mapping[str, Array], unit: str, duration_s: float, is_scale_shared: bool) -> str:
    """Each row has a value for each bin. The rows beyond MAX_ROW_COUNT are summed."""
    items = list(rows.items())
    peak = max((values.max() for _, values in items), default=0)
    if len(others := items[MAX_ROW_COUNT:]):
        items[MAX_ROW_COUNT:] = [(f"{len(others):,} others", np.sum([values for _, values in others], axis=0))]
    lines = [
        f'<tr><th title="{format_text(name)}">{format_text(name)}</th><td><img alt="" src="data:image/png;base64,'
        f'{_encode_strip(values / ((peak if is_scale_shared else values.max()) or 1))}"></td>'
        f"<td>{_format_count(values.max())}</td></tr>"
        for name, values in items
    ]
    return _render_timeline(lines, f"Peak {unit}", duration_s)


def render_bars(name: str, values: Array, duration_s: float) -> str:
    heights = 100 - 100 * values / (values.max() or 1)
    path = "".join(f"V{height:.1f}h1" for height in heights.tolist())
    chart = f'<svg viewBox="0 0 {BIN_COUNT} 100" preserveAspectRatio="none"><path d="M0 100{path}V100z"/></svg>'
    line = f"<tr><th>{format_text(name)}</th><td>{chart}</td><td>{_format_count(values.max())}</td></tr>"
    return _render_timeline([line], "Peak", duration_s)


def _format_count(value: float) -> str:
    return f"{value:,.0f}" if value >= 10 else f"{value:.2g}"


def _render_timeline(lines: Iterable[str], peak_label: str, duration_s: float) -> str:
    ticks = "".join(f"<span>{format_seconds(duration_s * i / _TICK_COUNT)}</span>" for i in range(_TICK_COUNT + 1))
    header = f'<thead><tr><th></th><th><div class="axis">{ticks}</div></th><th>{peak_label}</th></tr></thead>'
    return f'<div class="scroll"><table class="timeline">{header}{"".join(lines)}</table></div>'


def _encode_strip(shares: Array) -> str:
    """Return a PNG image that is one pixel high, in base 64. A bin's opacity follows its share, from 0 to 1."""
    pixels = np.tile(np.frombuffer(_COLOR + b"\0", np.uint8), (BIN_COUNT, 1))
    pixels[:, 3] = np.where(shares > 0, _MIN_OPACITY + (255 - _MIN_OPACITY) * np.minimum(shares, 1), 0)
    chunks = [b"IHDR" + struct.pack(">IIBB3x", BIN_COUNT, 1, 8, 6), b"IDAT" + zlib.compress(b"\0" + pixels.tobytes())]
    framed = (struct.pack(f">I{len(each)}sI", len(each) - 4, each, zlib.crc32(each)) for each in [*chunks, b"IEND"])
    return b64encode(b"\x89PNG\r\n\x1a\n" + b"".join(framed)).decode()
