# A map with coerced keys bypassed a failed check

A model-run check of the clients declared `Map[String, File] bams = as_map(zip(accessions, prepare.bam))` with `Int` accessions. A sample's report was published although its check had failed.

**Cause.** An entry's dependencies were stored under its key before the coercion, and looked up by the key after it. A missing key meant no dependency.

**Fix.** Entries are identified by their index, which no coercion changes. If the index is unknown, or a struct has become a map or the reverse, the item depends on the whole value.
Rejected on paper: only making a missing key depend on the whole map, which would let one failed sample block all others.

**That cost healthy samples their results.** In `if c then first else second`, an index of the result is another key in the map that was not chosen. This was first accepted as a
cost, until a model-run check of the fix showed Ann blocked by Bob's failure. A choice now translates each index into the key's index in every map. It keeps to the index where
a map's values are unknown, or where maps are nested in the choices; the chosen map's entry is right in each case. The time was not measured.

**Tests.** `test_item_of_a_map_with_coerced_keys_depends_on_its_sample` and `test_item_of_a_chosen_map_depends_on_its_key_in_each_map` in `tests/wdl/test_ordering.py`.

The same check found that a scatter over `keys` of a struct with a gathered output ended in a traceback, because the struct was unpacked like a map's entries. Indices fixed that too.
The test is `test_scatter_over_the_keys_of_a_struct_with_a_gathered_output`.
