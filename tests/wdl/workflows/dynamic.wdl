version 1.0

task split {
  command <<<
    seq 3000 | split -l 1000 - part-
    ls part-* > names
    seq 3000 > numbers
    head -c 300000 /dev/zero > large.bam
  >>>
  output {
    Array[File] parts = glob("part-*")
    File numbers = "numbers"
    File large = "large.bam"
  }
}

task index {
  input {
    File data
    Int offset
  }
  command <<<
    echo ~{offset} > ~{basename(data)}.idx
    ls *.idx
  >>>
  output {
    File index = read_string(stdout())
  }
}

task look_up {
  input {
    File data
    File index
  }
  command {
    cat ${data}.idx
    tail -n 1 ${data}
  }
  output {
    Array[Int] values = read_lines(stdout())
  }
}

workflow dynamic {
  call split
  scatter (part in split.parts) {
    call index { input: data = part, offset = length(read_lines(split.numbers)) + round(size(split.large)) }
    call look_up { input: data = part, index = index.index }
  }
  output {
    Array[Array[Int]] values = look_up.values
  }
}
