version 1.1

struct Sample {
  String name
  File reads
  Int? depth
}

task count_lines {
  input {
    File file
    String suffix = "lines"
  }
  command <<<
    echo "$(wc -l < '~{file}') ~{suffix}" > count.txt
    date +%N > unreproducible.log
  >>>
  runtime {
    disks: "local-disk ~{ceil(size(file, 'GB'))} SSD"
  }
  output {
    File count = "count.txt"
    File same = file
  }
}

task concatenate {
  input {
    Array[File] files
  }
  command <<<
    xargs -r -d '\n' cat < ~{write_lines(files)}
  >>>
  output {
    File joined = stdout()
  }
}

workflow count_twice {
  input {
    Sample sample
  }
  scatter (suffix in ["a", "b"]) {
    call count_lines { input: file = sample.reads, suffix }
  }
  call concatenate { input: files = count_lines.count }
  output {
    File counts = concatenate.joined
    Pair[String, File] named = (sample.name, count_lines.same[0])
  }
}
