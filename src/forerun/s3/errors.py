"""Failures of S3 requests. Messages omit the server's text, which can quote the access key and the signature."""

import re
from http import HTTPStatus
from urllib.parse import urlsplit

from forerun.errors import ClusterUnavailableError, ForerunError, InvalidInputError

# S3 sends these with status 400 or, during a copy, 200.
_TRANSIENT_CODES = {"BadDigest", "IncompleteBody", "InternalError", "RequestTimeout", "ServiceUnavailable", "SlowDown"}
_THROTTLING_PATTERN = re.compile("Throttl|TooManyRequests|RequestLimitExceeded")  # S3 passes on the codes of KMS.
_TRANSIENT_STATUSES = {408, 409, 429, 499, *range(500, 600)} - {501}
_STATUS_PHRASES = {status.value: status.phrase for status in HTTPStatus}


class S3Error(ForerunError):
    def __init__(self, message: str, status: int | None = None, code: str = "") -> None:
        super().__init__(message)
        self.status = status  # None without a response. Not sent over RPC.
        self.code = code  # Such as "NoSuchKey". Not sent over RPC.

    @property
    def is_signature_refused(self) -> bool:
        """Whether the request may succeed with other credentials, or at another endpoint."""
        return self.status == HTTPStatus.FORBIDDEN or self.code in ("ExpiredToken", "InvalidToken", "NoSuchBucket")


class TransientS3Error(S3Error, ClusterUnavailableError):
    """A later try may succeed. A write that failed this way may have taken effect, or may do so later."""


class ExpiredRequestError(TransientS3Error):
    """The presigned request, or the credentials that signed it, have expired."""


class PermanentS3Error(S3Error, InvalidInputError):
    """Another try would fail in the same way."""


class ObjectNotFoundError(PermanentS3Error):
    """The bucket exists, but the key or version does not."""


class PreconditionFailedError(PermanentS3Error):
    """The object differs from the one that a read expected, or a conditional write found the key in use."""


def describe_request(action: str, name: object, url: str) -> str:
    """Return the start of an error message, with only the scheme, host and port of url."""
    parts = urlsplit(url)
    return f"cannot {action} {name} at {parts.scheme}://{parts.netloc.rpartition('@')[2]}"


def parse_response_error(description: str, status: int, body: bytes) -> S3Error:
    fields = dict(re.findall(r"<(Code|Message)>([^<]*)<", body.decode(errors="replace")))
    return build_response_error(description, status, fields.get("Code", ""), fields.get("Message", ""))


def build_response_error(description: str, status: int, code: str, server_message: str) -> S3Error:
    code = code if re.fullmatch(r"[A-Za-z][A-Za-z0-9.]{0,63}", code) else ""
    message = f"{description}: HTTP {status} {code or _STATUS_PHRASES.get(status, '')}".rstrip()
    if code == "ExpiredToken" or (code == "AccessDenied" and "expired" in server_message):
        return ExpiredRequestError(f"{message} (the signature has expired)", status, code)
    if status in _TRANSIENT_STATUSES or code in _TRANSIENT_CODES or _THROTTLING_PATTERN.search(code):
        return TransientS3Error(message, status, code)
    if status == 404 and code != "NoSuchBucket":
        return ObjectNotFoundError(message, status, code)
    if status in (412, 416):
        return PreconditionFailedError(message, status, code)
    if status == 403:
        message += " (check the credentials and their permissions)"
    return PermanentS3Error(message, status, code)
