# Two machines became one failure domain for good

A model-run check of the fleet moved a container with a fixed hostname to another machine and back. Every job then waited for a
second domain.

**Cause.** The map from hostnames and boot ids to domains only ever merged.

**Fix.** Domains are the connected components of the workers that respond now (`placement/domains.py`). History only chooses
their names, so that a reboot normally keeps one. The [verdict](placement-rebooted-machine-audits-itself.md) no longer depends on
those names. Naming a domain by its least hostname would need no history, but was rejected on paper: each container that joined
could rename the machine and waste its pending audits.

**Cost.** Not measured.

**Tests.** `test_domains_split_when_a_container_returns_to_its_machine` and
`test_worker_that_shares_a_hostname_with_one_and_a_kernel_with_another_joins_them_until_it_leaves`.
