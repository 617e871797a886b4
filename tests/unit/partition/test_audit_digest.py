from hashlib import sha256
from types import SimpleNamespace

from msgspec.structs import replace

from forerun.messages.worker import AUDIT, PRIMARY, Result
from forerun.outputs import FileSet, OutputFile
from forerun.partition.failures.retries import Site
from forerun.partition.state.attempts import AttemptTable


def test_audit_does_not_inherit_the_digest_of_a_misreported_primary():
    output = FileSet([OutputFile("output", sha256(b"1").digest(), 1, data=b"1")], "task")
    attempt = SimpleNamespace(
        vertex=0, worker=None, auditor=None, phase=0, unhashed_audit=None, digest=b"", audit_digest=b""
    )
    for role, reported in ((PRIMARY, replace(output, synthetic=True)), (AUDIT, output)):
        site = Site(f"worker-{role}", f"host-{role}", f"host-{role}")
        execution, result = SimpleNamespace(attempt=attempt, role=role), Result(role, 0, b"", b"", reported)
        assert not AttemptTable.record_results(None, site, [execution], [result], [output], 0).unrecorded
    assert attempt.digest != attempt.audit_digest
