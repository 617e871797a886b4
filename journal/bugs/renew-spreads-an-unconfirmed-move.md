# `renew` after an interrupted move allowed two majorities

A partition began during `move-store`, whose record reached one store. `renew` then wrote a `store.json` with the new address. The successor and that store recovered without the third, which still served with the old process. Both sides acknowledged jobs. A model-run check of the operator's commands found it.

**Cause.** `authority.json` got the new record before the stores did, and `renew` copied it to the nodes' files. The design's entry knew this case, and left it to the operator.

**Fix.** The record is *pending* in `authority.json` until a majority has saved it, and only a confirmed record enters another file. `renew` completes a pending change if it can.

**Test.** `test_interrupted_move_leaves_one_majority_and_is_completed_by_its_repetition` in `tests/faults/test_membership.py`. It used this bug to give the successor its file, and now writes that file itself.
