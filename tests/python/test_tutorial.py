"""The tutorial's model, script and commands, as they stand on the page, with a stand-in for Slurm."""

import os
import re
import subprocess
import sys
from pathlib import Path

import spikemux

PAGE = (Path(__file__).parents[2] / "docs" / "tutorial.md").read_text()
# The job has one task here, and is far smaller.
STAND_INS = f"""
python() {{ {sys.executable} "$@"; }}
spikemux() {{ {spikemux.program.program_path()} "$@"; }}
sbatch() {{ source "$1"; }}
srun() {{ while [[ $1 == --* ]]; do shift; done; "$@"; }}
"""
SMALLER = {
    "4000000": "10000",
    "--processes 256 --threads 48": "--processes 8 --threads 2",
    "--transport mpi --duration 10000": "--duration 20",
}


def blocks(language):
    text = "\0".join(re.findall(f"```{language}\n(.*?)```", PAGE, re.S))
    for large, small in SMALLER.items():
        text = text.replace(large, small)
    return text.split("\0")


def number(pattern, text):
    return float(re.search(pattern, text)[1])


def test_the_tutorial_leads_from_a_model_file_and_a_script_to_a_job(tmp_path):
    (tmp_path / "first.toml").write_text(*blocks("toml"))
    (tmp_path / "network.py").write_text(*blocks("python"))
    (tmp_path / "job.sh").write_text(*blocks("bash"))
    commands = STAND_INS + "".join(block for block in blocks("sh") if "pip" not in block)
    environment = os.environ | {"PYTHONPATH": str(Path(spikemux.__file__).parents[1])}
    result = subprocess.run(
        ["bash", "-ec", commands], cwd=tmp_path, env=environment, capture_output=True, text=True
    )
    assert result.returncode == 0, result.stderr
    for population in "EI":
        rate = number(rf'"{population}",200,1000,\d+,\d+,([\d.]+)', result.stdout)
        assert abs(rate - number(r"about ([\d.]+) Hz", PAGE)) < 0.5
    assert "the records are equal" in result.stdout
    assert abs(number(r"([\d.]+) spikes/s", result.stdout) - number(r"about ([\d.]+) spikes/s", PAGE)) < 0.5
    assert len((tmp_path / "spikes.dat").read_text().splitlines()) > 100
