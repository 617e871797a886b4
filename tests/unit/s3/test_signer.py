"""Which store signs a transfer's next request."""

from unittest.mock import AsyncMock, Mock

from forerun.s3.errors import TransientS3Error
from forerun.sink.signer import RequestSigner
from tests.harness.coroutines import run_async


@run_async
async def test_store_whose_endpoint_does_not_answer_is_demoted():
    signer = RequestSigner(pool := Mock(run_on_any=AsyncMock(return_value=("link", []))))
    await signer.sign_requests(None, None)
    assert not signer.record_failure(TransientS3Error("connection refused"))  # The caller waits, and signs again.
    pool.demote_link.assert_called_once_with("link")
