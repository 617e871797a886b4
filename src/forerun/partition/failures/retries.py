"""One task's failures, and what follows from them: where it runs next, how soon, and when its failure is final.

Nothing that only one failure domain reported can fail a task. An attempt counts as failed once it has errors from two
domains, and a task counts as nondeterministic only if its outputs still differ without those of any one domain.
Once its retries are used, attribution.py can still have it probed on other machines.
"""

from collections import Counter
from collections.abc import Set
from typing import NamedTuple

from msgspec import Struct

from forerun.lineage.tags import TASK_BITS
from forerun.messages.worker import ErrorKind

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
# Unless they are inconclusive, these show a fault of the task or its data, so max_failed_inputs applies.
OMISSIBLE_ERRORS = (ErrorKind.TASK_FAILED, ErrorKind.OUT_OF_MEMORY)
DISPUTED_LIMIT_FACTOR = 4  # Applies once some execution of the task has succeeded.
MAX_SYNTHETIC_MISMATCHES = 64
MAX_COMMAND_MISMATCHES = 12
MAX_HISTORY_LENGTH = 2 * MAX_SYNTHETIC_MISMATCHES
FIRST_RETRY_DELAY_S = 0.25
MAX_RETRY_DELAY_S = 16.0


class Site(Struct, frozen=True, gc=False):
    """Where an execution runs."""

    worker: str
    domain: str


class Observation(NamedTuple):
    """What one execution of a failed audit computed."""

    site: Site
    input_digest: bytes
    signature: bytes  # Covers everything that the audit compares.


class TaskHistory:
    def __init__(self) -> None:
        self.notes: list[str] = []
        self.observations: list[Observation] = []  # Two for each failed audit.
        self.blamable_sites: dict[Site, int] = {}  # With the role in which each failed.
        self.error_domains: set[str] = set()  # Those with any error on verified inputs.
        self.error_tools: set[bytes] = set()  # CommandRecord.tools of those errors.
        self.conclusive_domains: set[str] = set()  # Those with an error that points to the task or its data.
        self.interrupted_domains: set[str] = set()  # An execution there was cancelled after outlasting two errors.
        self.error_roles: set[int] = set()  # Of the attempt that _errors_attempt_id names.
        self.repeated_probe_count = 0
        self.mismatch_count = 0  # On verified inputs.
        self.stall_count = 0  # Failures that moving the task did not prevent, and that use no retry.
        self.stall_reason = ""
        self._failed_sites: dict[Site, None] = {}  # Ordered set, the latest last.
        self._failed_attempt_counts: Counter[ErrorKind] = Counter()
        self._errors: dict[str, ErrorKind] = {}  # By domain, for the attempt that _errors_attempt_id names.
        self._errors_attempt_id = 0
        self.has_succeeded = False
        self._unprobed_sites: list[Site] = []
        self._probed_domain_count = 0  # The size of error_domains when the latest probe began.
        self._unconfirmed_doubling_count = 0

    @property
    def memory_doubling_count(self) -> int:
        return max(self._failed_attempt_counts[ErrorKind.OUT_OF_MEMORY], self._unconfirmed_doubling_count)

    @property
    def retry_delay_s(self) -> float:
        return min(FIRST_RETRY_DELAY_S * (1 << min(self.stall_count, 32) >> 1), MAX_RETRY_DELAY_S)

    def is_omissible(self, kind: ErrorKind) -> bool:
        """Return whether the errors point to the task itself, now that it has exhausted the retries of kind."""
        return kind in OMISSIBLE_ERRORS and len(self.conclusive_domains) > 1 and not self.has_succeeded

    def are_outputs_distinct(self) -> bool:
        """Return False if some output was computed twice, so that the others may come from faulty machines."""
        return len({(each.input_digest, each.signature) for each in self.observations}) == len(self.observations)

    def add_note(self, attempt_id: int, sites: list[Site], description: str) -> None:
        """Record a failure or a reissue. The task's next executions avoid sites."""
        names = " and ".join(site.worker for site in sites)
        self.notes.append(f"Attempt {attempt_id >> TASK_BITS} on {names} {description}.")
        del self.notes[:-MAX_HISTORY_LENGTH]
        for site in sites:
            self._failed_sites[site] = self._failed_sites.pop(site, None)

    def record_stall(self, reason: str) -> None:
        self.stall_count += 1
        self.stall_reason = reason

    def list_avoided(self) -> tuple[Site, ...]:
        """Return the sites outside a probe, then those of failures unless another domain has reproduced the output."""
        domain_counts = Counter(signature for _, signature in {(site.domain, s) for site, _, s in self.observations})
        confirmed = {each.site: domain_counts[each.signature] > 1 for each in self.observations}
        failed = [site for site in self._failed_sites if not confirmed.get(site)][-MAX_HISTORY_LENGTH:]
        return (*(site for site in self._unprobed_sites if site not in self._failed_sites), *failed)

    def start_probe(self, sites: list[Site], domains: Set[str]) -> None:
        """Direct the next executions to domains, by avoiding the rest of sites."""
        self._unprobed_sites = [site for site in sites if site.domain not in domains]
        self._failed_sites = {site: None for site in self._failed_sites if site.domain not in domains}
        if self._probed_domain_count == len(self.error_domains):
            self.repeated_probe_count += 1
            self.stall_count = self.repeated_probe_count
            self.stall_reason = f"it has failed in {len(self.error_domains)} failure domains, and awaits {min(domains)}"
        self._probed_domain_count = len(self.error_domains)

    def record_interruption(self, domains: Set[str]) -> None:
        self.interrupted_domains |= domains

    def record_machine(self, site: Site, tools: bytes) -> None:
        """Record where an error on verified inputs occurred."""
        self.error_domains.add(site.domain)
        if tools:
            self.error_tools.add(tools)

    def record_error(self, attempt_id: int, role: int, site: Site, kind: ErrorKind, is_inconclusive: bool) -> bool:
        """Returns whether the attempt already had an error in site's domain."""
        if attempt_id != self._errors_attempt_id:
            self._errors_attempt_id, self._errors, self.error_roles = attempt_id, {}, set()
        self.error_roles.add(role)
        if kind in BLAMABLE_ERRORS:
            self.blamable_sites[site] = role
        if kind in OMISSIBLE_ERRORS and not is_inconclusive:
            self.conclusive_domains.add(site.domain)
        is_repeated = site.domain in self._errors
        if is_repeated and kind is ErrorKind.OUT_OF_MEMORY:
            # No second domain may ever confirm it: the other execution can have had more memory in an earlier epoch.
            self._unconfirmed_doubling_count = min(self.memory_doubling_count + 1, ATTEMPT_LIMITS[kind] - 1)
        if kind in ATTEMPT_LIMITS or not is_repeated:
            self._errors[site.domain] = kind
        return is_repeated

    def find_confirmed_error(self) -> ErrorKind | None:
        """If two domains have reported errors of the task in the latest attempt, return the more lenient kind."""
        kinds = [kind for kind in self._errors.values() if kind in ATTEMPT_LIMITS]
        kinds.sort(key=lambda kind: (kind not in OMISSIBLE_ERRORS, ATTEMPT_LIMITS[kind]))
        return kinds[-1] if len(kinds) > 1 else None

    def count_failed_attempt(self, kind: ErrorKind, has_result: bool) -> bool:
        """Count an attempt on verified inputs whose error is confirmed. Returns whether to retry."""
        self._errors = {}
        self.stall_count, self.stall_reason = 0, ""
        self.has_succeeded |= has_result
        limit = ATTEMPT_LIMITS[kind] * (DISPUTED_LIMIT_FACTOR if self.has_succeeded else 1)
        self._failed_attempt_counts[kind] = min(self._failed_attempt_counts[kind] + 1, limit)  # Probes use no retry.
        return self._failed_attempt_counts[kind] < limit

    def record_mismatch(self, observations: list[Observation], inputs_verified: bool) -> None:
        self.mismatch_count += inputs_verified
        self.observations += observations
        del self.observations[:-MAX_HISTORY_LENGTH]

    def is_explained_by_one_domain(self, *trusted: Observation) -> bool:
        """Return whether the outputs for the latest inputs agree, with each other and trusted, without some domain."""
        latest = (*self.observations, *trusted)[-1]
        relevant = [each for each in self.observations if each.input_digest == latest.input_digest]
        expected = {each.signature for each in trusted}
        return not relevant or any(
            len(expected.union(each.signature for each in relevant if each.site.domain != domain)) <= 1
            for domain in {each.site.domain for each in relevant}
        )
