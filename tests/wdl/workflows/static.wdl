version 1.1

import "library.wdl"

workflow static {
  input {
    Array[Sample] samples
  }
  call library.concatenate as everything { input: files = flatten([count_twice.counts, select_all(deep.count)]) }
  scatter (sample in samples) {
    call library.count_twice { input: sample }
    if (defined(sample.depth)) {
      call library.count_lines as deep { input: file = count_twice.counts, suffix = None }
    }
  }
  scatter (nothing in range(0)) {
    call library.concatenate as never { input: files = [] }
  }
  output {
    File joined = everything.joined
    Array[File?] deep_counts = deep.count
    Array[Pair[String, File]] named = count_twice.named
    Array[File] empty = never.joined
    Array[String] lines = read_lines(samples[0].reads)
  }
}
