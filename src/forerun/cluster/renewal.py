"""Lets a running process take over a renewed certificate or a newer membership from its configuration file."""

import asyncio
import logging
from contextlib import suppress

from msgspec.structs import replace

from forerun.config import ClusterConfig, load_cluster_config
from forerun.errors import InvalidInputError
from forerun.net.tls import RENEWAL_POLL_INTERVAL_S, get_current_credentials, renew_credentials

logger = logging.getLogger(__name__)


async def follow_renewals(config: ClusterConfig) -> None:
    """Run until cancelled. Ignores a file that is missing or incomplete, or belongs to another cluster or role."""
    while config.path:
        await asyncio.sleep(RENEWAL_POLL_INTERVAL_S)
        with suppress(InvalidInputError, OSError):
            if await asyncio.to_thread(config.path.is_fifo):  # A pipe can be read only once.
                return
            latest = await asyncio.to_thread(load_cluster_config, config.path, config.role)
            is_same_owner = (latest.cluster_id, latest.role) == (config.cluster_id, config.role)
            renewed = replace(latest.credentials, store_list=config.credentials.store_list)
            if is_same_owner:
                config.credentials.tracker.adopt_record(latest.signed_membership)
            if is_same_owner and renewed != get_current_credentials(config.credentials):
                renew_credentials(config.credentials, renewed)
                logger.info("loaded a new certificate from %s", config.path)
