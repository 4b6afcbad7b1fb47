"""A run's own copy of its edges serves it and its branches."""

import shutil

from lab import ROOT


def test_a_run_of_release_0_4_0_keeps_an_edge_file_that_is_now_refused(lab):
    copy = shutil.copytree(ROOT / "tests/data/release-0.4.0/edges", lab.path / "run") / "model"
    shutil.copy(copy / "given.toml", lab.path / "m.toml")
    shutil.copy(copy / "edges_0.csv", lab.path / "e.csv")
    assert "e.csv:2" in lab.call("run", "m.toml", "--out", "new", expect=2).stderr
    lab.call("resume", "run", "--duration", 50)
    lab.call("run", "m.toml", "--out", "run", "--resume", "--duration", 70)
    lab.call("branch", "run", "--out", "branch", "--model", "m.toml", "--duration", 100)
    rows = lab.call("weights", "branch", "--synapse-type", "tired").stdout
    assert rows.split()[1:] == ["1,2,300,1", "4,3,500,2"]
    (lab.path / "e.csv").write_text(rows)
    lab.call("reference", "m.toml", "--out", "reference", "--duration", 100)
    lab.call("compare", "branch", "reference")
