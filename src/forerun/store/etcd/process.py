"""Runs etcd as a child process in the store's process group."""

import asyncio
import ctypes
import logging
import re
import signal
import subprocess
from collections.abc import Callable, Coroutine
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple, NoReturn, TypeVar

from forerun.concurrency import run_until_first
from forerun.config import EtcdCredentials
from forerun.errors import InvalidInputError
from forerun.net.address import format_address
from forerun.net.membership import Member
from forerun.programs import find_program
from forerun.store.etcd.client import MAX_VALUE_BYTES, EtcdError
from forerun.store.etcd.credentials import follow_files

T = TypeVar("T")

logger = logging.getLogger(__name__)

_PR_SET_PDEATHSIG = 1
_prctl = ctypes.CDLL(None).prctl  # Resolved before fork, after which the dynamic linker's lock may be held.
_TERMINATION_TIMEOUT_S = 0.3  # Enough for a leader to transfer its leadership.

SNAPSHOT_INTERVAL_ENTRIES = 5_000
_MIN_VERSION = (3, 4, 16)
_END_VERSION = (3, 7)  # 0.1.0.dev0 allowed 3.6, and only that version can read the directories that it wrote.
_FIRST_UNTESTED_VERSION = "3.6"
_VERSION_TIMEOUT_S = 60

# Flags that are passed as environment variables, because etcd ignores a variable that its version does not know.
_SETTINGS = {
    "heartbeat-interval": 100,
    "election-timeout": 500,
    "pre-vote": "true",
    # The check refuses to add a learner while any member is down, and for 5 s after each connects.
    "strict-reconfig-check": "false",
    "snapshot-count": SNAPSHOT_INTERVAL_ENTRIES,
    "max-wals": 2,
    # No member resumes from its files after a crash, and a leader sends no heartbeat while it waits for a flush.
    "unsafe-no-fsync": "true",
    "quota-backend-bytes": 8 << 30,
    "max-request-bytes": MAX_VALUE_BYTES + (1 << 19),  # Also bounds the fragments of a watch, which must fit 4 MiB.
    "logger": "zap",
    "log-level": "error",  # etcd 3.4 logs a warning for every gateway request.
    "log-outputs": "stderr",
}
# Nothing is inherited, because other ETCD_* variables and proxy variables would change etcd's behaviour.
_ENVIRONMENT = {f"ETCD_{name.upper().replace('-', '_')}": str(value) for name, value in _SETTINGS.items()}
_ENVIRONMENT["GOMAXPROCS"] = "1"  # A second thread mostly spins; see journal/record-copies.md.


def set_parent_death_signal() -> None:
    _prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)


class EtcdProgram(NamedTuple):
    path: Path
    minor_version: int  # A member cannot join a cluster whose members all have a greater one.


def find_etcd() -> EtcdProgram:
    """Return etcd from PATH, or else the newest tested one on conda-forge. Refuses an unsupported version."""
    minimum, end = (".".join(map(str, version)) for version in (_MIN_VERSION, _END_VERSION))
    program = find_program("etcd", f"etcd >={minimum},<{_FIRST_UNTESTED_VERSION}")
    try:
        result = subprocess.run([program, "--version"], capture_output=True, env={}, timeout=_VERSION_TIMEOUT_S)
    except (OSError, subprocess.TimeoutExpired) as error:
        raise InvalidInputError(f"cannot run {program}: {error}") from error
    match = re.search(rb"etcd Version: (\d+)\.(\d+)\.(\d+)", result.stdout)
    if match is None or not _MIN_VERSION <= tuple(map(int, match.groups())) < _END_VERSION:
        found = f"is etcd {b'.'.join(match.groups()).decode()}" if match else "does not report an etcd version"
        raise InvalidInputError(
            f"{program} {found}; forerun supports etcd from {minimum} to before {end}. "
            "Put a supported etcd first on PATH, or remove this one so that forerun installs its own."
        )
    return EtcdProgram(program, int(match[2]))


def get_peer_url(member: Member) -> str:
    return f"https://{member.etcd_peer_address}"


class EtcdLauncher:
    """Starts etcd with the ports and credentials of one store."""

    def __init__(self, program: EtcdProgram, store: Member, listen_host: str, credentials: EtcdCredentials) -> None:
        self.peer_url = get_peer_url(store)
        self._program = program.path
        self._credentials = credentials
        client_url = f"https://127.0.0.1:{store.etcd_client_port}"
        tls_flags: dict[str, object] = {
            "client-cert-auth": "true",
            "trusted-ca-file": credentials.ca_file,
            "cert-file": credentials.certificate_file,
            "key-file": credentials.key_file,
        }
        self._client_flags = {
            "name": store.name,
            "listen-client-urls": client_url,
            "advertise-client-urls": client_url,
            **tls_flags,
        }
        self._peer_flags = {
            "listen-peer-urls": f"https://{format_address(listen_host, store.etcd_peer_port)}",
            "initial-advertise-peer-urls": self.peer_url,
            **{f"peer-{name}": value for name, value in tls_flags.items()},
        }

    async def run_etcd(self, flags: dict[str, object], operate: Callable[[], Coroutine[Any, Any, T]]) -> T:
        """Run etcd until operate returns. If etcd exits first, cancel operate and raise EtcdError."""
        return await _run_process(
            self._program,
            self._client_flags | self._peer_flags | flags,
            None,
            lambda: run_until_first(follow_files(self._credentials), operate()),
        )

    async def run_isolated_etcd(self, directory: Path, operate: Callable[[], Coroutine[Any, Any, T]]) -> T:
        """Like run_etcd, for directory's member as a cluster of one. It has no peer port and no peer certificate."""
        flags = {"data-dir": directory, "force-new-cluster": "true", "listen-peer-urls": "unix://peer:0"}
        return await _run_process(self._program, self._client_flags | flags, directory, operate)


async def _run_process(
    program: Path, flags: dict[str, object], cwd: Path | None, operate: Callable[[], Coroutine[Any, Any, T]]
) -> T:
    process = await asyncio.create_subprocess_exec(
        program.absolute(),
        *(f"--{name}={value}" for name, value in flags.items()),
        stdin=asyncio.subprocess.DEVNULL,
        stdout=asyncio.subprocess.DEVNULL,
        stderr=asyncio.subprocess.PIPE,
        limit=16 << 20,
        cwd=cwd,
        env=_ENVIRONMENT,
        # An orphaned member would keep its ports and its vote after the store is killed.
        preexec_fn=set_parent_death_signal,
    )
    exit_task = asyncio.create_task(_forward_log(process))

    async def report_exit() -> NoReturn:
        raise EtcdError(await asyncio.shield(exit_task))

    try:
        return await run_until_first(report_exit(), operate())
    finally:
        try:
            with suppress(ProcessLookupError):
                process.terminate()
            await asyncio.wait([exit_task], timeout=_TERMINATION_TIMEOUT_S)
        finally:
            with suppress(ProcessLookupError):
                process.kill()
            await process.wait()


async def _forward_log(process: asyncio.subprocess.Process) -> str:
    assert process.stderr is not None
    text = ""
    async for line in process.stderr:
        if b"recognized and used environment variable" in line:  # Logged before the log level applies.
            continue
        text = line[:1000].decode(errors="replace").rstrip()
        logger.warning("etcd: %s", text)
    if "incompatible with current running cluster" in text:
        text = "the other stores run a later minor version of etcd; install it here too, and restart this store"
    return f"etcd exited with status {await process.wait()}: {text}"
