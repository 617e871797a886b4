"""When the steps of the maintenance repeat, and the last error that made one repeat."""

import logging
from collections.abc import Iterator
from contextlib import contextmanager

from forerun.errors import ForerunError

logger = logging.getLogger(__name__)

REPAIR_INTERVAL_S = 2.0
RETRY_INTERVAL_S = 0.25
DUTY_CYCLE = 0.1  # The share of the time that a pass over all blobs may take.


class ErrorLog:
    def __init__(self) -> None:
        self.last_error = ""

    @contextmanager
    def record_errors(self) -> Iterator[None]:
        """Suppress and log the errors that a later attempt may not have."""
        try:
            yield
        except (ForerunError, OSError) as error:
            if str(error) != self.last_error:
                logger.warning("blob maintenance will be retried: %s", error)
            self.last_error = str(error)
        except Exception as error:  # Every store would meet it, so an exit would end the quorum.
            if repr(error) != self.last_error:
                logger.exception("blob maintenance will be retried")
            self.last_error = repr(error)
