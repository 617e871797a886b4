# A map with coerced keys bypassed a failed check

A model-run check of the clients declared `Map[String, File] bams = as_map(zip(accessions, prepare.bam))` with `Int` accessions. A sample's report was published although its check had failed.

**Cause.** An entry's dependencies were stored under its key before the coercion, and looked up by the key after it. A missing key meant no dependency.

**Fix.** Entries are identified by their index, which no coercion changes. If the index is unknown, or a struct has become a map or the reverse, the item depends on the whole value.
Rejected on paper: only making a missing key depend on the whole map, which would let one failed sample block all others.

**That cost healthy samples their results.** In `if c then first else second`, an index of the result is another key in the map that was not chosen. This was first accepted as a
cost, until a model-run check of the fix showed Ann blocked by Bob's failure. The first repair translated each index into the key's index in every map, and took a map with the result's keys for the chosen one.
The next check broke that twice: with coerced keys, only the map that was not chosen had the result's keys, so a failed check was bypassed again; and maps with read values, which a failure leaves
partial, were not translated. Now the condition, or the first defined value, says which map is chosen. That one is always addressed by index, and only the others by their coerced keys, or as a whole
where a key is unknown. The first repair also encoded all keys for each lookup, 21.6 s instead of 4.7 s for 1,500 samples, so each map now keeps its index, which gave 8.0 s on a loaded machine.

**Later.** Maps in a pair or a struct among the choices were still matched by index, which could block a healthy sample (the case `nested_maps`). They are now matched by key too, as are those in an array or a map, and the values of a map literal: one recursion over the type.
And `select_first` dropped the known entries of a map that a failure leaves partial, so that all samples were blocked. It keeps those of its first candidate (`test_read_value_of_a_selected_map_is_not_blocked_by_another_sample`).

**Tests.** `test_item_of_a_map_with_coerced_keys_depends_on_its_sample` in `tests/wdl/test_ordering.py`, and those with `chosen_map` in their names.

The same check found that a scatter over `keys` of a struct with a gathered output ended in a traceback, because the struct was unpacked like a map's entries. Indices fixed that too.
The test is `test_scatter_over_the_keys_of_a_struct_with_a_gathered_output`.
