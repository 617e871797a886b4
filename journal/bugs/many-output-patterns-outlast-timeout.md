# Collecting 3,000 output patterns outlasted every timeout

Found by a model-run check of the limits. A script of under a second had not been collected after 90 s.

Each pattern listed the directory again, and called `stat` twice on every name before comparing it: 18 million system calls.

The patterns now share one listing of each directory, and a pattern compares only the names that contain its longest literal text. The same job took 4 s on a busy machine.
`**` still visits every directory once for each pattern.

The same check reported a script with 1,200 nested subshells that had not ended after 100 s. That is no fault of the sandbox. On the same busy machine, 300 and 600 levels took plain bash 10 and 37 s, and a command 20 and 49 s.

Test: `test_work_of_many_patterns_is_not_quadratic` in `tests/unit/executor/test_outputs.py`.
