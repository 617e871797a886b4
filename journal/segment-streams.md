# Segment streams

Publication ran at 120 to 270 MB/s and cost 29 CPU seconds per GB, and a copy between workers 9.3. The targets were 600 MB/s, 14.6 s and 4.8 s.
`benchmarks/transfers.py` measures each phase on a real cluster. Figures are from a busy 32-core machine with tmpfs and are single runs, unless stated.

## Roofline

| For one copy | CPU s/GB |
| --- | --- |
| TLS and TCP, on each side | 1.0 to 1.2, half of it AES-GCM |
| SHA-256 | 0.85 |
| Reading and writing the file: tmpfs; ext4's page cache | 0.2 and 0.5; 0.05 and 0.2 |

That is about 3.7 s, and three times as much for a publication. One thread that decrypts therefore ends near 900 MB/s, and an event loop that must also send three copies near 300.
The kernel's copies do not apply: `sendfile` and `splice` need kernel TLS, which Python 3.11 cannot switch on and this kernel lacks.

## First attempt: a cheaper RPC

A profile of a serving worker had 17% of its time in the cipher, 26% in Python, 14% in wakeups and 11% in `memmove`. Each MiB passed a task, two timers, a semaphore and a thread.

| Change | What it removes |
| --- | --- |
| Records are decrypted into the frame's buffer, and a system call moves 256 KiB | Two copies, and three of four wakeups |
| A worker reads cached chunks on its event loop | One switch to a thread for each MiB |
| A download writes and hashes four pieces in one call, from memory | Seven of eight switches to a thread |

Together they took publication from 25 to about 17 to 21 s/GB, and left it at 200 MB/s. A timeline showed the three stores in lockstep behind one worker's event loop. They stay, because broadcasts use pieces.

## Threads or processes

A blocking TLS socket in each thread, which also hashes and writes what it receives:

| Streams in one process | Sending, s/GB | Receiving, s/GB | MB/s |
| --- | --- | --- | --- |
| 1 | 1.12 | 3.21 | 286 |
| 2 | 1.17 | 3.31 | 500 |
| 4 | 1.06 | 4.03 | 413 |
| 4, beside a thread that runs Python half of the time | 1.00 | 4.48 | 245 |

The two directions differ. `SSL_write` takes a whole MiB without the GIL, so threads can send. `SSL_read` returns one record of 16 KiB, so a receiver takes the GIL 61,000 times per GB, and needs a process.

| What the process does | Verdict |
| --- | --- |
| It hashes and writes, as a submission's receivers do | Not built. The stores' window, their space accounting and each caller's target would span processes. |
| It returns the bytes through a socket, as the fetchers do | Not built. That is two more copies. |
| **It only decrypts one segment into shared memory** | Chosen |

A decryptor has no state and touches no disk, so one pool serves stores, workers and clients. Hashing, writing and flushing stay where they were, and release the GIL for 4 MiB at a time.
Any decryptor takes any segment, so one large file uses several cores. A stream diagnoses nothing: the blob continues over RPC at the same offset, where missing files, slow disks and slow links are already handled.

A buffer is lent again only when its decryptor has answered or has been reaped. Otherwise a late write could fall between a store's hash and its write.

## What went wrong on the way

- `TCP_CORK` saved the sender about 10%, but with four streams one segment in a hundred took 100 ms. The pool moved 500 to 990 MB/s with it, and 1,170 to 1,370 without.
- `SO_RCVLOWAT` on the receiver stays. It took the two sides from 1.62 and 1.57 s/GB to 1.54 and 1.40.
- The sender first called the RPC path's `read_chunk` for each MiB. Twelve threads then spent 12% of their time on the GIL. Opening the file once for each segment took a worker from 7.7 to 5.4 s per published GB.
- The first benchmark charged a store's idle seconds to the bytes, which added 2.7 s/GB to a small run.

## Results

On a dedicated 32-core machine with 4 workers and one partition. These are single runs, in this order, of 12 files of 100 MB unless stated. The plain copy of the phase `floor` took 3.8 s/GB there.

| | Publication, MB/s | Its CPU s/GB: stores, workers | Export, MB/s | Between workers, CPU s/GB |
| --- | --- | --- | --- | --- |
| Before, on tmpfs | 192 | 20.1, 7.5 | 292 | 12.3 |
| Streams, on tmpfs | 441 | 18.1, 5.0 | 703 | 5.6 |
| The same with four batches in flight instead of two (chosen) | 1,006 | 10.5, 5.4 | 802 | |
| Two batches, 250 files of 4 MB | 382 | 12.7, 4.6 | 649 | |
| Two batches, on the disk | 693 | 8.8, 4.8 | 768 | |
| Two batches, 4 files of 1 GB on tmpfs | 460 | 18.0, 4.2 | 1,249 | |

The stores' CPU time on tmpfs varies by a factor of two. We attribute that to the virtual machine's first touch of its memory, which the first two rows and the last one needed, so the third row overstates
the gain of its change. With two batches, each of one file, a timeline showed both ending together, and the store then idle for 20 ms or more.

On the disk, a store writes a segment with direct I/O, straight from the shared memory, while another thread hashes it. An earlier run on another such machine, with the page cache, `TCP_CORK` and a read for each
MiB, took 300 MB/s and 20.0 s/GB.

A copy between workers misses its target by 0.8 s/GB. Starting a decryptor takes about 0.1 s, which we estimate at 0.6 s/GB of so short a run. Files of 2.5 MB gain little: 10.9 s/GB against 11.7 over RPC,
at a load average of 78. Their cost is the requests and the switches to threads of each file.

## Files of 4 MB

`transfers.py --count 250 --mb 4 publish` on the dedicated machine's disk, two alternating runs of each pair.

| Attempt | Without it, MB/s | With it |
| --- | --- | --- |
| Three blobs of a request at once | 372, 397 | 394, 397 |
| Install a batch's files together: one check of the space, one flush of the directory, one transaction | 350, 373 | 508, 568 |

The first failed because no store waits for its source. Each file passes six threads and four flushes, and starting those calls took a third of the samples that held the GIL.

The second is now in the product. Three alternating runs gave 502, 554 and 555 MB/s against 373, 376 and 387, and the stores took 9.9 to 10.9 CPU s/GB instead of 12.5 to 13.3. That still misses 600 MB/s.
Each segment is flushed as it is written, so a batch needs only its renames, a flush of the directory and then the index. Up to 32 MiB of files wait for that.

The prototype was safe only as long as no error of an early installation was one that the blob client takes for a failing source, and continues after. The same held for buffered small blobs. No such
error is known, but the rule no longer depends on it: a pull reports every blob that it has accepted and not installed as missing (`tests/unit/store/test_file_pulls.py`).

Between workers, 20 files of 100 MB took 5.0 CPU s/GB on a busy machine, beside a plain copy's 4.4: 1.9 in decryptors, 2.9 in threads that send, hash and write, and 0.2 on the event loops. Another run there took 8.2, and one of
40 files on the dedicated machine's tmpfs 8.1, against 3.1. We suspect the first touch of memory, and have not shown it.

## The last second per GB between workers

`python -m experiments.transport.tls_records` measures the parts of a copy. These are CPU s/GB, as medians of three runs on the dedicated machine and of five on a busy one.

| Part | Dedicated | Busy |
| --- | --- | --- |
| Reading; SHA-256; writing new pages | 0.47; 0.65; 0.27 | 0.23; 0.68; 0.34 |
| Sending and receiving with an `SSLSocket`, as now | 1.27 and 1.26 | 0.99 and 1.49 |
| **The roofline, which is their sum** | **3.9** | **3.7** |
| The sender encrypts 256 KiB into memory, and makes one system call | 1.11 and 1.42 | 1.10 and 1.51 |
| The receiver also reads 256 KiB with one | 1.17 and 1.26 | 1.12 and 1.41 |

We expected one system call for 16 records to save a third. It saves at most 4%, because the memory buffers add copies.
Writing new pages took 3.5 s/GB in the slowest run and 0.24 in the fastest, and overwriting them always 0.10 to 0.12. So the first touch of a virtual machine's memory is enough to explain the runs of 8 s/GB and more.

`transfers.py fetch --count 12` on the dedicated machine's disk, alternating. The first round touched fresh memory.

| Attempt | CPU s/GB | Verdict |
| --- | --- | --- |
| None | 14.2, 5.7, 5.1 | |
| The sender maps the file instead of reading it (`experiments/transport/mapped-segments.patch`) | 5.8, 5.8, 5.5 | No gain, and a read error would be a SIGBUS. |
| `MAX_DECRYPTORS = 1` | 9.3, 4.4, 4.3 | It meets the target of 4.8, and was not kept. |

The last row saves about 1 CPU s, which is about what six starts of Python cost. That is paid once, however much a worker then fetches. In return, one decryptor would limit each worker, store and client to
about 800 MB/s, by the 1.26 s/GB above; we did not measure that rate. A longer run would show the marginal cost, but the one of 3.6 GB touched fresh memory, and took 9.0 s/GB beside a plain copy's 6.4.

## Not done

The submission's receivers remain, although they and the decryptors are alike. An upload is pushed and passed on to a second store as it arrives, which a pull of finished files cannot do, and it
was already near its floor. The fetchers remain too: they batch blobs of up to 1 MiB, whose cost is in requests and flushes.

## The rules in 0.5.0

### Segment streams

Once a node or client has requested 64 MiB of large blobs, it reads them in segments of 4 MiB (`blobs/streams`). A thread of the source
sends each, and one of up to four *decryptors*, which are child processes, receives it into shared memory. The parent hashes and writes it.
After an error or 2 s, the blob continues with ordinary requests, as does that source for 30 s. A blob that over two workers download spreads in pieces.
