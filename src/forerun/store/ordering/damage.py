"""The damage that a store has found in its own records, for its log, status and metrics."""

import logging
import time

logger = logging.getLogger(__name__)

_NOTICE_DURATION_S = 24 * 3600.0


class RecordDamageLog:
    def __init__(self) -> None:
        self.count = 0
        self._peer_revisions: dict[str, int] = {}
        self._description = ""
        self._expires_at = 0.0
        self._loaded_revision: int | None = None

    def record_damage(self, description: str) -> None:
        logger.warning("found damage to the records: %s", description)
        self.count += 1
        self._description, self._expires_at = description, time.monotonic() + _NOTICE_DURATION_S
        self._loaded_revision = None

    def record_loaded_revisions(self, revision: int, peer_revisions: dict[str, int]) -> None:
        self._loaded_revision = revision
        self._peer_revisions = peer_revisions | self._peer_revisions

    def record_peer_revision(self, name: str, revision: int) -> None:
        self._peer_revisions[name] = revision

    def get_peer_revisions(self) -> dict[str, int]:
        """Return the last revision that each other store flushed, from which it can tell that its disk is old."""
        return dict(self._peer_revisions)

    def check_loaded_revision(self, earlier_revision: int) -> None:
        """Record damage if the disk held less than earlier_revision, which this store had reached before."""
        if self._loaded_revision is not None and self._loaded_revision < earlier_revision:
            found = f"revision {self._loaded_revision}" if self._loaded_revision else "no records"
            self.record_damage(f"the disk held {found}, although this store had reached revision {earlier_revision}")

    def check_empty_disk(self, incarnation: int) -> None:
        """An incarnation proves that this store had flushed records, but not that it flushed that revision."""
        if self._loaded_revision == 0:
            self.check_loaded_revision(incarnation)

    def describe_repair(self) -> str:
        return f"repaired damage: {self._description}" if time.monotonic() < self._expires_at else ""
