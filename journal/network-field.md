# `network` instead of unconfined jobs

Unconfined commands were in 10 known issues, and could send unverified bytes anywhere. What users needed of them was a download or a
licence server, so that became a field of the task.

| Question | Decision |
| --- | --- |
| Header or task? | Task. It forbids speculation and reuse, which a header would cost the whole night. |
| Where does a scheduler read it? | In the graph's flags, so that it decodes no spec. Workers read the spec's last field, whose absence leaves stored specs and content digests as they were. |
| Translate `"confined": false` to `network`? | No. Such a script may read or write any host path, and would silently find nothing in a sandbox. It is refused with the remedy, and the unfinished commands of a stored job fail with the same text. |
| A builder command with a `{network}` placeholder | The keyword stays its value, as for `step` and `image`. Without the placeholder, anything but a `bool` is refused. |

Tests had used unconfined commands, or the time of a mounted file, to hold a task until the test let it go. Neither reaches a
pinned root, so `tests/harness/gate.py` answers on a loopback port. A network task forces its inputs to commit, so a test that needs them revocable
makes the gate a separate input.
