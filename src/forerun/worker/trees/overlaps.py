"""Keeps a large mounted file to one version although a job's trees may have it under several names."""

from collections.abc import Iterator, Mapping

from forerun.trees.manifest import Entry, Manifest, is_below
from forerun.trees.versions import TreeId
from forerun.worker.trees.cache import TreeCache


def list_other_names(name: str, path: bytes, tree_ids: Mapping[str, TreeId]) -> Iterator[tuple[str, bytes]]:
    """Yield the name of each other tree in which the donor had the file at path, and its path there.

    Of the trees that are one directory, such as many links to it, the first name stands for all.
    """
    prefix, location = max(each for each in tree_ids[name].locations if is_below(path, each[0]))
    location += path.removeprefix(prefix)
    seen_locations = set[bytes]()
    for other_name in sorted(tree_ids):
        for other_prefix, other_location in tree_ids[other_name].locations:
            if is_below(location, other_location) and other_location not in seen_locations:
                seen_locations.add(other_location)
                if (other := (other_name, other_prefix + location.removeprefix(other_location))) != (name, path):
                    yield other


def find_entry(manifest: Manifest, path: bytes, cache: TreeCache) -> Entry | None:
    """Blocks. Raises OSError."""
    parts = [part for part in manifest.parts if is_below(path, part.path)][-1:]
    return next((entry for part in parts for entry in cache.load_entries(part) if entry.path == path), None)
