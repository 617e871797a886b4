# Filters that remove dates from outputs

## Problem

Six of the nine steps of an ordinary panel pipeline (FastQC, cutadapt, bwa, Picard, samtools, freebayes, bcftools, MultiQC) failed a byte-for-byte audit until their commands
were edited. Comparing loosely would release bytes that nobody compared, and a fixed clock [had broken tools](unreproducible-steps.md). So the bytes are edited before they are compared.

## Where they run

| Option | Outcome |
| --- | --- |
| In the script, with samtools and sed | Rejected: an image may lack them, and their bytes depend on their zlib. |
| In the supervisor, before hashing | Rejected: it has only the standard library and 24 MB, and sees links and shared inputs. It would save one SHA-256 of each changed file. |
| In the worker, on the collected blobs | Chosen. Links are resolved and every blob is private, so no input can be harmed. A task without filters pays one `if`. |

Which files are inline depends on their sizes, which the filters change. The digest does not cover that, so it is decided again afterwards.

## What they change

- A filter returns edits, and all other bytes are copied. Filtering twice changes nothing, which every unit test asserts.
- Dates were first deleted, because 1970 in a VCF header would be a false statement. That [shifted lines](bugs/normalize-shifts-lines.md), so they are now [overwritten](filtered-descriptions.md).
- A copy of an input is never filtered. It is reproducible already, its index may reach a consumer by another route, and ClinVar's `##fileDate` is its version.
- A file that fails to parse stays as it is, and a missing BGZF end marker is not added. Failing the task would refuse outputs that pass without `normalize`.
- The first design deleted each `CL` of `@PG`. In a sandbox those are constant but for temporary names, so it would have copied every BAM for nothing. Bismark's extractor also reads
  `-1` and `-2` there to detect paired reads. That is now `command-lines`, outside `auto`. Dates within `CL` stay, because bwa's `-R` puts the read group's there.
- The manual's old recipe deleted only Picard's `# Started on`. The first filter deleted the class line before it too, and `CompareMetrics` read the result.

## Compression

| Option | Outcome |
| --- | --- |
| The host's zlib | Rejected: zlib-ng, which some distributions substitute, writes other bytes. |
| Stored blocks | Fine for a header. A whole VCF would be four times as large. |
| A deflater in Python | Not built: workers do not load numpy. |
| One version of libdeflate, from the package `deflate` | Chosen. A test fixes a digest of its bytes. |

On 64 KiB blocks of a VCF and a BAM, level 6 compressed 53 and 70 MB/s to 25.9% and 17.8%, and level 3 95 and 163 MB/s to 26.6% and 19.2%.

libdeflate cannot stream, and Python's `tarfile` reads only the first gzip member of a pipe. So pieces are joined into one member by clearing BFINAL and appending an empty stored
block. That needs pieces of one deflate block, and others are halved. Level 3 was halved so often that it gave 23 to 25 MB/s; level 1 gives 100 to 111 MB/s at the same size. FASTQ is then 30% larger than from `gzip -6`.

### BGZF

Rewriting only the header's blocks is not enough: GATK's date has a variable length and its writer does not flush after the header, so every later boundary depends on the date. The
remainder is copied only if the header ends a block, or if each removed text has a fixed length. Otherwise the file is blocked again.

Moving the offsets of an index was not enough either. Writers merge a bin's chunks that touch one block, so 2 of 20 seeded pairs had equal files and different indexes. Merging all chunks
within 64 KiB of content subsumes that, and 20 of 20 were equal. htslib also merges bins by their compressed span, which can still differ when the headers' lengths do; that costs a retry.

An index whose file cannot be found by name fails the task if a file of its kind has changed. Checksums are found by value instead: a hexadecimal word that equals a digest of the
original is one, in whatever layout, and lists of lists are updated in topological order.

### What a second reading found

A model that wrote none of this tried its guesses with samtools, bcftools, tabix, tar and zip. No record changed, no truncation was repaired, and the indexes of empty,
concatenated and unmapped-only files stayed valid. But these passed silently with an invalid companion:

| Case | Rule now |
| --- | --- |
| `cp /mount/x.vcf.gz .` lost its `##fileDate`, so the mount's `.tbi` no longer fitted. | A mounted file is an input. The listings are read once per root, and only after a filter has changed a file. A large file is hashed only if its size is equal. |
| `md5sum x.vcf > x.vcf.md5; bgzip x.vcf` | A digest that no changed file has is compared with their uncompressed content, which costs one inflation. If that content is an input's, the digest is ambiguous and the task fails. |
| An index named `x.idx` or `x.index` | The content decides the format, not the suffix. A CRAI has no magic number, so its first offset must be that of a changed file's first container. |
| `x.csi` beside `x.bam` and `x.bcf` was taken for the BAM's. | Two candidates of one kind fail the task. |
| `cksum out/x.vcf > out/CKSUMS` | A name may be relative to a directory above or below the list. |

### gzip

Only inflation finds the later members. A search for bytes that resemble a dated header ran at 1.3 to 1.5 GB/s, so only a file with a match is inflated.

## Descriptions of the original bytes

This was the first attempt, while filters deleted values. [filtered-descriptions.md](filtered-descriptions.md) has the second.

Three cases then still passed with a stale companion: a size in a manifest, an index in a tool's own format, and an index that another task downloads.
The audit catches the first two only if the originals have different lengths. For a small file from `bcftools view -Oz`, they had in 70 of 200 pairs of dates
up to 10 s apart, and in 79 of 200 up to 10 minutes apart. So a stale size passes at the first or second attempt. We looked for one rule in place of the cases.

| Rule | Outcome |
| --- | --- |
| Edits keep every length and offset | It cannot apply to those 35 to 40% of pairs, so an ordinary `.vcf.gz` would fail that many audits. It would do for plain text with a date of fixed length, as a second mechanism for the rarer format. |
| Filters decide only the comparison, and the primary's bytes are kept | Sound, but it releases bytes that nobody compared (P1, invariant 10). Every audit of a consumer would also have to fetch the primary's copy. |
| The audit pads its file to the primary's original length | Sound for sizes and offsets: a description is then valid, or it differs. But the audit would depend on what the primary reported, where now the two are independent and concurrent. That is another audit, and unknown checksums would stay stale. |
| Rewrite a file only if every other output is provably independent of it | Bytes prove nothing: `4711` is a count of reads or an offset. It would refuse a VCF beside any log, and Mutect2's `.stats`. |
| Prove independence by who read the file | `stat` is a lookup, which is no longer traced. One process writes both a BAM and its index, and `bcftools stats` reads a file without describing its bytes. |
| Remove only dates of the execution's own time | It would spare unpacked files too, but needs each tool's date format and time zone, and says nothing on temporary names. |
| The header's filters do not rewrite the outputs of a task with `network` | **Built.** Only such a task can download, so the third case needs an explicit `normalize` on that task. A date that it writes itself fails the audit, which is visible. |

### Why no rule covers the rest

A filter sees only one execution's inputs and outputs. Take `x.vcf.gz` with a date, and a file `n` that holds a number. One script wrote a count there, and another an
offset into `x.vcf.gz`. Both can leave the same bytes, so a rule treats them alike, and it has three choices:

1. It refuses, or leaves the date. The first script is ordinary input, and then fails.
2. It keeps every offset. Two originals of different lengths then stay different, and the first script fails over a third of its audits.
3. It moves the records. The second script's `n` is then stale.

The same holds if `n` comes from another task that unpacks the same archive, and then not even a refusal of every second output would help. Only the script's
author knows which it is. So the third choice stays, as a [known issue](bugs/normalize-unrecognized-description-is-stale.md) of an option that is off by default.

### What narrows it

The list of seven index suffixes is gone. An output that refers to a changed file is now tested by value, as digests are, whatever its format:

- It holds the file's old size as a decimal number, and has the file's name in its path or text.
- It is named after a VCF, BCF, SAM, BAM or CRAM file, and its first 4 KiB are binary or hold the old offset of the first record.

Either fails the task. These are detections, not a rule. The name is required because a table of depths holds every small number. The price is that `x.bam.bw` is refused
if `x.bam` changes, and so is a report in which one of those two numbers occurs by coincidence.

## The order of directories

The wrong guess was that outputs' filters suffice. With them the pipeline passed on one machine, but MultiQC 1.14 orders its samples, its JSON data and its compressed plots as `os.walk` finds
the files, and ext4 lists by a hash whose seed differs between filesystems. Listing the same inputs in two orders changed three files, so two real machines would never have agreed. `tar` has the same fault.

| Option | Outcome |
| --- | --- |
| Sort inside MultiQC's files and tar archives | Rejected: a case for each tool, and it moves data. |
| Stage inputs on a tmpfs, which keeps the order of creation | Rejected: they may not fit, and the command's own directories stay unordered. |
| The supervisor answers `getdents` from a sorted listing | Chosen. Its position is kept in the descriptor's own offset, so `dup`, `rewinddir`, `seekdir` and deletion while listing work. |

Only a task with the filter `directory-order` is stopped at that call. 32-bit programs are not. [detailed-figures.md](detailed-figures.md#normalize-and-check) has the cost.
