from hashlib import sha256
from types import SimpleNamespace

from msgspec.structs import replace

from forerun.net.messages import AUDIT, PRIMARY, Result
from forerun.outputs import FileSet, OutputFile
from forerun.partition.attempts import AttemptTable


def test_audit_does_not_inherit_the_digest_of_a_misreported_primary():
    output = FileSet([OutputFile("output", sha256(b"1").digest(), 1, data=b"1")], "task")
    attempt = SimpleNamespace(worker=None, auditor=None, phase=0, digest=b"", audit_digest=b"")
    for role, reported in ((PRIMARY, replace(output, synthetic=True)), (AUDIT, output)):
        site = SimpleNamespace(worker=role, domain=role)
        assert AttemptTable.record_result(None, attempt, role, site, Result(role, 0, b"", b"", reported), output, 0)
    assert attempt.digest != attempt.audit_digest
