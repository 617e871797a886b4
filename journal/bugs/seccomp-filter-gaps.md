# The seccomp filter had gaps, and signals failed two calls

[Supervision of processes](../supervision.md) has replaced parts of this; the code is at 2a12099.

A model-run reading of the code gave three leads, and a test confirmed each.

| Bug | Fix |
| --- | --- |
| The filter allowed every call of the 32-bit ABI, so a command could use the keyring that a launcher's commands share. | It has rules for both ABIs, and refuses x32. |
| A host without seccomp notifications installed no filter. | It installs one that only refuses calls. |
| A signal whose handler lacks `SA_RESTART` failed `sched_getaffinity` or `sysinfo` with `EINTR` while the call waited for the supervisor. | The tracer sees the signal first, and marks the call for a restart. |

Answering the two calls from the tracer would have needed a second implementation for hosts without tracing, which still get `EINTR`. A 32-bit `sysinfo` still reports the
host's memory. The ARM numbers were not run, and the cost was not measured.

Tests: `test_keyrings_are_refused_in_both_abis` and `test_signal_does_not_interrupt_an_intercepted_call` in `tests/unit/executor/test_confinement.py`.
