"""The filters of headers, on seeded random files that the real tools write, index and read."""

import gzip
import random
from pathlib import Path

import pytest

from forerun.normalize.edits import NormalizationError
from tests.harness.programs import require_programs
from tests.unit.normalize.support import filter_directory, filter_files, read_tree, run_script

pytestmark = require_programs("samtools", "bcftools", "tabix", "bgzip")

SEEDS = range(4)
CONTIG_LENGTH = 300_000
CONTIGS = "chr1", "chr2"
KEPT_VCF_LINES = [
    '##INFO=<ID=DATE,Number=1,Type=String,Description="Date=Sun Jan 10 04:53:27 2027 in /tmp/x; ##fileDate=1">\n',
    '##INFO=<ID=END,Number=1,Type=Integer,Description="End">\n',
    '##SAMPLE=<ID=s1,Date="2026-03-04">\n',
    "##reference=file:///tmp/genome.fa\n",
]
VCF_COLUMNS = "#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\n"
GATK_LINE = '##GATKCommandLine=<ID=Caller,CommandLine="Caller --note ,Date=kept --tmp-dir %s",Version="4.5"%s>\n'
FIXED_VCF_LINES = [
    ("##fileDate=20270110\n", "##fileDate=20280229\n", "##fileDate=20000101\n"),
    (
        "##bcftools_normCommand=norm -m-; Date=Sun Jan 10 04:53:27 2027\n",
        "##bcftools_normCommand=norm -m-; Date=Tue Feb  2 14:03:00 2027\n",
        "##bcftools_normCommand=norm -m-; Date=Sat Jan  1 00:00:00 2000\n",
    ),
]  # Each has the line of two executions, and the expected one.
VARIABLE_VCF_LINES = [
    (
        GATK_LINE % ("/tmp/tmp.Ab3dEf7hIj/x", ',Date="May 9, 2027 at 9:59:59 AM UTC"'),
        GATK_LINE % ("/tmp/tmp.0123456789/x", ',Date="September 10, 2027 at 10:00:00 AM UTC"'),
        GATK_LINE % ("/tmp/tmp.XXXXXXXXXX/x", ',Date="January 1, 2000 at 12:00:00 AM UTC"'),
    ),
    (
        '##VEP="v110" time="2027-01-10 04:53:27" a=1\n',
        '##VEP="v110" time="2027-1-2" a=1\n',
        '##VEP="v110" time="2000-01-01 00:00:00" a=1\n',
    ),
]
READ_GROUP = "@RG\tID:a\tSM:s1\tDT:2026-03-04T05:06:07+0000\tDS:/tmp/kept\n@CO\tcollected on 2026-03-01 in /tmp/kept\n"
PROGRAM_LINE = "@PG\tID:p\tPN:p%s\tCL:p -R @RG\\tID:a\\tDT:2026-03-04 -T %s/part -1 a.fq\tVN:1\n"
PROGRAM_LINES = (
    PROGRAM_LINE % ("\tDT:2027-01-10T9:00", "/tmp/7"),
    PROGRAM_LINE % ("\tDT:2027-01-11T10:00", "/tmp/31415"),
)
QUERY_SOURCE = Path(__file__).with_name("Query.java")


def create_vcf(seed, lines):
    generator = random.Random(seed)
    contigs = [*CONTIGS, *(f"decoy{index}" for index in range(generator.choice([0, 5000])))]
    header = ["##fileformat=VCFv4.2\n", '##FILTER=<ID=PASS,Description="All filters passed">\n', *KEPT_VCF_LINES]
    header += [*(f"##contig=<ID={name},length={CONTIG_LENGTH}>\n" for name in contigs), *lines, VCF_COLUMNS]
    records = [
        f"{name}\t{start}\t.\tA\tC\t{generator.randrange(99)}\tPASS\t"
        f"DATE=20270110{generator.getrandbits(200):x};END={start + generator.choice([0, 0, 0, 20_000])}\n"
        for name in CONTIGS
        for start in sorted(generator.sample(range(1, CONTIG_LENGTH - 20_000), (3000, 3, 20_000, 0)[seed % 4]))
    ]
    return "".join(header + records).encode()


def create_sam(seed, program_line):
    generator = random.Random(seed)
    header = ["@HD\tVN:1.6\tSO:coordinate\n", *(f"@SQ\tSN:{name}\tLN:{CONTIG_LENGTH}\n" for name in CONTIGS)]
    header += [f"@CO\tcomment {index}\n" for index in range(generator.choice([0, 9000]))]
    records = [
        f"r{start}\t0\t{name}\t{start}\t60\t25M{generator.choice([1, 1, 20_000])}N25M\t*\t0\t0\t"
        f"{''.join(generator.choices('ACGT', k=50))}\t{'F' * 50}\tXT:Z:/tmp/kept\tRG:Z:a\n"
        for name in CONTIGS
        for start in sorted(generator.sample(range(1, CONTIG_LENGTH - 21_000), (3000, 3, 8000, 0)[seed % 4]))
    ]
    return "".join([*header, READ_GROUP, program_line, *records]).encode()


def list_regions(seed):
    generator = random.Random(seed)
    starts = [generator.randrange(1, CONTIG_LENGTH) for _ in range(20)]
    return " ".join([*CONTIGS, *(f"{generator.choice(CONTIGS)}:{start}-{start + 500}" for start in starts)])


def create_files(directory, name, content, script):
    directory.mkdir()
    (directory / name).write_bytes(content)
    run_script(directory, script)
    return directory


VCF_WRITERS = {
    "bgzip": "bgzip -i x.vcf; tabix x.vcf.gz; cp x.vcf.gz y.vcf.gz; tabix --csi y.vcf.gz",
    "bcftools": "for name in x y; do bcftools view --no-version -Oz -o $name.vcf.gz x.vcf; done; rm x.vcf; "
    "bgzip -r x.vcf.gz; tabix x.vcf.gz; bcftools index y.vcf.gz",
}


@pytest.mark.parametrize("seed", [*SEEDS, 34])  # With that one, tabix merges other chunks in the two files.
@pytest.mark.parametrize("lines", [FIXED_VCF_LINES, FIXED_VCF_LINES + VARIABLE_VCF_LINES], ids=["fixed", "variable"])
@pytest.mark.parametrize("writer", VCF_WRITERS)
def test_compressed_vcf_files_become_equal_and_their_indexes_find_the_same_records(tmp_path, seed, lines, writer):
    *contents, expected = (create_vcf(seed, each) for each in zip(*lines, strict=True))
    script = f"{VCF_WRITERS[writer]}; md5sum * > MD5SUMS"
    originals = [create_files(tmp_path / str(index), "x.vcf", each, script) for index, each in enumerate(contents)]

    first, second = map(filter_directory, originals)

    assert read_tree(first) == read_tree(second)
    assert gzip.decompress((first / "x.vcf.gz").read_bytes()) == expected
    query = f"for name in x y; do tabix $name.vcf.gz {list_regions(seed)}; bcftools index --stats $name.vcf.gz; done"
    assert run_script(first, f"md5sum --quiet -c MD5SUMS; {query}") == run_script(originals[0], query)
    for offset in random.Random(seed).sample(range(len(expected)), 5):
        assert run_script(first, f"bgzip -b {offset} -s 99 x.vcf.gz") == expected[offset : offset + 99]


def test_blocks_of_records_are_copied(tmp_path):
    content = create_vcf(2, [line for line, _, _ in FIXED_VCF_LINES])
    original = run_script(create_files(tmp_path / "a", "x.vcf", content, ""), "bgzip -l 1 < x.vcf")

    assert filter_files({"x": original})["x"].endswith(original[len(original) // 10 :])


@pytest.mark.parametrize("seed", SEEDS)
def test_bcf_and_text_files_become_equal(tmp_path, seed):
    *contents, expected = (create_vcf(seed, each) for each in zip(*FIXED_VCF_LINES, *VARIABLE_VCF_LINES, strict=True))
    script = "bcftools view --no-version -Ob -o x.bcf x.vcf; bcftools index x.bcf; "
    script += "bcftools view --no-version -Ou x.vcf > raw; gzip -k x.vcf"
    originals = [create_files(tmp_path / str(index), "x.vcf", each, script) for index, each in enumerate(contents)]

    first, second = map(filter_directory, originals)

    assert read_tree(first) == read_tree(second)
    for command in "cat x.vcf", "zcat x.vcf.gz", "bcftools view --no-version x.bcf", "bcftools view --no-version raw":
        assert run_script(first, command) == expected
    query = f"bcftools view -H x.bcf {list_regions(seed)}"
    assert run_script(first, query) == run_script(originals[0], query)


@pytest.mark.parametrize("seed", SEEDS)
def test_alignments_become_equal_and_keep_their_read_groups(tmp_path, seed):
    script = """
        samtools view --no-PG -o a.bam x.sam; samtools index a.bam a.bai; samtools index -c a.bam
        zcat a.bam | bgzip > unaligned-blocks.bam; samtools index unaligned-blocks.bam
        bgzip < x.sam > x.sam.gz; samtools index x.sam.gz
        for version in 2.1 3.0 3.1; do
            samtools view --no-PG -O cram,no_ref,seqs_per_slice=500,version=$version -o $version.cram x.sam 2> /dev/null
            samtools index $version.cram
        done
    """
    contents = [create_sam(seed, line) for line in PROGRAM_LINES]
    originals = [create_files(tmp_path / str(index), "x.sam", each, script) for index, each in enumerate(contents)]

    first, second = map(filter_directory, originals)

    assert read_tree(first) == read_tree(second)
    expected = create_sam(seed, PROGRAM_LINE % ("\tDT:2000-01-01T00:00:00+0000", "/tmp/*"))
    for name in "x.sam", "x.sam.gz", "a.bam", "unaligned-blocks.bam", "2.1.cram", "3.0.cram", "3.1.cram":
        assert run_script(first, f"samtools view --no-PG -h {name}") == expected
        if name != "x.sam":
            query = f"samtools quickcheck {name}; samtools idxstats {name}; samtools view {name} {list_regions(seed)}"
            assert run_script(first, query) == run_script(originals[0], query)
    query = f"samtools view -X a.bam a.bai {list_regions(seed)}"
    assert run_script(first, query) == run_script(originals[0], query)


@require_programs("PicardCommandLine", "javac")
def test_htsjdk_finds_the_same_records_through_the_indexes_that_it_wrote(tmp_path):
    java = f"java -cp '/usr/share/java/*' {QUERY_SOURCE}"
    originals = []
    for index, lines in enumerate(list(zip(*FIXED_VCF_LINES, *VARIABLE_VCF_LINES, strict=True))[:2]):
        originals.append(directory := create_files(tmp_path / str(index), "x.vcf", create_vcf(2, lines), ""))
        (directory / "x.sam").write_bytes(create_sam(0, PROGRAM_LINES[index]))
        genome = "".join(f">{name}\n{'A' * CONTIG_LENGTH}\n" for name in CONTIGS)
        (directory / "genome.fa").write_text(genome)
        run_script(directory, f"samtools faidx genome.fa; {java} write")

    first, second = map(filter_directory, originals)

    first_files, second_files = read_tree(first), read_tree(second)
    assert first_files.keys() >= {"linear.vcf.idx", "tree.vcf.idx", "x.vcf.gz.tbi", "x.bai", "x.bam.md5", "x.cram.bai"}
    differing_names = {name for name in first_files if first_files[name] != second_files[name]}
    assert differing_names == {"linear.vcf.idx", "tree.vcf.idx"}  # They hold the directory's path.
    for name in differing_names:
        assert first_files[name].replace(b"/0/", b"/1/") == second_files[name]
    query = f"{java} {list_regions(0)}"
    assert run_script(first, query) == run_script(originals[0], query) != b""
    assert run_script(first, "md5sum < x.bam")[:32] == first_files["x.bam.md5"]


def test_command_lines_are_overwritten_only_by_their_own_filter():
    files = {"sam": create_sam(1, PROGRAM_LINES[0]), "vcf": create_vcf(1, ["##fileDate=1\n", "##commandline=a 7\n"])}

    assert filter_files(files, ["command-lines"]) == {
        "sam": create_sam(1, "@PG\tID:p\tPN:p\tDT:2027-01-10T9:00\tCL:*\tVN:1\n"),
        "vcf": create_vcf(1, ["##fileDate=1\n", "##commandline=*\n"]),
    }
    assert filter_files(files, ["gzip", "tar", "zip", "picard", "multiqc"]) == files


@pytest.fixture(scope="module")
def indexed_files(tmp_path_factory):
    content = create_vcf(0, [line for line, _, _ in VARIABLE_VCF_LINES])
    return read_tree(
        create_files(tmp_path_factory.mktemp("vcf") / "a", "x.vcf", content, "bgzip x.vcf; tabix x.vcf.gz")
    )


@pytest.mark.parametrize(
    ("name", "message"),
    [
        ("indexes/x.vcf.gz.tbi", "under another name"),
        ("index", "under another name"),
        ("x.vcf.gz.idx", "not supported"),
        ("x.vcf.gz.gzi", "is invalid"),
        ("x.vcf.gz.sig", "no MD5"),
        ("x.vcf.gz.md5", "no MD5"),
        (".x.vcf.gz.crc", "no MD5"),
    ],
)
def test_companion_that_cannot_be_updated_is_an_error(indexed_files, name, message):
    content = indexed_files["x.vcf.gz.tbi"] if message == "under another name" else b"?"
    with pytest.raises(NormalizationError, match=f"'x.vcf.gz'.*'{name}'.*{message}"):
        filter_files({"x.vcf.gz": indexed_files["x.vcf.gz"], name: content})


def test_index_follows_the_file_of_its_format_and_a_stray_copy_is_an_error(indexed_files):
    index, expected = indexed_files["x.vcf.gz.tbi"], filter_files(indexed_files)["x.vcf.gz.tbi"]

    assert filter_files(indexed_files | {"x": b"a log", "x.tbi": index, "other.idx": b"?"})["x.tbi"] == expected
    with pytest.raises(NormalizationError, match="under another name"):
        filter_files(indexed_files | {"copy.tbi": index})


@pytest.mark.parametrize("name", ["x.idx", "x.index"])
@pytest.mark.parametrize("options", ["-o x.bam", "-O cram,no_ref -o x.cram"])
def test_index_is_recognized_by_its_content_whatever_its_suffix(tmp_path, options, name):
    script = f"samtools view {options} in.sam; rm in.sam; samtools index x.* {name}"
    directory = create_files(tmp_path / "a", "in.sam", create_sam(1, PROGRAM_LINES[0]), script)
    query = f"samtools view -X x.*am {name} chr2"

    assert run_script(filter_directory(directory), query) == run_script(directory, query)


def test_index_whose_name_and_format_fit_two_files_is_an_error(tmp_path):
    script = "bcftools view -Ob -o x.bcf x.vcf; bcftools index -o x.csi x.bcf; samtools view --no-PG -o x.bam x.sam"
    directory = create_files(tmp_path / "a", "x.vcf", create_vcf(1, []), "printf '@HD\\tVN:1.6\\n' > x.sam;" + script)

    with pytest.raises(NormalizationError, match=r"'x.bcf'.*'x.csi'.*may belong to"):
        filter_files(read_tree(directory))


def test_index_of_another_file_or_a_truncated_one_is_an_error(tmp_path, indexed_files):
    other = create_files(tmp_path / "a", "x.vcf", create_vcf(4, []), "bgzip x.vcf; tabix x.vcf.gz")
    for index in (other / "x.vcf.gz.tbi").read_bytes(), indexed_files["x.vcf.gz.tbi"][:100]:
        with pytest.raises(NormalizationError, match="this index is invalid"):
            filter_files(indexed_files | {"x.vcf.gz.tbi": index})


def test_copy_of_an_input_keeps_its_bytes_because_its_index_may_be_elsewhere(indexed_files):
    assert filter_files(indexed_files, input_contents=[indexed_files["x.vcf.gz"]]) == indexed_files


def test_truncation_and_damage_are_never_repaired(indexed_files):
    content = indexed_files["x.vcf.gz"]
    for damaged in content[:-100], content[:50], content[:-999] + bytes(9) + content[-990:], content + b"garbage":
        assert filter_files({"x": damaged}) == {"x": damaged}
    end_marker = content[-28:]
    assert filter_files({"x": content[:-28]})["x"] + end_marker == filter_files({"x": content})["x"]
