import json
import shutil
import subprocess
import sys
from dataclasses import replace

import stand_in
import whole_runs
from whole_runs import Layout, Result

OURS = Result("spikemux", Layout(1, 2), 0.5, 1.0, 2.0, 5.0, "ab")
NEST = Result("NEST", Layout(2, 1), 6.0, 7.0, 8.0, 5.5)


def test_times_every_layout_and_repeat(tmp_path):
    (tmp_path / "tiny.toml").write_text(stand_in.model_text(500, 20))
    options = ["--layouts=1x2,2x1", "--nest-layouts=", "--repeats=2", "--duration=60", "--spikemux=spikemux"]
    command = [sys.executable, whole_runs.__file__, "tiny.toml", "--json=runs.json", *options]
    output = subprocess.check_output(command, cwd=tmp_path, text=True)
    assert "| spikemux | 2x1 |" in output
    assert "records are all equal" in output
    runs = json.loads((tmp_path / "runs.json").read_text())["tiny"]
    assert [run["layout"]["processes"] for run in runs] == [1, 2, 1, 2]
    assert all(run["rate_hz"] > 0 and run["memory_gb"] > 0 for run in runs)


def test_another_build_takes_turns(tmp_path):
    (tmp_path / "tiny.toml").write_text(stand_in.model_text(500, 20))
    (tmp_path / "other").symlink_to(shutil.which("spikemux"))
    options = ["--layouts=1x1", "--nest-layouts=", "--repeats=2", "--duration=60", "--spikemux=spikemux"]
    command = [sys.executable, whole_runs.__file__, "tiny.toml", "--json=runs.json", "--beside=./other"]
    subprocess.check_output([*command, *options], cwd=tmp_path)
    runs = json.loads((tmp_path / "runs.json").read_text())["tiny"]
    assert [run["simulator"] for run in runs] == ["spikemux", "./other"] * 2


def test_notices_wrong_answers():
    assert whole_runs.wrong_answers([OURS, OURS, NEST]) == []
    assert "records differ" in whole_runs.wrong_answers([OURS, replace(OURS, record_digest="cd")])[0]
    assert "mean rate" in whole_runs.wrong_answers([OURS, replace(NEST, rate_hz=7.0)])[0]


def test_ratios_compare_the_best_medians(capsys):
    lucky_once = [replace(OURS, layout=Layout(2, 1), real_time_factor=factor) for factor in (0.1, 2, 3)]
    whole_runs.print_table([OURS, NEST, *lucky_once])
    assert "| **12.0** | **7.0** | **4.0** |" in capsys.readouterr().out
