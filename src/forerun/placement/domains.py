"""Names the failure domains of the workers that are present. Site.is_independent decides about their results."""

from collections import defaultdict
from collections.abc import Iterator, Mapping

from forerun.messages.worker import Hello


def assign_domains(present: list[Hello], previous: Mapping[str, str]) -> dict[str, str]:
    """Return each worker's domain by its name. previous has the former domains, by hostname and by kernel id.

    A domain keeps its name, because results and errors are recorded under it, unless another domain now has that name.
    """
    hosts = {hello.host for hello in present}
    domains: dict[str, str] = {}
    used_names: set[str] = set()
    for members in _group_by_machine(present):
        own_hosts = {hello.host for hello in members}
        names = [hello.host for hello in members if not hello.kernel_id]  # From --failure-domain.
        names += filter(None, [previous.get(key) for hello in members for key in (hello.kernel_id, hello.host)])
        available = (each for each in names if each in own_hosts or not (each in hosts or each in used_names))
        used_names.add(domain := next(available, members[0].host))
        domains |= {hello.name: domain for hello in members}
    return domains


def _group_by_machine(hellos: list[Hello]) -> Iterator[list[Hello]]:
    """Yield the connected components of the graph in which an equal hostname or kernel id joins two workers."""
    by_key: defaultdict[str, list[Hello]] = defaultdict(list)
    for hello in hellos:
        for key in filter(None, (hello.host, hello.kernel_id)):
            by_key[key].append(hello)
    for first in hellos:
        keys, members = [first.host], {}
        for key in keys:
            for hello in by_key.pop(key, ()):
                members[hello.name] = hello
                keys += hello.host, hello.kernel_id
        if members:
            yield list(members.values())
