# A system directory that was installed later stayed hidden

Found by a model-run check of commands. TeX was installed while the workers ran. `pdflatex` then failed in every task, also after `retry`, until each worker had restarted.

**Cause.** A worker listed the system directories once, and `/var/lib/texmf` had not existed then.

**Fix.** Each command looks which of them exist, and the sandbox's root directory is keyed by its entries. That covers a removal too.

**Cost.** About a dozen lookups for each confined command. Not measured.

**Test.** `test_sandbox_follows_the_installation_and_removal_of_a_system_directory` in `tests/unit/executor/test_confinement.py`.
