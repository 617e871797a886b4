"""Finds workers that corrupt outputs, from the audit verdicts that one scheduler sees.

A mismatch implicates two workers, and which one was wrong is known only after the retry's audit. Waiting for that would
admit a whole audit delay of further failures, so workers are judged on mismatches, and blame refines them later.

For every window that starts at one of a worker's recent mismatches, a likelihood-ratio test compares the worker's
mismatch rate with that of all other attempts in the same window. A failure rate that is high everywhere, or that
changes over time, therefore implicates no worker. A second test compares it with the other workers' attempts in the
steps of its mismatches, so a worker that happens to run a job or a step with a high failure rate is not implicated.
"""

import logging
import math
from collections import Counter, defaultdict, deque
from collections.abc import Collection
from dataclasses import dataclass, field
from typing import Literal, NamedTuple

from forerun.formats import StoredFormat
from forerun.partition.state.steps import StepVerdicts

logger = logging.getLogger(__name__)

HealthState = Literal["healthy", "quarantined", "probation"]

# Thresholds on the log-likelihood ratio. A healthy worker passes x in one window with probability below exp(-x).
# The logarithm of the worker count is added, so that false quarantines do not multiply with the cluster's size.
QUARANTINE_THRESHOLD = 13.0
PROBATION_THRESHOLD = 6.0
# The attempts of a batch share one pair of workers, so this much must remain without the most frequent partner.
INDEPENDENT_THRESHOLD = 8.0

MIN_BASELINE_MISMATCHES = 4  # Fewer mismatches of the other workers do not show that a step fails everywhere.
# Each step's baseline gains this many trials at its partition's rate, so mismatches in many steps are evidence
# before other workers have run them. It is too little to quarantine a worker for the mismatches of a single step.
PRIOR_TRIAL_COUNT = 1
MISMATCH_HISTORY_LENGTH = 48
MIN_USABLE_WORKERS = 2  # An attempt needs a primary and an auditor.
MAX_QUARANTINED_SHARE = 0.25
FIRST_QUARANTINE_S = 300.0  # Doubles with each repeated quarantine.
MAX_QUARANTINE_S = 6 * 3600.0
# Probation lasts as long as the quarantine before it, and until the worker has had this many verdicts.
PROBATION_VERDICT_COUNT = 200
SWEEP_INTERVAL_S = 7 * 86_400.0  # Evidence against a worker that is absent at two sweeps in a row is dropped.


@dataclass(slots=True)
class _Mismatch:
    """A failed audit, shared by the histories of its two workers."""

    step: StepVerdicts
    blamed: str | None = None


class _HistoryEntry(NamedTuple):
    """A mismatch as one worker took part in it, with the counters just after it."""

    mismatch: _Mismatch
    partner: str
    verdict_count: int
    total_verdict_count: int
    total_mismatch_count: int


@dataclass(slots=True)
class _WorkerEvidence:
    verdict_count: int = 0
    blame_count: int = 0
    probation_verdict_count: int = 0
    history: deque[_HistoryEntry] = field(default_factory=lambda: deque(maxlen=MISMATCH_HISTORY_LENGTH))
    # For each recent mismatch whose blame is assigned, whether that was this worker.
    blames: deque[bool] = field(default_factory=lambda: deque(maxlen=MISMATCH_HISTORY_LENGTH))


class _Quarantine(NamedTuple):
    """A quarantine and the probation after it. The sink holds it, so it binds every scheduler and outlives them."""

    started_at: float  # Unix time.
    duration_s: float


QUARANTINE_FORMAT = StoredFormat("quarantine", 1, _Quarantine)


def _compute_log_likelihood(failure_count: float, trial_count: float) -> float:
    """Return the maximum Bernoulli log-likelihood of failure_count failures in trial_count trials."""
    counts = (failure_count, trial_count - failure_count)
    return sum(count * math.log(count / trial_count) for count in counts if count > 0)


def _compute_outlier_score(failures: int, trials: int, other_failures: float, other_trials: float) -> float:
    """Return the log-likelihood ratio of two failure rates against one, or 0 unless the first rate is higher."""
    if failures * other_trials <= other_failures * trials:
        return 0.0
    return (
        _compute_log_likelihood(failures, trials)
        + _compute_log_likelihood(other_failures, other_trials)
        - _compute_log_likelihood(failures + other_failures, trials + other_trials)
    )


class _StepBaselines:
    """The mismatch rates of the attempts without one worker, by step."""

    def __init__(self, worker: str) -> None:
        self._worker = worker
        self._samples: dict[StepVerdicts, tuple[float, float]] = {}  # (failures, trials)

    def compute_score(self, failure_counts: Counter[StepVerdicts], pass_count: int, pooled_trials: int) -> float:
        """Compare the worker with one sample that has the mean rate of the steps of its failures, and its variance."""
        samples = [(count, *self._get_sample(step)) for step, count in failure_counts.items()]
        samples = [(count, failures, trials) for count, failures, trials in samples if trials]
        if not samples:
            return 0.0
        total = sum(count for count, _, _ in samples)
        other_trials = total**2 / sum(count**2 / trials for count, _, trials in samples)
        other_rate = sum(count * failures / trials for count, failures, trials in samples) / total
        score, extrapolated_score = (
            _compute_outlier_score(total, total + pass_count, other_rate * size, size)
            for size in (other_trials, max(other_trials, pooled_trials))
        )
        # Early in a job the steps have few trials. Once those suffice to show a difference, their rate is trusted.
        return extrapolated_score if score >= INDEPENDENT_THRESHOLD else score

    def _get_sample(self, step: StepVerdicts) -> tuple[float, float]:
        if step not in self._samples:
            counts = [each.count_attempts_without(self._worker) for each in step.related]
            total_failures, total_trials = map(sum, zip(*counts, strict=True))
            weight = min(PRIOR_TRIAL_COUNT / (total_trials or 1), 1)
            for each, (failures, trials) in zip(step.related, counts, strict=True):
                self._samples[each] = failures + weight * total_failures, trials + weight * total_trials
        return self._samples[step]


def _mismatches_everywhere(step: StepVerdicts, worker: str) -> bool:
    """Return whether the step's audits fail at least half as often without worker as with it."""
    failures, trials = step.count_attempts_with(worker)
    other_failures, other_trials = step.count_attempts_without(worker)
    return other_failures >= MIN_BASELINE_MISMATCHES and 2 * other_failures * trials >= failures * other_trials


class WorkerHealth:
    """Moves workers between healthy, quarantined and probation. A worker on probation is used but judged sooner."""

    def __init__(self) -> None:
        self.quarantined: set[str] = set()
        self._evidence: defaultdict[str, _WorkerEvidence] = defaultdict(_WorkerEvidence)
        self._quarantines: dict[str, _Quarantine] = {}
        self._suspects: set[str] = set()  # Workers with evidence that update has not evaluated yet.
        self._total_verdict_count = 0  # Counts each attempt twice, once for each worker.
        self._total_mismatch_count = 0
        self._next_sweep_at = 0.0
        self._absent_at_sweep: set[str] = set()
        self._stored_records: dict[str, bytes] = {}

    @property
    def has_new_evidence(self) -> bool:
        return bool(self._suspects)

    def record_verdicts(self, worker: str, count: int) -> None:
        """Record that worker took part in count more compared attempts, matching or not."""
        self._evidence[worker].verdict_count += count
        self._evidence[worker].probation_verdict_count += count
        self._total_verdict_count += count

    def record_mismatch(self, worker: str, auditor: str, step: StepVerdicts) -> None:
        """Record a failed audit. The verdict counts of all workers must be current and include it."""
        self._total_mismatch_count += 1
        if worker in self.quarantined or auditor in self.quarantined:
            return
        mismatch = _Mismatch(step)
        totals = (self._total_verdict_count, self._total_mismatch_count)
        for name, partner in ((worker, auditor), (auditor, worker)):
            evidence = self._evidence[name]
            evidence.history.append(_HistoryEntry(mismatch, partner, evidence.verdict_count, *totals))
            self._suspects.add(name)

    def record_blame(self, blamed: str, partner: str, step: StepVerdicts | None) -> None:
        """Record that blamed had the wrong digest in a mismatch with partner in step or, without one, an error."""
        self._evidence[blamed].blame_count += 1
        if blamed not in self.quarantined and partner not in self.quarantined:
            self._suspects.add(blamed)
            if not (step and _mismatches_everywhere(step, blamed)):
                self._evidence[blamed].blames.append(True)
            self._evidence[partner].blames.append(False)
        # The busier worker's history may have dropped the mismatch already.
        for name, other in (blamed, partner), (partner, blamed):
            for entry in self._evidence[name].history:
                if entry.partner == other and entry.mismatch.blamed is None:
                    entry.mismatch.blamed = blamed
                    return

    def update_quarantines(
        self, now: float, live_workers: Collection[str], stored_records: dict[str, bytes]
    ) -> dict[str, bytes | None]:
        """Apply the sink's records, expiry and new evidence. Returns the records to write, with None to delete one."""
        if stored_records != self._stored_records:
            self._apply_stored_records(stored_records)
        changes: dict[str, bytes | None] = dict.fromkeys(self._expire_quarantines(now))
        for worker, quarantine in self._quarantines.items():
            if quarantine.started_at > now:  # The clock of the scheduler that started it was ahead.
                self._quarantines[worker] = quarantine._replace(started_at=now)
                changes[worker] = QUARANTINE_FORMAT.encode(self._quarantines[worker])
        if now >= self._next_sweep_at:
            self._next_sweep_at = now + SWEEP_INTERVAL_S
            absent = self._evidence.keys() - live_workers - self._quarantines.keys()
            for worker in absent & self._absent_at_sweep:
                del self._evidence[worker]
            self._absent_at_sweep = absent
        live_count = len(live_workers)
        limit = min(math.ceil(live_count * MAX_QUARANTINED_SHARE), live_count - MIN_USABLE_WORKERS)
        scores = {worker: self._score_worker(worker) for worker in self._suspects if worker in live_workers}
        self._suspects.clear()
        for _, worker in sorted(((score, worker) for worker, score in scores.items() if score), reverse=True):
            # Scored again, because a worker quarantined in this loop explains its partners' mismatches.
            if len(self.quarantined.intersection(live_workers)) < limit and self._score_worker(worker):
                logger.warning("quarantined worker %s", worker)
                previous = self._quarantines.get(worker)
                duration_s = min(2 * previous.duration_s, MAX_QUARANTINE_S) if previous else FIRST_QUARANTINE_S
                self._start_quarantine(worker, _Quarantine(now, duration_s))
                changes[worker] = QUARANTINE_FORMAT.encode(self._quarantines[worker])
        return changes

    def get_state(self, worker: str) -> HealthState:
        if worker in self.quarantined:
            return "quarantined"
        return "probation" if worker in self._quarantines else "healthy"

    def get_blame_count(self, worker: str) -> int:
        evidence = self._evidence.get(worker)
        return evidence.blame_count if evidence else 0

    def _score_worker(self, worker: str) -> float:
        """Return the strongest evidence against worker, or 0 if it does not justify a quarantine."""
        threshold = PROBATION_THRESHOLD if worker in self._quarantines else QUARANTINE_THRESHOLD
        score = max(self._score_mismatches(worker), self._score_blame(worker))
        return score if score >= threshold + math.log(len(self._evidence)) else 0.0

    def _score_blame(self, worker: str) -> float:
        """Compare worker with its partners. This decides if there are too few other workers to compare with."""
        own_count = 0
        best_score = 0.0
        for resolved_count, is_blamed in enumerate(reversed(self._evidence[worker].blames), start=1):
            own_count += is_blamed
            if 2 * own_count > resolved_count:
                score = _compute_log_likelihood(own_count, resolved_count) - resolved_count * math.log(0.5)
                best_score = max(best_score, score)
        return best_score

    def _score_mismatches(self, worker: str) -> float:
        """Compare worker's attempts with both baselines, and return the highest score of any window."""
        evidence = self._evidence[worker]
        unresolved_by_partner: Counter[str] = Counter()
        failures_by_step: Counter[StepVerdicts] = Counter()
        baselines = _StepBaselines(worker)
        failures = later_verdict_count = 0
        best_score = 0.0
        # A window excludes the mismatch that starts it, which was selected for being a mismatch. Verdicts are counted
        # a report at a time, so only a report's last mismatch starts one: the others' trials would be left out.
        for mismatch_count, start in enumerate(reversed(evidence.history)):
            trials = max(evidence.verdict_count - start.verdict_count, mismatch_count)
            # Mismatches blamed on a partner count as the other workers' failures.
            other_failures = self._total_mismatch_count - start.total_mismatch_count - failures
            other_trials = max((self._total_verdict_count - start.total_verdict_count) // 2 - trials, other_failures)
            score = _compute_outlier_score(failures, trials, other_failures, other_trials)
            if start.verdict_count < later_verdict_count and score > max(INDEPENDENT_THRESHOLD, best_score):
                shared = max(unresolved_by_partner.values(), default=0)
                independent = _compute_outlier_score(failures - shared, trials - shared, other_failures, other_trials)
                if independent >= INDEPENDENT_THRESHOLD:
                    step_score = baselines.compute_score(failures_by_step, trials - failures, other_trials)
                    best_score = max(best_score, min(score, step_score))
            later_verdict_count = start.verdict_count
            if start.mismatch.blamed in (worker, None):
                failures += 1
                failures_by_step[start.mismatch.step] += 1
                unresolved_by_partner[start.partner] += start.mismatch.blamed is None
        return best_score

    def _apply_stored_records(self, records: dict[str, bytes]) -> None:
        for worker in self._stored_records.keys() - records.keys() - self.quarantined:
            self._quarantines.pop(worker, None)
        for worker, record in records.items():
            quarantine = QUARANTINE_FORMAT.decode(record)
            if record != self._stored_records.get(worker) and quarantine > self._quarantines.get(worker, ()):
                self._start_quarantine(worker, quarantine)
        self._stored_records = records

    def _start_quarantine(self, worker: str, quarantine: _Quarantine) -> None:
        self._quarantines[worker] = quarantine
        self.quarantined.add(worker)
        self._evidence[worker].history.clear()
        self._evidence[worker].blames.clear()
        for evidence in self._evidence.values():
            for entry in evidence.history:
                if entry.partner == worker and entry.mismatch.blamed is None:
                    entry.mismatch.blamed = worker

    def _expire_quarantines(self, now: float) -> list[str]:
        """Returns the workers whose probation has ended."""
        ended = []
        for worker, (started_at, duration_s) in self._quarantines.items():
            evidence = self._evidence[worker]
            if worker in self.quarantined:
                if now >= started_at + duration_s:
                    self.quarantined.remove(worker)
                    evidence.probation_verdict_count = 0
            elif now >= started_at + 2 * duration_s and evidence.probation_verdict_count >= PROBATION_VERDICT_COUNT:
                ended.append(worker)
        for worker in ended:
            del self._quarantines[worker]
        return ended
