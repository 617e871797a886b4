# A night's first signing requests saturated one store

**How it showed.** `panel` from a bucket to a bucket took 203 s instead of 169 s, and one store was reported down for 8 and 29 s without a fault. The logs were not kept, and we first suspected the disk.
On 60 machines, one store was then busy for 80 s, and every slot waited 35 s for its reads.

**Cause.** A store opened its S3 client at the first request, without a lock. Every slot's first request arrives at once, and each created a botocore session, which holds the GIL for about 100 ms.
It was always one store, because a submission checks its sources on a majority, and thereby opened the clients of the other two. Sometimes the check reached all three, and nothing happened.

**Reproduction.** 600 tasks with one object each, on 6 workers of 48 slots and a busy machine. At f5c01c94, a store was reported down in 3 of 6 runs; where it was measured, that store used 5.5 to 6.0 CPU
seconds instead of 1.2, and 300 MB or more instead of 86. With the fix, none of 4 runs had an incident. An outage as long as 29 s was not reproduced. The host withheld 325 CPU seconds in that run.

**Fix.** One client, and one list of the job's URLs, behind locks. The requests that had waited then all looked the bucket up, each through botocore; a call now first checks whether an earlier one has.

**Tests.** `test_concurrent_first_requests_share_one_client_and_one_list_of_urls` and `test_a_burst_of_first_requests_looks_the_bucket_up_once_in_each_thread`.
