# Simultaneous moves from two copies of the authority stop two stores

Both commands and their repetitions exit 3, and name `--offline`. Nothing is lost. At 9b454f4a both stores stop too, and one move is dropped. A model-run check of [the merged membership](../membership-merging.md) found it.

**Cause.** Each command checks that a majority serves without its store before either record exists.

It is open, and no fix has been tried. The candidate is a reservation at a majority of stores, between the check and the signature.

**Test.** `concurrent_moves_stop_a_majority` in `tests/known_issues`, an expected failure.
