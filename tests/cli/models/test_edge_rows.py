"""A run reads its edge files' text at the start, says how many rows it found, and keeps them in binary."""

import json
import shutil

HEADER = "source,target,weight,delay\n"
POPULATION = "simulation.duration_ms = 1\npopulation = [{ name = 'E', size = 900, model = 'iaf_psc_exp' }]\n"


def write_model(lab, edges, *keys):
    (lab.path / "e.csv").write_text(edges)
    projections = (f"[[projection]]\nrule = 'from_file'\nfile = 'e.csv'\n{each}\n" for each in keys or [""])
    (lab.path / "m.toml").write_text(POPULATION + "".join(projections))


def weights(lab, run):
    return lab.call("weights", run, "--synapse-type", "static_synapse").stdout.split()[1:]


def test_every_command_that_reads_them_prints_their_number(lab):
    write_model(lab, f"title\n{HEADER}1,2,3,1\n# 1,2,4,1\n\n2,3,4,1\n")
    assert "read 2 rows of e.csv" in lab.call("plan", "m.toml").stdout
    assert json.loads(lab.call("plan", "m.toml", "--json").stdout)["edge_files"] == [
        {"file": "e.csv", "rows": 2}
    ]
    assert (
        lab.call("run", "m.toml", "--out", "run", "--processes", 2).stderr.count("read 2 rows of e.csv") == 1
    )
    assert "read 2 rows of e.csv" in lab.call("reference", "m.toml", "--out", "reference").stderr
    assert "read 2 rows of " in lab.call("branch", "run", "--out", "branch", "--duration", 2).stderr


def test_rows_above_the_header_are_refused(lab):
    rows = [f"{each},{each + 1},87.5,1.5,static_synapse\n" for each in range(1, 801)]
    write_model(lab, "".join(sorted(["source,target,weight,delay,synapse_model\n", *rows])))
    refusal = lab.call("run", "m.toml", "--out", "run", expect=2).stderr
    assert "e.csv:1: this may be a row, but the header is in line 801" in refusal
    assert not (lab.path / "run").exists()


def test_the_copy_has_no_text_and_is_a_model_file(lab):
    write_model(lab, "# delay;weight;target;source\n1,5;0,1;2;1\n", "gain = 5")
    lab.call("run", "m.toml", "--out", "run")
    assert (lab.path / "run/model/edges_0.rows").read_bytes().startswith(b"\0SPXROWS")
    assert not list((lab.path / "run/model").glob("*.csv"))
    (lab.path / "e.csv").unlink()
    lab.call("reference", "run/model/model.toml", "--out", "reference")
    digests = [json.loads((lab.path / run / "report.json").read_text()) for run in ("run", "reference")]
    assert digests[0]["model_digest"] == digests[1]["model_digest"]
    lab.call("branch", "run", "--out", "branch", "--duration", 2, "--set", "projection.0.gain=20")
    assert (weights(lab, "run"), weights(lab, "branch")) == (["1,2,0.5,1.5"], ["1,2,2,1.5"])


def test_branches_keep_the_parts_of_a_file_and_one_that_was_set(lab):
    tables = [f"{HEADER}{source},9,1,1\n" for source in (1, 2, 3)]
    parts = [f"{{ offset = {nth * len(tables[0])}, bytes = {len(tables[0])} }}" for nth in range(3)]
    write_model(lab, "".join(tables), f"part = {parts[1]}", f"part = {parts[0]}")
    lab.call("run", "m.toml", "--out", 0, "--set", f"projection.1.part={parts[2]}")
    for origin, model in enumerate([("--model", "m.toml"), (), ("--model", "m.toml")]):
        command = ("branch", origin, "--out", origin + 1, "--duration", 2 + origin, "--resume", *model)
        lab.call(*command)
        shutil.rmtree(lab.path / str(origin))
        lab.call(*command)
    assert weights(lab, 3) == ["2,9,1,1", "3,9,1,1"]


def test_a_comment_may_give_the_columns_types(lab):
    write_model(lab, f"{HEADER}# (int) (int) (float) (float)\n1,2,3,1\n")
    lab.call("plan", "m.toml")
    write_model(lab, f"{HEADER}# - - [pA] [milliseconds]\n1,2,3,1\n")
    lab.call("plan", "m.toml")
