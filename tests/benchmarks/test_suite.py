import json
import shutil
import subprocess
import sys

import pytest
import shapes
import suite
from model_text import ModelText

SMALL = ["--scale=0.002", "--core-s=0.01", "--repeats=1", "--layouts=1x2"]


def run_suite(folder, *words):
    command = [sys.executable, suite.__file__, "--spikemux", shutil.which("spikemux"), *SMALL, *words]
    return subprocess.run(command, cwd=folder, capture_output=True, text=True)


@pytest.mark.parametrize("shape", [*shapes.SUITE.values(), *map(shapes.drawn, range(10))])
def test_every_shape_gives_a_valid_model(tmp_path, shape):
    (tmp_path / "model.toml").write_text(ModelText(shape).text(1, 30))
    subprocess.run(["spikemux", "plan", "model.toml"], cwd=tmp_path, check=True)


def test_a_model_fires_near_its_rate_and_equal_records_pass(tmp_path):
    done = run_suite(tmp_path, shutil.which("spikemux"), "--only=^depressing$", "--json=reports.json")
    assert done.returncode == 0, done.stderr
    assert "records are all equal" in done.stdout
    (ours,), (theirs,) = json.loads((tmp_path / "reports.json").read_text())["depressing 1x2"]
    assert ours["spikes"] == theirs["spikes"]
    assert 5 < ours["spikes"] / ours["neurons"] / (ours["last_step"] / 10_000) < 20


def test_another_record_fails(tmp_path):
    other = tmp_path / "other"
    other.write_text('#!/bin/sh\nexec spikemux "$@" --seed 99\n')
    other.chmod(0o755)
    done = run_suite(tmp_path, other, "--only=^narrow$")
    assert done.returncode == 1
    assert "records differ for: narrow" in done.stdout
