"""One task's failures, and what follows from them: where it runs next, how soon, and when its failure is final.

Nothing that only one failure domain reported can fail a task. An attempt counts as failed once it has errors from two
domains, and a task counts as nondeterministic only if its outputs still differ without those of any one domain.
attribution.py adds the evidence of the task's step.
"""

from collections import Counter
from collections.abc import Set
from math import inf
from typing import NamedTuple

from msgspec import Struct

from forerun.lineage.tags import TASK_BITS
from forerun.messages.worker import AUDIT, PRIMARY, ErrorKind, Failure

# The failed attempts on verified inputs that fail a task. The other kinds are never the task's fault.
ATTEMPT_LIMITS = {
    ErrorKind.PERMANENT: 3,
    ErrorKind.TASK_FAILED: 3,
    ErrorKind.BAD_IN_PLACE_FILE: 3,
    ErrorKind.OUT_OF_MEMORY: 4,
    ErrorKind.OUT_OF_SPACE: 8,  # Other executions on the same disk may have caused some.
    ErrorKind.TERMINATED: 16,  # Usually a batch system's signal, but a script can signal itself.
}
# These count against a worker whose task succeeds elsewhere. The others depend on its load or on its batch system.
BLAMABLE_ERRORS = (ErrorKind.PERMANENT, ErrorKind.TASK_FAILED, ErrorKind.BAD_IN_PLACE_FILE)
DISPUTED_LIMIT_FACTOR = 4  # Applies once some execution of the task has succeeded, or while its step works elsewhere.
MAX_SYNTHETIC_MISMATCHES = 64
MAX_COMMAND_MISMATCHES = 12
MAX_HISTORY_LENGTH = 2 * MAX_SYNTHETIC_MISMATCHES
FIRST_RETRY_DELAY_S = 0.25
MAX_RETRY_DELAY_S = 16.0


class Kernel:
    """One boot of a machine, as one scheduler has seen it. Times are on that scheduler's clock."""

    def __init__(self, connected_at: float) -> None:
        self.connected_at = connected_at  # It had booted by then.
        self.running_at = connected_at  # It had not stopped by then.
        self._hosts: set[str] = set()
        self._responsive_count = 0

    def add_worker(self, host: str) -> None:
        self._hosts.add(host)
        self._responsive_count += 1

    def remove_worker(self) -> None:
        self._responsive_count -= 1

    def record_answered_ping(self, sent_at: float) -> None:
        """Any other message may have been sent long before it is read."""
        self.running_at = max(self.running_at, sent_at)

    def may_precede(self, other: "Kernel") -> bool:
        """Return whether this kernel seems to have stopped before other booted, possibly on the same machine."""
        has_ended = not self._responsive_count or not self._hosts.isdisjoint(other._hosts)
        return has_ended and self.running_at < other.connected_at


class Site(Struct, frozen=True, gc=False):
    """Where an execution runs. Placement uses domain, which is only a name that the machine has at that time."""

    worker: str
    domain: str
    host: str = ""
    kernel: Kernel | None = None  # None with --failure-domain.

    def is_independent(self, other: "Site") -> bool:
        """Return whether a result of one site can verify one of the other, once has_overlapped holds too."""
        if self.worker == other.worker or self.domain == other.domain or self.host == other.host:
            return False
        first, second = self.kernel, other.kernel
        return not (first and second and (first is second or first.may_precede(second) or second.may_precede(first)))

    def has_overlapped(self, other: "Site") -> bool:
        """Return whether both kernels are known to have run at the same time. True with --failure-domain."""
        first, second = self.kernel, other.kernel
        if first is None or second is None:
            return True
        return first.running_at >= second.connected_at and second.running_at >= first.connected_at


class CapableWorker(NamedTuple):
    """A known worker that is large enough for a task."""

    site: Site
    is_usable: bool  # It can get the task now.
    absence_s: float  # Infinite if it is present, so that there is no return to wait for.


class Observation(NamedTuple):
    """What one execution of a failed audit computed."""

    site: Site
    input_digest: bytes
    output_digest: bytes
    signature: bytes  # Covers everything that the audit compares.


def format_note(attempt_id: int, sites: list[Site], description: str) -> str:
    return f"Attempt {attempt_id >> TASK_BITS} on {' and '.join(site.worker for site in sites)} {description}."


class TaskHistory:
    def __init__(self) -> None:
        self.notes: list[str] = []
        self.observations: list[Observation] = []  # Two for each failed audit.
        self.blamable_sites: dict[Site, int] = {}  # With the role in which each failed.
        self.error_sites: set[Site] = set()  # Those that have reported TASK_FAILED.
        self.has_data_error = False  # Some execution has declared its input bad.
        self.data_error_sites: dict[bytes, Site] = {}  # One for each tool set of a data error on verified inputs.
        self.mismatch_count = 0  # On verified inputs.
        self.defers_audit = False  # The next primary's result may fail the task, so its audit waits for that result.
        self.stall_count = 0  # Failures that moving the task did not prevent, and that use no retry.
        self.stall_reason = ""
        self._first_space_error_at = inf
        self.restart_count = 0  # Of executions that seemed to hang.
        self.slow_attempt_ids: set[int] = set()  # The attempts with an execution that was duplicated as slow.
        self._repeated_errors: set[tuple[int, str]] = set()  # The role and domain of each.
        self._is_judged = False
        self._failed_sites: list[Site] = []  # One for each failure, the latest last.
        self._failed_attempt_counts: Counter[ErrorKind] = Counter()
        self._errors: dict[str, ErrorKind] = {}  # By domain, for the attempt that _errors_attempt_id names.
        self._error_roles: set[int] = set()  # Likewise.
        self._verified_error_domains: set[str] = set()  # Those of _errors that reported one on verified inputs.
        self._errors_attempt_id = 0
        self.has_succeeded = False
        self._data_error_domains: set[str] = set()  # Those of _verified_error_domains that reported a data error.
        self._data_error_attempt_count = 0  # Counted attempts with a data error in two domains.
        self._other_error_attempt_count = 0  # Those with TASK_FAILED and no data error.
        self._unconfirmed_doubling_count = 0

    @property
    def memory_doubling_count(self) -> int:
        return max(self._failed_attempt_counts[ErrorKind.OUT_OF_MEMORY], self._unconfirmed_doubling_count)

    @property
    def retry_delay_s(self) -> float:
        return min(FIRST_RETRY_DELAY_S * (1 << min(self.stall_count, 32) >> 1), MAX_RETRY_DELAY_S)

    @property
    def has_retries(self) -> bool:
        """Whether the task runs again after an attempt whose error is TASK_FAILED."""
        attempt_count = self._data_error_attempt_count + self._other_error_attempt_count
        return self.has_extra_attempts and (self.has_succeeded or attempt_count < ATTEMPT_LIMITS[ErrorKind.TASK_FAILED])

    @property
    def has_only_data_errors(self) -> bool:
        """Whether data errors alone used the retries. An attempt with one in a single domain uses an extra attempt."""
        limit = ATTEMPT_LIMITS[ErrorKind.TASK_FAILED]
        return self._data_error_attempt_count >= limit and not self._other_error_attempt_count

    @property
    def has_extra_attempts(self) -> bool:
        kind = ErrorKind.TASK_FAILED
        return self._failed_attempt_counts[kind] < ATTEMPT_LIMITS[kind] * DISPUTED_LIMIT_FACTOR

    def take_unjudged_mismatches(self, verified: Observation) -> bool:
        """Return whether an audit failed on the verified inputs, but only on the first call."""
        was_judged, self._is_judged = self._is_judged, True
        return not was_judged and any(each.input_digest == verified.input_digest for each in self.observations)

    @property
    def needs_untried_worker(self) -> bool:
        """Whether a retry is worth any wait for a slot: it has stalled, or half of the attempts of a kind are used."""
        return (
            self.stall_count > 0
            or self.mismatch_count >= MAX_COMMAND_MISMATCHES // 2
            or any(count >= ATTEMPT_LIMITS[kind] // 2 for kind, count in self._failed_attempt_counts.items())
        )

    def has_audit_without(self, verified: Observation) -> bool:
        """Return whether neither execution of some failed audit on the same inputs computed the verified output.

        One with the verified output_digest did, even if its worker misreported a size.
        """
        return any(
            all(
                each.input_digest == verified.input_digest and each.output_digest != verified.output_digest
                for each in pair
            )
            for pair in zip(self.observations[::2], self.observations[1::2], strict=False)
        )

    def add_note(self, attempt_id: int, sites: list[Site], description: str) -> None:
        """Record a failure or a reissue. The task's next executions avoid sites."""
        self.notes.append(format_note(attempt_id, sites, description))
        del self.notes[:-MAX_HISTORY_LENGTH]
        self._failed_sites = (self._failed_sites + sites)[-MAX_HISTORY_LENGTH:]

    def set_audit_deferral(self, defers_audit: bool) -> None:
        self.defers_audit = defers_audit

    def add_slow_attempt(self, attempt_id: int) -> None:
        self.slow_attempt_ids.add(attempt_id)

    def record_restart(self, attempt_id: int, site: Site, elapsed_s: float) -> None:
        self.add_note(attempt_id, [site], f"was restarted after {elapsed_s:.1f} s")
        self.restart_count += 1

    def record_space_error(self, now: float) -> float:
        """Returns the time of the first one."""
        self._first_space_error_at = min(self._first_space_error_at, now)
        return self._first_space_error_at

    def record_full_stores(self, attempt_id: int, site: Site) -> None:
        """The wait for site's outputs to leave starts anew once the stores have space."""
        self._first_space_error_at = inf
        self.add_note(attempt_id, [site], "lacked disk space")
        self.record_stall(
            f"it does not fit on the disk of {site.worker} beside verified outputs that the stores have no space for. "
            "Add disk space to the workers or the stores"
        )

    def record_stall(self, reason: str) -> None:
        self.stall_count += 1
        self.stall_reason = reason

    def list_avoided(self) -> tuple[Site, ...]:
        """Return the site of each failure, unless another domain has reproduced their result."""
        # Two executions that report different inputs confirm nothing, even if their outputs are equal.
        results = {(each.site.domain, each.signature) for each in self.observations if each.input_digest}
        domain_counts = Counter(signature for _, signature in results)
        confirmed = {each.site: each.input_digest and domain_counts[each.signature] > 1 for each in self.observations}
        return tuple(site for site in self._failed_sites if not confirmed.get(site))

    def get_error_roles(self, attempt_id: int) -> Set[int]:
        return self._error_roles if attempt_id == self._errors_attempt_id else set()

    def has_only_inconclusive_errors(self, attempt_id: int) -> bool:
        """Return whether the attempt has had an error that counts, but no data error."""
        has_error = attempt_id == self._errors_attempt_id and any(map(ATTEMPT_LIMITS.get, self._errors.values()))
        return has_error and not self._data_error_domains

    def has_data_error_only_in_role(self, attempt_id: int, role: int) -> bool:
        """Return whether the attempt has had a data error, and no error in its other role."""
        return self.get_error_roles(attempt_id) == {role} and bool(self._data_error_domains)

    def record_exit_status(self, attempt_id: int, site: Site, failure: Failure, is_speculative: bool) -> None:
        """Record the part of an error that decides about an omission. Repeating a call changes nothing."""
        if attempt_id != self._errors_attempt_id:
            self._errors_attempt_id, self._errors, self._error_roles = attempt_id, {}, set()
            self._verified_error_domains, self._data_error_domains = set(), set()
        if failure.kind is ErrorKind.TASK_FAILED:
            self.error_sites.add(site)
            self.has_data_error |= not failure.is_inconclusive
            if not (failure.is_inconclusive or is_speculative):
                self._data_error_domains.add(site.domain)
                if failure.command:
                    self.data_error_sites[failure.command.tool_set] = site

    def discard_data_errors(self) -> None:
        """Return the retries that data errors have used, because the job has pinned other large files than some saw."""
        self._data_error_attempt_count = self._failed_attempt_counts[ErrorKind.TASK_FAILED] = 0
        self.data_error_sites, self.error_sites = {}, set()

    def record_error(self, attempt_id: int, role: int, site: Site, failure: Failure, is_speculative: bool) -> bool:
        """Returns whether the attempt already had an error in site's domain."""
        self.record_exit_status(attempt_id, site, failure, is_speculative)
        if (kind := failure.kind) in ATTEMPT_LIMITS:
            self._error_roles.add(role)
            if not is_speculative:
                self._verified_error_domains.add(site.domain)
        if kind in BLAMABLE_ERRORS:
            self.blamable_sites[site] = role
        is_repeated = site.domain in self._errors
        if is_repeated and kind is ErrorKind.OUT_OF_MEMORY:
            # No second domain may ever confirm it: the other execution can have had more memory in an earlier epoch.
            self._unconfirmed_doubling_count = min(self.memory_doubling_count + 1, ATTEMPT_LIMITS[kind] - 1)
        if kind in ATTEMPT_LIMITS or not is_repeated:
            self._errors[site.domain] = kind
        return is_repeated

    def find_confirmed_error(self) -> ErrorKind | None:
        """If two domains have reported errors of the task in the latest attempt, return the more lenient kind."""
        if len(self._data_error_domains) > 1 and len(self._verified_error_domains) > 1:
            return ErrorKind.TASK_FAILED  # A third domain's error does not weaken two data errors.
        kinds = [kind for kind in self._errors.values() if kind in ATTEMPT_LIMITS]
        kinds.sort(
            key=lambda kind: (
                kind is not ErrorKind.TASK_FAILED,
                kind is not ErrorKind.OUT_OF_MEMORY,
                ATTEMPT_LIMITS[kind],
            )
        )
        return kinds[-1] if len(kinds) > 1 else None

    def count_failed_attempt(self, kind: ErrorKind, has_result: bool) -> bool:
        """A confirmed error uses a retry if two domains reported it on verified inputs. Returns whether to retry."""
        self._failed_attempt_counts[kind] += len(self._verified_error_domains) > 1
        if kind is ErrorKind.TASK_FAILED and len(self._verified_error_domains) > 1:
            self._data_error_attempt_count += len(self._data_error_domains) > 1
            self._other_error_attempt_count += not self._data_error_domains
        self._errors, self._verified_error_domains, self._data_error_domains = {}, set(), set()
        self.stall_count, self.stall_reason = 0, ""
        self.has_succeeded |= has_result
        limit = ATTEMPT_LIMITS[kind] * (DISPUTED_LIMIT_FACTOR if self.has_succeeded else 1)
        return self._failed_attempt_counts[kind] < limit

    def record_mismatch(self, observations: list[Observation], inputs_verified: bool) -> None:
        self.mismatch_count += inputs_verified
        self.observations += observations
        del self.observations[:-MAX_HISTORY_LENGTH]
        self.swap_roles(observations[0].site)

    def swap_roles(self, primary_site: Site) -> None:
        """Make primary_site the latest failure, so that two domains each run both roles."""
        if primary_site in self._failed_sites:
            self._failed_sites.remove(primary_site)
        self._failed_sites.append(primary_site)

    def add_repeated_error(self, role: int, site: Site) -> int:
        """Return the number of domains that have repeated an error in role, or 0 if that of site had before."""
        if (role, site.domain) in self._repeated_errors:
            return 0
        self._repeated_errors.add((role, site.domain))
        return sum(each == role for each, _ in self._repeated_errors)

    @property
    def depends_on_role(self) -> bool:
        """Whether errors or outputs differ between primaries and audits, rather than between domains or by chance."""
        if self.mismatch_count < MAX_COMMAND_MISMATCHES:
            return len(set(self.blamable_sites.values())) == 1 or bool(self._repeated_errors)
        latest = [each for each in self.observations if each.input_digest == self.observations[-1].input_digest]
        primaries, audits = (Counter(each.signature for each in latest[role::2]) for role in (PRIMARY, AUDIT))
        return primaries.keys().isdisjoint(audits) and all(
            2 * max(each.values()) > each.total() for each in (primaries, audits)
        )

    def is_explained_by_one_domain(self, *trusted: Observation, unaudited: Observation | None = None) -> bool:
        """Return whether the outputs for the latest inputs agree, with each other and trusted, without some domain."""
        observations = [*self.observations, unaudited] if unaudited else self.observations
        latest = (*observations, *trusted)[-1]
        relevant = [each for each in observations if each.input_digest == latest.input_digest]
        expected = {each.signature for each in trusted}
        return not relevant or any(
            len(expected.union(each.signature for each in relevant if each.site.domain != domain)) <= 1
            for domain in {each.site.domain for each in relevant}
        )
