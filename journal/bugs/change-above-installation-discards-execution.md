# A change outside the installation discarded an execution

Two tests of the tracer failed now and then, whenever another pytest run started beside them.

**Cause.** If the host has a file that a command did not find, either the sandbox hid it or it was created meanwhile. The worker assumed the second if any directory on the path had
changed, even one that the sandbox does not show, such as a parent of a link's target.

**Wrong guess.** A coarse clock, because one test calls `chmod` just before its command. The start time is precise, so that cannot happen.

**Fix.** Only directories in the installation or in a mount count. **Cost.** None.

**Test.** `test_change_above_the_installation_is_no_change_of_an_unreachable_file`.
