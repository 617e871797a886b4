"""When certificates expire, and what to tell the operator."""

import time
from datetime import UTC, datetime

from forerun.net.tls import Credentials, get_current_credentials

WARNING_PERIOD_S = 60 * 86400.0
RENEWAL_ADVICE = "run `forerun cluster renew` and copy the new files to their machines"


def parse_expiry_time(*certificates: str) -> float:
    """Return the Unix time at which the first of the PEM certificates expires."""
    from cryptography import x509  # Imported on demand, so that nodes start sooner.

    return min(x509.load_pem_x509_certificate(text.encode()).not_valid_after_utc.timestamp() for text in certificates)


def get_expiry_time(credentials: Credentials) -> float:
    current = get_current_credentials(credentials)
    return parse_expiry_time(current.certificate, current.ca_certificate)


def is_renewal_due(expiry_time: float) -> bool:
    return expiry_time - time.time() <= WARNING_PERIOD_S


def describe_expiry(owners: str, expiry_time: float) -> str:
    remaining_days = (expiry_time - time.time()) / 86400
    verb = f"expires in {int(remaining_days)} days," if remaining_days > 0 else "expired"
    date = datetime.fromtimestamp(expiry_time, UTC)
    return f"The certificate of {owners} {verb} on {date:%Y-%m-%d at %H:%M} UTC; {RENEWAL_ADVICE}"
