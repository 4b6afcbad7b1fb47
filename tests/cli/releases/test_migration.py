"""A run that release 0.2.1 stored, when weights were float32 and an edge file's receptors were ignored."""

from earlier import ACCEPT, files_of, stored

# What that release gives for 30 ms. Neurons 2 and 5 stay silent only since 15.7 is rounded down.
RECORD = "".join(f"1 {s}\n3 {s + 30}\n4 {s + 30}\n6 {s + 30}\n" for s in (11, 81, 201))


def test_an_old_run_goes_on_to_the_record_that_it_would_have_had(lab):
    run = stored(lab, "0.2.1-jumps")
    before = files_of(run)
    assert (
        "1,2,15.699999809265137,3\n" in lab.call("weights", "run", "--synapse-type", "static_synapse").stdout
    )
    assert files_of(run) == before

    lab.call("resume", "run", "--duration", 20, "--processes", 2, ACCEPT)
    lab.call("resume", "run", "--duration", 30)
    assert lab.report()["first_step"] == 200
    assert lab.call("spikes", "run").stdout == RECORD


def test_a_branch_keeps_the_rounded_weights_or_is_refused(lab):
    copy = stored(lab, "0.2.1-jumps", "warm") / "model"
    lab.call("branch", "warm", "--out", "first", "--duration", 15, ACCEPT)
    model = stored(lab, "0.2.1-jumps", "other") / "model/model.toml"
    model.with_name("edges_0.csv").write_text((copy / "edges_0.csv").read_text().replace("receptor", "note"))
    command = ("branch", "first", "--out", "run", "--model", model)
    assert "projection.1.weight: the origin has" in lab.call(*command, expect=2).stderr
    rounded = "projection.1.weight={ distribution = 'normal', mean = 15.7, std = 0 }"
    assert "keeps the neurons and the wiring" in lab.call(*command, "--set", rounded, expect=2).stderr
    for duration in 20, 30:
        lab.call(
            "branch",
            "first",
            "--out",
            "run",
            "--model",
            "first/model/model.toml",
            "--duration",
            duration,
            "--resume",
        )
    assert lab.call("spikes", "run").stdout == RECORD


def test_a_new_run_of_its_model_is_mended(lab):
    model = stored(lab, "0.2.1-jumps", "old") / "model"
    assert "column 'receptor'" in lab.call("run", model / "model.toml", "--out", "run", expect=2).stderr
    edges = model / "edges_0.csv"
    edges.write_text(edges.read_text().replace("receptor", "note"))
    lab.call("run", model / "model.toml", "--out", "run")
    assert lab.call("spikes", "run", "--to", 5).stdout == "1 11\n2 41\n3 41\n4 41\n5 41\n6 41\n"
