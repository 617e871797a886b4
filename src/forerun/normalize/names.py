"""The names and versions of the filters."""

from collections.abc import Iterable

AUTO = "auto"
COMMAND_LINES = "command-lines"
DIRECTORY_ORDER = "directory-order"  # The sandbox applies this one, while the command runs.

# Jobs store these, and a running job must survive an upgrade. So a change to the bytes that a filter writes, as by
# another version of libdeflate, raises SANDBOX_VERSION instead, which each execution records and reuse compares.
FILTER_VERSIONS = {
    COMMAND_LINES: 1,
    "cutadapt": 1,
    DIRECTORY_ORDER: 1,
    "fastqc": 1,
    "gzip": 1,
    "multiqc": 1,
    "picard": 1,
    "sam": 1,
    "tar": 1,
    "vcf": 1,
    "zip": 1,
}
# Some tools take their options from the command lines in a header, as Bismark's methylation extractor does.
AUTO_FILTERS = frozenset(FILTER_VERSIONS) - {COMMAND_LINES}


def resolve_filters(names: Iterable[str]) -> dict[str, int]:
    """Return the version of each filter that a `normalize` field selects, in order of name. Raises ValueError."""
    selected = set(names)
    if unknown := sorted(selected - {AUTO, *FILTER_VERSIONS}):
        raise ValueError(f"normalize: unknown filter {unknown[0][:200]!r}; expected one of {[AUTO, *FILTER_VERSIONS]}")
    if AUTO in selected:
        selected |= AUTO_FILTERS
    return {name: version for name, version in FILTER_VERSIONS.items() if name in selected}
