version 1.2

task create {
  input {
    env String text = "it's $HOME"
    File source = "library.wdl"
  }
  command <<<
    mkdir -p tree/empty tree/full
    echo "$text ~{task.name} ~{task.cpu}" > tree/full/text
    head -n 1 ~{source} > tree/version
    exit 5
  >>>
  requirements {
    cpu: 2
    return_codes: "*"
  }
  output {
    Directory tree = "tree"
    File inner = "tree/full/text"
    Int? status = task.return_code
  }
}

task list {
  input {
    Directory tree
  }
  command <<<
    cd ~{tree} && find . | sort
  >>>
  output {
    Array[String] paths = read_lines(stdout())
  }
}

workflow recent {
  call create
  call list { tree = create.tree }
  output {
    Directory tree = create.tree
    Int? status = create.status
    Float bytes = size(create.tree)
    Array[String] paths = list.paths
  }
}
