"""The scripts of docs/reproducible-outputs.md, with the real tools."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

from forerun import Job
from tests.harness.programs import SYSTEM_PATH, require_programs

ROOT = Path(__file__).parents[2]
TIMEOUT_S = 300
TIME_ZONES = {"east": "EAST-14", "west": "WEST+12"}  # They are 26 hours apart, so their dates always differ.
DATA_PROGRAMS = "bwa", "samtools"


@pytest.fixture(scope="module")
def input_files(tmp_path_factory):
    directory = tmp_path_factory.mktemp("tools")
    script = (ROOT / "tests/differential/create_data.sh").read_text()
    script += f"\ncd {directory}/data; mkdir reports; samtools stats a.bam > reports/a.stats"
    environment = {"PATH": SYSTEM_PATH, "PYTHON": sys.executable}
    subprocess.run(["bash", "-ec", script], cwd=directory, env=environment, check=True, capture_output=True)
    names = {"reads.fq.gz": "r1.fq.gz", "reads.bam": "a.bam", "genome": "genome", "reports": "reports"}
    return {name: directory / "data" / source for name, source in names.items()}


@pytest.mark.parametrize(
    "heading",
    [
        pytest.param("FastQC", marks=require_programs("fastqc", "zip", *DATA_PROGRAMS)),
        pytest.param("Picard", marks=require_programs("PicardCommandLine", *DATA_PROGRAMS)),
        pytest.param("cutadapt", marks=require_programs("cutadapt", *DATA_PROGRAMS)),
        pytest.param("freebayes", marks=require_programs("freebayes", *DATA_PROGRAMS)),
        pytest.param("MultiQC", marks=require_programs("multiqc", *DATA_PROGRAMS)),
    ],
)
def test_documented_script_gives_equal_outputs_on_different_dates(client, input_files, heading):
    section = (ROOT / "docs/reproducible-outputs.md").read_text().partition(f"### {heading}\n")[2]
    outputs, script = re.search(r"Outputs: (.*?)\n\n```bash\n(.*?)```", section, re.DOTALL).groups()
    job = Job()
    for name, zone in TIME_ZONES.items():
        fields = {"outputs": re.findall("`(.+?)`", outputs), "files": input_files, "environment": {"TZ": zone}}
        job.add_command(name, "{script:raw}", script=script, **fields)

    report = client.wait(client.submit(job), timeout_s=TIMEOUT_S)

    assert (report.failures, report.audit_failure_count) == ([], 0)
    east, west = client.iterate_results(report.job_id, follow=False)
    assert {path: east.read_bytes(path) for path in east.files} == {path: west.read_bytes(path) for path in west.files}
    assert all(map(east.read_bytes, east.files))
