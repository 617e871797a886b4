# An upgrade that installed the target of a dangling link failed the job

**Found by** a model's reading of `worker/trees`, and reproduced on real sandboxes.

**How it showed.** Every later execution had the permanent error that a link "is not in the sandbox", although its target lay in the same mount.

**Cause.** The check compared the pinned links with the host's present files.

**Fix.** A tree also pins the absence of a file, except in the partly visible `/etc`, and a link that the host has replaced is not checked. A link to a
program in `/usr` that only a minority of hosts has now dangles on those hosts too, instead of being refused there.

**Test.** `test_dangling_link_stays_so_after_an_upgrade_has_installed_its_target`.
