version 1.1

struct Indexed {
  File data
  File? index
}

task outputs {
  command <<<
    false | true
    echo "[$unset] $(ls)"
    echo warning >&2
    mkdir parts
    for name in b a .hidden; do seq 5000 > parts/$name.txt; done
    printf 'k\tv\r\n' > map.tsv
    echo '{"x": [1, 2]}' > data.json
    echo 7 > seven
    echo yes > "with space"
    ln -s seven link
    exit 3
  >>>
  runtime {
    returnCodes: [0, 3]
    cpu: 1.5
    memory: "100 MB"
  }
  output {
    String printed = read_string(stdout())
    File errors = stderr()
    Array[File] parts = glob("./parts/*.txt")
    Array[File] unmatched = glob("*.none")
    File first = parts[0]
    Int line_count = length(read_lines(first)) + read_int("seven")
    Float kilobytes = size(parts, "KB")
    File? absent = "absent"
    Array[File?] some = ["with space", "absent"]
    File chosen = select_first(["link", absent])
    File map_file = "map.tsv"
    Map[String, String] map = read_map("map.tsv")
    Array[Array[String]] table = read_tsv("map.tsv")
    Map[String, Array[Int]] data = read_json("data.json")
    Indexed indexed = Indexed { data: "seven", index: "seven.idx" }
  }
}
