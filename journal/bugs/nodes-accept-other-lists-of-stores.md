# Nodes accepted peers with another list of stores

**Found by** a model-run attempt to move a store, which edited the configuration one node at a time.

**Why it matters.** Each node counts a majority of its own list. If the old machine of a moved store still runs, two stores with different lists can each reach a majority without the other.

**Fix.** The greeting of every connection carries the names and addresses of the stores, and both sides refuse a difference. The caller's error and one line in the other's log show both lists.

Comparing only names would have allowed a rolling move, but misses exactly that case. Exempting clients would have allowed a tunnel with edited addresses, which the manual never offered;
`forerun status` could then not say which store has the wrong list. **Cost.** Changing an address needs a full stop.

**Test.** `test_store_and_client_with_another_list_of_stores_are_refused`.
