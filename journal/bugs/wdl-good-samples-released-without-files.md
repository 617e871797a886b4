# Good WDL samples were released without their files when another sample failed

A model-run check of the clients found this. The output was `as_map(zip(samples, report.text))`, with files from a glob.

**Cause.** Most functions of a partly unknown array yield a value of which nothing is known. After a failure it stays unknown, so no
file was published, and the last job gave the groups their names anyway.

**Fix.** An unknown value remembers its operands. After a failure, the files of an undecided output's operands are published. The
alternatives of an undecided choice are no operands, or `if check.passed then reports else []` would publish the reports of a failed check.

Rejected on paper: failing every group while an output is undecided, which lets one sample block all others; and a partial evaluation
of each further function, which would miss manifests and strings.

**Cost.** A failed run may publish a file that the function would have left out, as `keys` does with a map's values. Not measured.

**Test.** `test_good_sample_is_released_with_its_part_of_an_output_that_has_no_value` in `tests/wdl/test_groups.py`.

**A member or an index lost the operands.** A further model-run check found the same result for `unzip(pairs).right` and `transpose(rows)[0]`. Those now keep the operands of
their unknown container, as does an unexpanded scatter without calls. After a failure that also publishes the container's other files. An index into `select_all`,
`flatten` or a glob remains a choice, and publishes nothing.
