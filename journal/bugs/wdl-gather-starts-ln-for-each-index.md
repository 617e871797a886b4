# A gather started two processes for each indexed file

With the indexes in another directory than their files, the script ran one `ln -s` for each link in each direction. Tracing made each cost about 18 ms, so 1,000 files took 37 s.

**Fix.** The links into one directory are made by one `ln` for each 500, in the POSIX form that BusyBox has too.

**Limit.** If each sample's index comes from another call than its file, every link has its own directory, and still its own `ln`. No POSIX program creates links in many directories at once: `cp -s --parents`
keeps the producer's name in the path, and `tar` or an interpreter may be missing from an image. Links in the job format would remove the processes, and were left for its next extension. Since
paths are no longer traced, such a gather of 150 samples takes 0.9 s of CPU on a busy machine, or 3 ms for each link.

**Second fix.** The job file's `links` does that: the worker creates them with the inputs, and the script starts no process for them.

**Test.** `tests/wdl/test_companions.py`, `tests/cluster/test_links.py`.
