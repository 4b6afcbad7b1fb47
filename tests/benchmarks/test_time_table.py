import json
import subprocess
import sys

import stand_in
import time_table
import watch_machine
from time_table import Timeline


def test_a_real_run_gives_every_table(tmp_path):
    (tmp_path / "tiny.toml").write_text(stand_in.model_text(500, 20))
    run = ["spikemux", "run", "tiny.toml", "--out=run", "--processes=2", "--workers=1"]
    run += ["--duration=60", "--trace=10"]
    subprocess.check_call([sys.executable, watch_machine.__file__, "notes", "--", *run], cwd=tmp_path)
    assert len(json.loads((tmp_path / "notes").read_text())["samples"]) >= 2
    command = [sys.executable, time_table.__file__, "run", "notes", "notes"]
    output = subprocess.check_output(command, cwd=tmp_path, text=True)
    for words in "500 neurons on 2 cores", "| Building |", "mean of 9", "| Cores idle, % |", "| Last in, % |":
        assert words in output


def test_finds_the_tail_and_its_rank(capsys):
    """Intervals of 10 ms, in which rank 9 computes for 8 and the others for 2."""

    def timeline(busy):
        phases = [("compute", 10, 10 + busy), ("wait", 10 + busy, 20)]
        return Timeline({1: busy, 2: 10 + busy}, {1: 10.0, 2: 20.0}, phases)

    assert time_table.print_intervals([timeline(2.0)] * 9 + [timeline(8.0)]) == {9: 1}
    output = capsys.readouterr().out
    assert "begins to send | 2 | 2 | 8 |" in output
    assert "compute 100%, wait 0%" in output
