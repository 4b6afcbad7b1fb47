"""A run's own copy of its edges serves it and its branches."""

import shutil

import pytest
from earlier import ACCEPT, stored


@pytest.mark.parametrize(
    ("release", "edges"), [("0.4.0", ["1,2,300,1", "4,3,500,2"]), ("0.5.0", ["1,2,3,1", "4,3,5,2"])]
)
def test_a_stored_run_keeps_the_rows_of_an_edge_file_that_is_now_refused(lab, release, edges):
    copy = stored(lab, f"{release}/edges") / "model"
    shutil.copy(copy / "given.toml", lab.path / "m.toml")
    shutil.copy(copy / "edges_0.csv", lab.path / "e.csv")
    assert "e.csv:" in lab.call("run", "m.toml", "--out", "new", expect=2).stderr
    lab.call("resume", "run", "--duration", 50, ACCEPT)
    rows = lab.call("weights", "run", "--synapse-type", "tired").stdout
    assert rows.split()[1:] == edges
    (lab.path / "e.csv").write_text(rows)
    lab.call("run", "m.toml", "--out", "run", "--resume", "--duration", 70)
    lab.call("branch", "run", "--out", "branch", "--model", "m.toml", "--duration", 100)
    lab.call("reference", "m.toml", "--out", "reference", "--duration", 100)
    lab.call("compare", "branch", "reference")


def test_a_branch_keeps_the_edge_file_that_its_origin_was_set_to(lab):
    (lab.path / "m.toml").write_text(
        "simulation.duration_ms = 10\n"
        "population = [{ name = 'E', size = 4, model = 'iaf_psc_exp' }]\n"
        "projection = [{ rule = 'from_file', file = 'a.csv' }, { rule = 'from_file', file = 'a.csv' }]\n"
    )
    for name, target in ("a.csv", 2), ("b.csv", 3):
        (lab.path / name).write_text(f"source,target,weight,delay\n1,{target},1,1\n")
    lab.call("run", "m.toml", "--out", 0, "--set", "projection.0.file=b.csv")
    (lab.path / "b.csv").unlink()
    for origin, model in enumerate([("--model", "m.toml"), (), ("--model", "m.toml")]):
        command = ("branch", origin, "--out", origin + 1, "--duration", 20 + origin, "--resume", *model)
        lab.call(*command)
        shutil.rmtree(lab.path / str(origin))
        lab.call(*command)
    rows = lab.call("weights", 3, "--synapse-type", "static_synapse").stdout
    assert rows.split()[1:] == ["1,2,1,1", "1,3,1,1"]
    (lab.path / "a.csv").write_text("source,target,weight,delay\n1,4,1,1\n")
    assert "projection 1 differs" in lab.call("branch", 3, "--out", 4, "--model", "m.toml", expect=2).stderr
