# A memory retry ignored the workers that were still obtaining the trees

A retry doubles its memory up to what two failure domains have. That limit counted only the workers that already held the job's trees. Under load, a fault test saw the retry run on the small workers,
probably because the large ones were not ready. In the simulator, a task then used all four attempts there, although larger workers were about to become usable.

The limit now counts every worker that is not known to lack a tree, and the retry waits for them. It still shrinks when one leaves or reports an error.
