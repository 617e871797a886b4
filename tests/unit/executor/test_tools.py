"""Tools from system packages run in the sandbox. Each test is skipped if its tool is not installed."""

import pytest

from forerun.messages.worker import ErrorKind
from tests.harness.programs import require_programs


def create_java_command(statements):
    source = f"class A {{ public static void main(String[] a) throws Exception {{ {statements} }} }}"
    return f"echo '{source}' > A.java; java A.java"


@require_programs("javac")
def test_jvm_sees_the_cpus_and_the_memory_of_the_task(worker):
    command = create_java_command(
        'var r = Runtime.getRuntime(); System.out.print(r.availableProcessors() + " " + (r.maxMemory() >> 20) + " " '
        '+ System.getProperty("site"));'
    )
    options = {"cpus": 3, "memory_mb": 1000, "environment": {"JAVA_TOOL_OPTIONS": "-Dsite=7"}}
    cpu_count, heap_mb, site = map(int, worker.read_stdout(command, **options).split())
    assert (cpu_count, site) == (3, 7)
    assert heap_mb == pytest.approx(245, abs=25)


@require_programs("java")
def test_notice_about_jvm_options_never_reaches_an_output(worker):
    command = "java -version 2>&1"
    assert "Picked up" not in worker.read_stdout(command, cpus=2, memory_mb=1000)


@require_programs("javac")
def test_task_without_memory_mb_sees_only_its_cpus(worker):
    command = create_java_command("System.out.println(Runtime.getRuntime().availableProcessors());")
    command += "; env -u OMP_NUM_THREADS nproc; getconf _NPROCESSORS_ONLN; grep -c ^processor /proc/cpuinfo"
    assert worker.read_stdout(command).split() == ["1"] * 4


@require_programs("javac")
def test_full_heap_counts_as_out_of_memory(worker):
    error = worker.get_error(create_java_command("var data = new byte[1 << 30];"), memory_mb=600)
    assert error.kind == ErrorKind.OUT_OF_MEMORY
    assert "a JVM filled its heap under memory_mb=600" in str(error)


@require_programs("javac")
def test_jvm_and_df_find_the_free_space(harness, worker):
    command = create_java_command(
        'System.out.println(java.nio.file.Files.getFileStore(java.nio.file.Path.of("/tmp")).getUsableSpace() > 0);'
    )
    command += "; (($(df --output=avail . | tail -n 1) > 0))"
    assert worker.read_stdout(command, files=[harness.store_file("stored", bytes(100_000))]) == "true\n"


@require_programs("fastqc")
def test_fastqc_finds_its_configuration(harness, worker):
    reads = harness.store_file("r.fq", b"@r\nACGTACGTACGTACGT\n+\nIIIIIIIIIIIIIIII\n" * 50)
    command = "fastqc --quiet --extract r.fq >&2; grep 'Total Sequences' r_fastqc/fastqc_data.txt"
    assert worker.read_stdout(command, files=[reads], memory_mb=1000) == "Total Sequences\t50\n"
