"""The files that each host generates from its packages. See journal/bugs/pins-generated-files-mix-versions.md.

They contain dates, so equal installations differ in them. A job therefore pins them for each worker separately.
"""

GENERATED_ROOTS = ("/var/lib/dpkg", "/var/lib/texmf", "/var/lib/ghostscript")

_GENERATED_PREFIXES = tuple(f"{root}/" for root in GENERATED_ROOTS)
# Unrelated activity changes these: an update of any package, or root's use of LuaTeX.
_VOLATILE_PREFIXES = (
    *(f"/var/lib/dpkg/{name}" for name in ("status", "available", "info", "updates", "triggers", "diversions")),
    "/var/lib/texmf/luatex-cache",
)


def is_generated_path(path: str) -> bool:
    return f"{path}/".startswith(_GENERATED_PREFIXES) and not is_volatile_path(path)


def is_volatile_path(path: str) -> bool:
    return path.startswith(_VOLATILE_PREFIXES)
