"""The lines that link indexes beside their files, run by bash."""

import subprocess

from forerun.wdl.companions import link_companions


def test_gather_starts_one_ln_for_hundreds_of_links(tmp_path):
    names = [f"K {number}.vcf.gz" for number in range(1000)]
    inputs = [(f"{tmp_path}/calls", name) for name in names] + [
        (f"{tmp_path}/indexes", f"{name}.tbi") for name in names
    ]
    for directory, name in [*inputs, (f"{tmp_path}/calls", "K 0.vcf.gz.tbi")]:
        (tmp_path / directory).mkdir(exist_ok=True)
        (tmp_path / directory / name).write_text(directory)
    script = "\n".join(['ln() { echo ln; command ln "$@"; }', *link_companions(inputs, set())])

    process = subprocess.run(["bash", "-euo", "pipefail"], input=script, capture_output=True, text=True, check=True)

    assert process.stdout.split() == ["ln"] * 4
    contents = [(tmp_path / "calls" / f"{name}.tbi").read_text() for name in names]
    assert contents == [f"{tmp_path}/calls"] + [f"{tmp_path}/indexes"] * 999
