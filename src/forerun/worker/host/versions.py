"""Reads this host's version of the tools that are its own files and directories. All functions block."""

import ast
import os
import re
import stat
from collections import defaultdict
from contextlib import suppress
from hashlib import sha256

from forerun.images.paths import read_link
from forerun.sandbox.configuration import EXCLUDED_NAMES, is_public
from forerun.sandbox.path_recorder import holds_packages, read_entry_types, read_identity
from forerun.tools import names
from forerun.tools.generated import is_generated_path
from forerun.tools.modules import encode_module_names, get_module_name
from forerun.tools.names import ABSENT, VERSION_BYTES
from forerun.worker.command.sandbox import list_host_roots
from forerun.worker.host.programs import forget_cached_reads, hash_file, read_cached, run_program
from forerun.worker.mounts.calls import report_progress
from forerun.worker.mounts.content import hash_large_file
from forerun.worker.mounts.layout import get_denied_access, is_inside
from forerun.worker.mounts.tree import is_ignored_path

_LOADER_CACHE = "/etc/ld.so.cache"
_CACHED_LIBRARY = re.compile(rb"^\t(\S+) \(libc6,x86-64(, hwcap: [^,)]*)?(?:, OS ABI[^)]*)?\) => (.*)$", re.MULTILINE)
_MODULE_SUFFIX = re.compile(r"\.pyc?|(\.[^.]+)?\.so")
_IMPORT_HOOK_NAME = re.compile(r"__editable___\w+_finder\.py")  # That of setuptools, for `pip install -e`.
_IMPORT_HOOK_MAPPING = re.compile(r"^MAPPING\b[^=\n]*= (\{.*\})$", re.MULTILINE)
_CONFIGURATION_DIRECTORY = "/etc"
_MIN_SHARED_DIGEST_BYTES = 64 << 20  # The workers of a host hash a larger file only once.
_GENERATED_SUFFIXES = (".jsa", ".uuid")
_MAX_LIBRARY_INDEX_COUNT = 32
COPIED_FIELD_COUNT = 3  # Those of an identity that the sandbox's copy of /etc keeps.

_library_indices: dict[tuple[int, ...], dict[str, list[bytes]]] = {}  # By the identity of each recent loader's cache.


def read_host_version(tool: str, is_rehash: bool = False) -> bytes:
    """tool starts with one of HOST_KINDS. With is_rehash, no cached digest is trusted. Raises OSError."""
    report_progress()
    kind, path = names.split_host_tool(tool)
    if kind == names.FILE:
        return _read_visible_version(path, is_rehash)
    if kind == names.LINK:
        return _read_link_version(path)
    if kind in (names.PROGRAM_FILE, names.UNLISTED_FILE, names.UNREADABLE_PROGRAM):
        return _read_program_version(path, is_rehash, covers_real_path=kind == names.PROGRAM_FILE)
    if kind == names.LIBRARY_NAME:
        return _hash_values(*_read_library_index().get(path, ()))
    if kind == names.MODULE_NAME:
        directory, name = os.path.split(path)
        added_entries = (entry for each in list_added_directories(directory) for entry in list_module_paths(each, name))
        return _hash_values(*index_modules(directory).get(name, ()), *added_entries)
    if kind == names.SEARCH_DIRECTORY:
        return encode_module_names(index_modules(path))
    if kind == names.PROGRAM_DIRECTORY:
        files = sorted(name for name in list_names(path) if os.path.isfile(f"{path}/{name}"))
        return _hash_values(*((name, _read_file_version(f"{path}/{name}", is_rehash)) for name in files))
    entries = {name for name in list_visible_names(path) if not name.endswith(_GENERATED_SUFFIXES)}
    entries = {name for name in entries if not is_ignored_path(f"{path}/{name}", path)}  # path may be in a mount.
    types = read_entry_types(path)
    return _hash_values(path, *((name, types.get(name)) for name in sorted(entries))) if os.path.isdir(path) else ABSENT


def index_modules(directory: str) -> dict[str, list[str]]:
    """Return the entries of directory by get_module_name."""
    return read_cached(_index_modules, directory) or {}


def list_module_paths(directory: str, name: str) -> list[str]:
    """Return the entries of directory that Python can import as name in place of a module later on its search path."""
    return [
        f"{directory}/{entry}"
        for entry in index_modules(directory).get(name, ())
        if _MODULE_SUFFIX.fullmatch(entry.removeprefix(name))
        or (entry == name != "__init__" and list_module_paths(f"{directory}/{entry}", "__init__"))
    ]


def list_added_directories(directory: str) -> list[str]:
    """Return those that the .pth files of a site directory add to Python's search path."""
    paths = read_cached(_list_path_files, directory) if holds_packages(directory) else None
    return [each for path in paths or () for each in read_cached(_read_path_file, path) or ()]


def map_hooked_modules(path: str) -> dict[str, str]:
    """If path is the import hook of an editable installation, return the paths of its modules by their names."""
    return (read_cached(_read_import_hook, path) or {}) if _IMPORT_HOOK_NAME.fullmatch(os.path.basename(path)) else {}


def _read_import_hook(path: str) -> dict[str, str]:
    with suppress(OSError, SyntaxError, TypeError, ValueError), open(path, encoding="utf-8") as file:
        if match := _IMPORT_HOOK_MAPPING.search(file.read()):
            return {str(name): str(target) for name, target in dict(ast.literal_eval(match[1])).items()}
    return {}


def _list_path_files(directory: str) -> list[str]:
    return [f"{directory}/{name}" for name in sorted(list_names(directory)) if name.endswith(".pth")]


def _read_path_file(path: str) -> list[str]:
    with suppress(FileNotFoundError, IsADirectoryError, PermissionError), open(path, "rb") as file:
        lines = (line.rstrip() for line in file if not line.startswith((b"#", b"import ", b"import\t")))
        names = (os.fsdecode(line) for line in lines if line and b"\0" not in line)
        return [os.path.normpath(os.path.join(os.path.dirname(path), name)) for name in names]
    return []


def _read_link_version(path: str) -> bytes:
    if os.path.exists(path) or not (target := read_link(path)):
        return ABSENT
    link = os.path.join(os.path.realpath(os.path.dirname(path)), os.path.basename(path))
    return ABSENT if _is_hidden(link) else _hash_values(link, target)


def list_visible_names(directory: str) -> set[str]:
    """Return those of list_names that a sandbox takes from the host."""
    entries = list_names(directory)
    if is_inside(real_path := os.path.realpath(directory), _CONFIGURATION_DIRECTORY):
        entries = {name for name in entries if not _is_hidden(f"{real_path}/{name}")}
        entries.difference_update(EXCLUDED_NAMES if real_path == _CONFIGURATION_DIRECTORY else ())
    return entries


def has_library_moved(name: str, cache_identity: tuple[int, ...]) -> bool:
    """Return whether the loader's cache with cache_identity may have given another path for name than the present."""
    current, earlier = _read_library_index(), _library_indices.get(cache_identity[:COPIED_FIELD_COUNT])
    return earlier is None or earlier.get(name) != current.get(name)


def is_cached_library(path: str, cache_identity: tuple[int, ...]) -> bool:
    """Return whether the loader's cache with cache_identity may have given path for its base name."""
    name = os.path.basename(path)
    return os.fsencode(path) in _read_library_index().get(name, ()) or has_library_moved(name, cache_identity)


def _read_library_index() -> dict[str, list[bytes]]:
    identity, index = read_identity(_LOADER_CACHE), read_cached(_index_libraries, _LOADER_CACHE) or {}
    if identity == read_identity(_LOADER_CACHE):
        _library_indices[identity[:COPIED_FIELD_COUNT]] = index
        for key in list(_library_indices)[:-_MAX_LIBRARY_INDEX_COUNT]:
            _library_indices.pop(key, None)
    return index


def list_names(directory: str) -> set[str]:
    with suppress(NotADirectoryError, FileNotFoundError, PermissionError):
        return set(os.listdir(directory)) - {"__pycache__"}
    return set()


def _read_visible_version(path: str, is_rehash: bool) -> bytes:
    """Return the version of what a confined command finds at path. It has no privileges, and only a part of /etc."""
    if not os.path.exists(path) or _is_hidden(real_path := os.path.realpath(path)):
        return ABSENT
    if not (is_inside(real_path, *list_host_roots()) or all(map(is_generated_path, (path, real_path)))):
        return _hash_values(real_path)  # A mount or a generated file has its own version.
    with suppress(FileNotFoundError):
        if denied_access := get_denied_access(os.stat(real_path)):
            content = b"" if denied_access & os.R_OK else _read_file_version(path, is_rehash)
            return _hash_values(real_path, denied_access, content)
    return _read_file_version(path, is_rehash)


def _is_hidden(path: str) -> bool:
    """Return whether the sandbox lacks path, whose parent has no links, or a command cannot reach it."""
    is_copied, parent = is_inside(path, _CONFIGURATION_DIRECTORY), os.path.dirname(path)
    if path in (parent, _CONFIGURATION_DIRECTORY):
        return False
    try:
        if is_copied and not is_public(os.lstat(path), os.stat(_CONFIGURATION_DIRECTORY).st_dev):
            return True
        return bool(not is_copied and get_denied_access(os.stat(parent)) & os.X_OK) or _is_hidden(parent)
    except (FileNotFoundError, PermissionError):
        return True


def _read_program_version(path: str, is_rehash: bool, covers_real_path: bool) -> bytes:
    """Only its mtime distinguishes the versions of a program that this user may execute but not read."""
    version = _read_file_version(path, is_rehash, covers_real_path)
    with suppress(FileNotFoundError):
        if os.path.isfile(path) and os.access(path, os.X_OK) and not os.access(path, os.R_OK):
            return _hash_values(version, int(os.stat(path).st_mtime))
    return version


def _read_file_version(path: str, is_rehash: bool, covers_real_path: bool = True) -> bytes:
    """The real path matters because a program finds its other files from there."""
    try:
        status = os.stat(real_path := os.path.realpath(path)) if os.path.exists(path) else None
    except FileNotFoundError:
        status = None
    if status is None:
        return ABSENT
    location = real_path if covers_real_path else ""
    if not stat.S_ISREG(status.st_mode):
        return _hash_values(location, stat.S_IFMT(status.st_mode))
    if status.st_size >= _MIN_SHARED_DIGEST_BYTES:
        digest = hash_large_file(os.fsencode(real_path), b"", is_rehash)
    else:
        digest = read_cached(hash_file, real_path) or ABSENT
        if is_rehash and digest != (digest := hash_file(real_path, is_rehash)):
            forget_cached_reads()
    return _hash_values(location, status.st_size, digest, bool(status.st_mode & stat.S_IXUSR))


def _hash_values(*values: object) -> bytes:
    return sha256(ascii(values).encode()).digest()[:VERSION_BYTES] if values else ABSENT


def _index_libraries(cache_path: str) -> dict[str, list[bytes]]:
    """Return, by a library's name, the path that the loader takes from its cache for each processor model."""
    entries = _CACHED_LIBRARY.findall(run_program(["/sbin/ldconfig", "-p", "-C", cache_path]).stdout)
    paths = defaultdict[str, dict[bytes, bytes]](dict)
    for name, processor_model, path in entries:
        paths[os.fsdecode(name)].setdefault(processor_model, path)
    return {name: list(each.values()) for name, each in paths.items()}


def _index_modules(directory: str) -> dict[str, list[str]]:
    index = defaultdict(list)
    for entry in sorted(list_names(directory)):
        index[get_module_name(entry)].append(entry)
    return index
