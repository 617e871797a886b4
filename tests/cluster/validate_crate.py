"""Runs roc-validator offline, prints its issues, and exits 1 if there is any. Usage: validate_crate.py CRATE [SEVERITY]

The validator resolves the RO-Crate context from its HTTP cache, which is filled from the copy in the rocrate package.
It replaces functions of rdflib and configures logging, so it has its own process.
"""

import sys
import tempfile
from importlib.resources import files
from pathlib import Path

from requests import Request
from requests_cache import CachedRequest, CachedResponse, SQLiteCache
from rocrate_validator import services

CONTEXT_URL = "https://w3id.org/ro/crate/1.3/context"


def validate_crate(crate, severity="REQUIRED"):
    problems = []

    def refuse_network(event, arguments):
        if event in ("socket.getaddrinfo", "socket.connect"):
            problems.append(f"the validator tried to use the network: {arguments}")
            raise OSError(problems[-1])

    sys.addaudithook(refuse_network)
    with tempfile.TemporaryDirectory() as directory:
        cache_path = Path(directory, "cache.sqlite")
        cache, request = SQLiteCache(cache_path), Request("GET", CONTEXT_URL).prepare()
        cache.responses[cache.create_key(request, verify=True)] = CachedResponse(
            content=files("rocrate").joinpath("data/ro-crate.jsonld").read_bytes(),
            headers={"Content-Type": "application/ld+json"},
            status_code=200,
            url=CONTEXT_URL,
            request=CachedRequest.from_request(request),
        )
        settings = {"profile_identifier": "workflow-run-crate-0.6", "requirement_severity": severity}
        result = services.validate({"rocrate_uri": crate, "offline": True, "cache_path": cache_path, **settings})
    problems += [f"{issue.check.identifier}: {issue.message}" for issue in result.get_issues()]
    # The other categories are checks of web resources and detached crates, which do not apply.
    skipped = [each for each in result.skipped_check_details if each.category not in ("returned", "configured")]
    problems += [f"{each.check.identifier} was skipped ({each.category}): {each.message}" for each in skipped]
    print(*problems, f"{len(result.executed_checks)} checks executed", sep="\n")
    return result.passed() and not problems


if __name__ == "__main__":
    sys.exit(not validate_crate(*sys.argv[1:]))
