# The S3 client, and what S3 promises

## Problem

Inputs, the cluster's bucket, exports and backups all need S3. Workers must move bytes without credentials and without growing, the command line must
start as fast as before, and a night has 120,000 results, so the cost of one request matters as much as that of one byte.

## Three ways to send a request

| Request | Sent by | Why |
| --- | --- | --- |
| A large body | `http.client`, one thread and connection each (`transfer.py`) | `recv_into`, SHA-256 and `write` all release the GIL. It needs neither botocore nor aiohttp, which workers do not import. |
| HEAD, a small GET or PUT, a copy | aiohttp, with shared connections (`requests.py`) | There is one or more for each file. |
| Listing, deletion, the start and end of a multipart upload | botocore's client, in threads | They are rare, and it parses their XML. |

botocore resolves the endpoint and the credentials, and its signer signs everything. The instance metadata provider is removed from its chain unless
`AWS_EC2_METADATA_DISABLED=false`. The test of that only inspects the chain.

The first version used botocore's client for all but large bodies, on the guess of 1.5 ms a request. With 16 threads it was 4 to 5 ms.
`python -m benchmarks.outputs --files 3000 --megabytes 0.02`, one run each on a busy machine, CPU seconds of the command with about 1.2 s of start-up:

| | botocore's client | aiohttp and botocore's signer |
| --- | --- | --- |
| `results` again: a HEAD for each file | 14.1 | 4.1 |
| `verify`: a GET | 10.9 | 3.8 |
| `results`: a PUT. This and the next two also gained from downloading in batches or from fewer connections. | 26.1 | 7.9 |
| `backup` | 34.0 | 12.8 |
| `restore` | 68.5 | 9.6 |

## TLS needs processes

The first table's claim that `recv_into` releases the GIL is true, and was the trouble. Over TLS it returns one record of 16 KiB, so the threads pass the GIL on 61,000 times for each GB. All earlier figures
were without TLS, which every real endpoint has. The first run with it exported 266 MB/s at 6.8 CPU s/GB, where botocore in 16 processes downloads 4,100 to 4,500. A worker's event loop shared that GIL.

| Option | Verdict |
| --- | --- |
| Ranges through the [decryptors](segment-streams.md) | Not built. A decryptor blocks on one segment, so at 30 ms and 80 MB/s for a request, four would move 200 MB/s. |
| A child hashes and writes too | Later built for [a client's downloads](bucket.md#hashing-in-the-receivers) alone. Each of five callers resumes in its own way, and a hash's state cannot leave a process. |
| A client library with native TLS | Not built. It would be a second HTTP client with its own errors, imported by every worker. |
| **A child runs the same `read_range`, and writes the body to a socket** | Chosen (`s3/receivers.py`). No caller changed. |

A receiver has a thread for each call, so no transfer waits for a process that a stalled one occupies. A call goes to an idle receiver, or a new one, up to one for each core and 16 in all. Bodies of up to 1 MiB stay in the thread.

The export over TLS then took 1,409 to 1,666 MB/s. The price is a receiver's start, about 0.15 CPU s, and one more copy. Six workers that published 200 MB over TLS spent 7 CPU s, mostly on those starts, and reached 317 MB/s
against botocore's 505. Without TLS, they now use 3.5 to 4.4 CPU s for each published GB instead of 1.8, in runs of up to 5 GB. Plain HTTP takes the same path nevertheless, so that the fault tests cover what real endpoints use.

## Assumptions

"Reference" is the S3 API reference as botocore 1.45 ships it. Only SeaweedFS 4.18 was run; AWS, Ceph and MinIO were not.

| Assumption | Source | Consequence |
| --- | --- | --- |
| A PUT never leaves a partial object. | Reference, PutObject | **False for SeaweedFS:** a PUT that ends cleanly before its first body byte stores an empty object. A later end, a reset or a `Content-MD5` prevents that. Uploads therefore close with a reset, and hold back their last byte. |
| `If-None-Match: *` gives 412 if the key exists, and 409 during a conflicting write, to be retried. | Reference; the user guide's "conditional writes" | 409 is transient. After a lost response, a 412 can come from one's own try, so the writer compares the object. |
| A copy or the completion of an upload can fail with status 200, and a 200 only says that a copy has begun. | Reference, CopyObject and CompleteMultipartUpload | A copy counts only with an ETag in its body. |
| One copy has at most 5 GB. An upload has at most 10,000 parts, each but the last of at least 5 MB. | Reference | Larger copies are split into equal ranges. Parts grow with the file. |
| Unfinished uploads are charged until they are aborted. | Reference, UploadPart | A writer lists them first, and aborts those of a key once it has written that key. |
| A page has at most 1,000 keys, and may have fewer. | Reference, ListObjectsV2 | Only `IsTruncated` ends a listing. |
| One deletion takes 1,000 keys, needs `Content-MD5`, and reports errors by key. | Reference, DeleteObjects | botocore now sends a CRC32 instead, so the header is added. |
| An ETag is no MD5 for multipart or KMS objects. | Reference, Object | It is only compared for equality. |
| A HEAD has no error body, and a missing key gives 403 without permission to list. | Reference, HeadObject | The bucket is looked up once, so that a 404 is about the key. |
| HeadBucket names the region, whatever the permissions. | Reference | That region signs presigned URLs, which botocore does not redirect. Not tested. |
| A presigned URL lasts at most 7 days, and ends with the credentials that signed it. | AWS knowledge center | Expiry is transient: sign again. |

Error bodies can quote the access key and the string to sign, and library exceptions the URL, so messages keep only the status, the code and the exception's type.

## The test server

SeaweedFS answers after 3 s, but once it has a volume it delays every write until 15 s after its start. Growing volumes beforehand, another Raft implementation
and a list of peers did not shorten that, so each test process waits once. It enforces `Content-MD5`, on parts too. It ignores `ChecksumAlgorithm` in a copy,
and keeps no metadata for a key that ends in `/`. The proxy in front of it forwards the `Host` header, so signatures stay valid.

One test of URLs built a client for the default endpoint as soon as `s3://` became valid. It had no credentials and sent nothing, but since then every test
process hides the user's AWS configuration and points at a loopback port of its own.
