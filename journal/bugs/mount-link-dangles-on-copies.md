# A link that left a mount was refused only on hosts that had its target

Found by a model-run check with unequal hosts. Two of six had a mount with a link to an unmounted file, and refused it. The retries reached the other four, which ran on
a copy in which the link dangled, and committed results without that file.

A dangling link is ordinary, so the refusal asked whether the link had a target, and it asked the worker's own host.

A donor now reports for each outer link whether it has a target and of what kind, and the job pins that in `TreeId.link_targets`. Every worker decides from the pin. Among equal
hosts, those with the fewest dangling links become the donors.

| Option | Verdict |
| --- | --- |
| Refuse every link that leaves the sandbox | Installations have dangling links. |
| Record the targets in the manifest | A worker may use the manifest of its own equal tree, and no scan notices a target that appears. |
| Make them part of the version | The pins of running jobs would match no host. |
| One compressed byte for each link in the id (chosen) | It is in the log, and reaches every execution. |

Cost: a report of a mount with outer links reads its listings and follows those links, which the first command did before. A pin of an earlier release has no such bytes, and is judged by the host as before.

Tests: `test_link_that_had_a_target_on_the_donor_is_refused_on_a_host_without_it` in `tests/unit/executor/test_mount_links.py`, and
`test_hosts_on_which_the_links_of_a_mount_have_targets_are_its_donors` in `tests/unit/placement/test_donors.py`.
