"""A run that release 0.2.1 stored, when weights were float32 and an edge file's receptors were ignored."""

import shutil

from lab import ROOT

STORED = ROOT / "tests/data/release-0.2.1-jumps"
# What that release gives for 30 ms. Neurons 2 and 5 stay silent only since 15.7 is rounded down.
RECORD = "".join(f"1 {s}\n3 {s + 30}\n4 {s + 30}\n6 {s + 30}\n" for s in (11, 81, 201))


def files_of(folder):
    return {file: file.read_bytes() for file in folder.rglob("*") if file.is_file()}


def test_an_old_run_goes_on_to_the_record_that_it_would_have_had(lab):
    run = shutil.copytree(STORED, lab.path / "run")
    before = files_of(run)
    assert (
        "1,2,15.699999809265137,3\n" in lab.call("weights", "run", "--synapse-type", "static_synapse").stdout
    )
    assert files_of(run) == before

    lab.call("resume", "run", "--duration", 15, "--processes", 2)
    (migrated,) = run.glob("model/migrated-*")
    written = (migrated / "model.toml").stat().st_mtime_ns
    lab.call("resume", "run", "--duration", 20)
    assert (migrated / "model.toml").stat().st_mtime_ns == written

    edges = migrated / "edges_0.csv"
    edges.write_text(edges.read_text().replace("15.6", "16.6"))
    lab.call("resume", "run", "--duration", 30)
    assert lab.report()["first_step"] == 200
    assert lab.call("spikes", "run").stdout == RECORD


def test_a_branch_with_its_own_model_file_keeps_the_rounded_weights(lab):
    shutil.copytree(STORED, lab.path / "warm")
    model = shutil.copytree(STORED / "model", lab.path / "model")
    edges = model / "edges_0.csv"
    edges.write_text(edges.read_text().replace("receptor", "note"))
    for origin, folder, duration in (("warm", "first", 15), ("first", "run", 20), ("first", "run", 30)):
        lab.call(
            "branch",
            origin,
            "--out",
            folder,
            "--model",
            model / "model.toml",
            "--duration",
            duration,
            "--resume",
        )
    assert lab.call("spikes", "run").stdout == RECORD


def test_a_new_run_of_its_model_is_mended(lab):
    model = shutil.copytree(STORED / "model", lab.path / "model")
    assert "column receptor" in lab.call("run", model / "model.toml", "--out", "run", expect=2).stderr
    edges = model / "edges_0.csv"
    edges.write_text(edges.read_text().replace("receptor", "note"))
    lab.call("run", model / "model.toml", "--out", "run")
    assert lab.call("spikes", "run", "--to", 5).stdout == "1 11\n2 41\n3 41\n4 41\n5 41\n6 41\n"
