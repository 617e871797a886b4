"""Runs etcd as a child process in the store's process group."""

import asyncio
import ctypes
import logging
import signal
from collections.abc import Callable, Coroutine
from contextlib import suppress
from pathlib import Path
from typing import Any, NoReturn, TypeVar

from forerun.config import EtcdCredentials, Member
from forerun.net.address import format_address
from forerun.programs import find_program
from forerun.sink.tasks import run_until_first
from forerun.store.etcd.client import EtcdError

T = TypeVar("T")

logger = logging.getLogger(__name__)

_PR_SET_PDEATHSIG = 1
_prctl = ctypes.CDLL(None).prctl  # Resolved before fork, after which the dynamic linker's lock may be held.
_TERMINATION_TIMEOUT_S = 0.3  # Enough for a leader to transfer its leadership.

# etcd 3.4, 3.5 and 3.6 all accept these flags.
_FIXED_FLAGS = {
    "heartbeat-interval": 100,
    "election-timeout": 500,
    "pre-vote": "true",
    # The check refuses to add a learner while any member is down, and for 5 s after each connects.
    "strict-reconfig-check": "false",
    "auto-compaction-mode": "periodic",
    "auto-compaction-retention": "20s",
    "snapshot-count": 5_000,
    "max-wals": 2,
    "quota-backend-bytes": 8 << 30,
    "max-txn-ops": 16_384,
    "max-request-bytes": 8 << 20,
    "client-cert-auth": "true",
    "peer-client-cert-auth": "true",
    "logger": "zap",
    "log-level": "error",  # etcd 3.4 logs a warning for every gateway request.
    "log-outputs": "stderr",
}


def set_parent_death_signal() -> None:
    _prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)


def find_etcd() -> Path:
    return find_program("etcd", "etcd >=3.4.16,<3.6")


def get_peer_url(member: Member) -> str:
    return f"https://{member.etcd_peer_address}"


def build_flags(member: Member, listen_host: str, credentials: EtcdCredentials) -> dict[str, object]:
    """Return the flags that are the same for every start of member."""
    client_url = f"https://127.0.0.1:{member.etcd_client_port}"
    tls_flags = {
        "trusted-ca-file": credentials.ca_file,
        "cert-file": credentials.certificate_file,
        "key-file": credentials.key_file,
    }
    return {
        "name": member.name,
        "listen-peer-urls": f"https://{format_address(listen_host, member.etcd_peer_port)}",
        "initial-advertise-peer-urls": get_peer_url(member),
        "listen-client-urls": client_url,
        "advertise-client-urls": client_url,
        **tls_flags,
        **{f"peer-{name}": path for name, path in tls_flags.items()},
        **_FIXED_FLAGS,
    }


async def run_with_etcd(program: Path, flags: dict[str, object], operate: Callable[[], Coroutine[Any, Any, T]]) -> T:
    """Run etcd until operate returns. If etcd exits first, cancel operate and raise EtcdError."""
    process = await asyncio.create_subprocess_exec(
        program,
        *(f"--{name}={value}" for name, value in flags.items()),
        stdin=asyncio.subprocess.DEVNULL,
        stdout=asyncio.subprocess.DEVNULL,
        stderr=asyncio.subprocess.PIPE,
        limit=16 << 20,
        env={"GOMAXPROCS": "2"},  # Inherited ETCD_* and proxy variables would change etcd's behaviour.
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
        text = line[:1000].decode(errors="replace").rstrip()
        logger.warning("etcd: %s", text)
    return f"etcd exited with status {await process.wait()}: {text}"
