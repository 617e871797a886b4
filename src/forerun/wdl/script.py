"""The bash script that runs a WDL command as WDL specifies: in an empty directory, and without shell options."""

import posixpath
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator
from itertools import product
from shlex import quote

from forerun.wdl.paths import STATUS_PATH, STDERR_PATH, STDOUT_PATH, WORK_DIRECTORY

# More directories than this with one prefix are the shards of a scatter, not a file and its indexes.
MAX_COMPANION_DIRECTORIES = 8


def render_script(
    command: str,
    input_paths: Collection[str],
    kept_paths: Collection[str],
    return_codes: list[int] | None,
    postprocess: str | None,
) -> str:
    streams = [path for path in (STDOUT_PATH, STDERR_PATH, STATUS_PATH) if path in kept_paths]
    redirections = f" >>../{STDOUT_PATH}" * (STDOUT_PATH in streams) + f" 2>>../{STDERR_PATH}" * (
        STDERR_PATH in streams
    )
    accepted = "|".join(map(str, return_codes)) if return_codes else "*"
    show_stderr = f"tail -c 4096 ../{STDERR_PATH} >&2; " * (STDERR_PATH in streams)
    lines = [
        *_link_companions(input_paths),
        f"printf %s {quote(command)} >command",
        f"mkdir {' '.join([WORK_DIRECTORY, *map(posixpath.dirname, streams[:1])])}; cd {WORK_DIRECTORY}",
    ]
    if return_codes == [0] and not (postprocess or show_stderr or STATUS_PATH in streams):
        return "\n".join([*lines, f'exec "$BASH" ../command{redirections}'])
    lines += [
        f'status=0; "$BASH" ../command{redirections} || status=$?',
        f"case $status in {accepted}) ;; *) {show_stderr}exit $((status ? status : 1));; esac",
    ]
    if STATUS_PATH in streams:
        lines.append(f"echo $status >../{STATUS_PATH}")
    return "\n".join(lines + ([postprocess] if postprocess else []))


def _link_companions(input_paths: Collection[str]) -> Iterator[str]:
    """Link a.bam and an a.bam.bai from another directory beside each other, where miniwdl also puts them."""
    groups = defaultdict(list)
    for directory, name in map(posixpath.split, input_paths):
        groups[name.partition(".")[0]].append((directory, name))
    for files in groups.values():
        directories = dict.fromkeys(directory for directory, _ in files)
        name_counts = Counter(name for _, name in files)
        if 1 < len(directories) <= MAX_COMPANION_DIRECTORIES:
            for (directory, name), other in product(files, directories):
                if other != directory and name_counts[name] == 1:
                    link = quote(f"{other}/{name}")
                    yield f"[ -e {link} ] || ln -s {quote(f'{directory}/{name}')} {link}"
