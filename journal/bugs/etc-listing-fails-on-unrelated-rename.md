# A renewed resolv.conf failed a task that listed /etc

A model-run check ran `cat /etc/*-release` while the host replaced `/etc/resolv.conf`, which no command sees. All 16 attempts were discarded, because the ctime of a
directory in `/etc` stood for its listing.

The listing is now compared with the names that the sandbox would copy. A test of a directory in `/etc` had the same mistake, and now depends only on the links
that lead to it. The cost was not measured.

Test: `test_listing_of_the_configuration_is_changed_only_by_its_visible_names` in `tests/unit/executor/test_tracing.py`.
