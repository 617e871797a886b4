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
- Dates are deleted, because 1970 in a VCF header would be a false statement. Archives need a value.
- A copy of an input is never filtered. It is reproducible already, its index may reach a consumer by another route, and ClinVar's `##fileDate` is its version.
- A file that fails to parse stays as it is, and a missing BGZF end marker is not added. Failing the task would refuse outputs that pass without `normalize`.
- The first design deleted each `CL` of `@PG`. In a sandbox those are constant but for temporary names, so it would have copied every BAM for nothing. Bismark's extractor also reads
  `-1` and `-2` there to detect paired reads. That is now `command-lines`, outside `auto`. Dates within `CL` stay, because bwa's `-R` puts the read group's there.
- The manual's old recipe deleted only Picard's `# Started on`. The filter deletes the class line before it too, and `CompareMetrics` reads the result.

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

Three cases cannot be recognized, and the manual names them: a size in a manifest is any number, an unknown index is any binary file, and an index that another task
downloads is not among this task's files. Refusing every binary file named after a changed one would refuse `x.bam.bw`. Editing only dates of the execution's own time would
spare downloads, but needs each tool's date format and time zone; it was not built.

### gzip

Only inflation finds the later members. A search for bytes that resemble a dated header ran at 1.3 to 1.5 GB/s, so only a file with a match is inflated.

## The order of directories

The wrong guess was that outputs' filters suffice. With them the pipeline passed on one machine, but MultiQC 1.14 orders its samples, its JSON data and its compressed plots as `os.walk` finds
the files, and ext4 lists by a hash whose seed differs between filesystems. Listing the same inputs in two orders changed three files, so two real machines would never have agreed. `tar` has the same fault.

| Option | Outcome |
| --- | --- |
| Sort inside MultiQC's files and tar archives | Rejected: a case for each tool, and it moves data. |
| Stage inputs on a tmpfs, which keeps the order of creation | Rejected: they may not fit, and the command's own directories stay unordered. |
| The supervisor answers `getdents` from a sorted listing | Chosen. Its position is kept in the descriptor's own offset, so `dup`, `rewinddir`, `seekdir` and deletion while listing work. |

Only a task with the filter `directory-order` is stopped at that call. 32-bit programs are not. [detailed-figures.md](detailed-figures.md#normalize-and-check) has the cost.
