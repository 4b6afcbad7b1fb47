"""The readers give what was recorded when, also of weights that leave no samples and of a branch's past."""

import re
import shutil

import pytest
from earlier import ACCEPT, stored
from small_runs import LEARNING, METER, MODEL, run, sets


def samples(lab, folder, *options):
    return lab.call("traces", folder, "--recorder", "W", *options).stdout.split()[1:]


@pytest.mark.parametrize("synapse", ["static_synapse", "tsodyks2_synapse", "stdp_pl_synapse_hom"])
def test_compare_sees_every_sampled_weight(lab, synapse):
    kind = f"synapse_type.own.model={synapse}"
    run(lab, "a", kind)
    changes = {
        "projection.0.weight=0.002": "step 200 recorder W has 0.001",
        "projection.0.source={first=5, last=6}": "from neuron 5 in",
        "projection.0.target={first=4, last=5}": "no further synapse",
    }
    for number, (change, said) in enumerate(changes.items()):
        run(lab, number, kind, change)
        assert said in lab.call("compare", "a", number, expect=1).stdout
        lab.call("compare", number, "a", expect=1)
    run(lab, "renamed", kind, "recorder.W.name=X", "projection.0.gain=2")
    assert "recorder W (or X) has" in lab.call("compare", "a", "renamed", expect=1).stdout
    run(lab, "fewer", kind, "recorder.W.neurons=[4]", "recorder.W.interval=30")
    assert "only the samples that both have" in lab.call("compare", "a", "fewer").stdout
    assert "only the samples" not in lab.call("compare", "a", "a").stdout


def test_compare_sees_a_quantity_however_it_was_recorded(lab):
    run(lab, "a", model=MODEL + METER.format("V", ["V_m"]))
    for number, meter in enumerate([("V", ["I_syn_ex", "V_m"]), ("other", ["V_m"])]):
        run(lab, f"same{number}", model=MODEL + METER.format(*meter))
        lab.call("compare", "a", f"same{number}")
        run(lab, number, "population.E.params.I_e=500.001", model=MODEL + METER.format(*meter))
        said = lab.call("compare", "a", number, expect=1).stdout
        assert re.search("spikes agree, but at step 10 .* for neuron 1's V_m in", said)


@pytest.mark.parametrize("synapse", ["static_synapse", "stdp_pl_synapse_hom"])
def test_compare_does_not_call_records_equal_if_only_one_has_samples(lab, synapse):
    kind = f"synapse_type.own.model={synapse}"
    run(lab, "sampled", kind)
    run(lab, "bare", kind, model=MODEL.partition("[[recorder]]")[0])
    run(lab, "late", kind, "recorder.W.start=200")
    for pair in ("sampled", "bare"), ("late", "sampled"):
        assert (
            lab.call("compare", *pair, expect=1).stdout == "the spikes agree, but only sampled has samples\n"
        )
    lab.call("compare", "bare", "late")


def test_compare_does_not_call_records_equal_that_have_no_sample_in_common(lab):
    bare = MODEL.partition("[[recorder]]")[0]
    run(lab, "potential", model=bare + METER.format("V", ["V_m"]))
    run(lab, "current", model=bare + METER.format("V", ["I_syn_ex"]))
    run(lab, "third", "recorder.W.neurons=[3]")
    run(lab, "fourth", "recorder.W.neurons=[4]")
    for pair in ("potential", "current"), ("third", "fourth"), ("third", "potential"):
        assert "no sample in common" in lab.call("compare", *pair, expect=1).stdout


def test_branches_keep_their_origins_samples_of_fixed_weights(lab):
    """As they keep the stored samples of a type that could learn, but does not."""
    stages = [
        (100, "recorder.W.interval=7"),  # which makes no step
        (200, "recorder.W.interval=30", "recorder.W.neurons=[4]"),
        (240, "projection.0.gain=2"),
        (280, "recorder.W.name=X"),
        (400, "recorder.X.name=W", "recorder.W.neurons=[3]", "recorder.W.start=340"),
    ]
    for kind, changes in ("fixed", []), ("stored", [LEARNING, "synapse_type.own.params.lambda=0"]):
        run(lab, f"{kind}0", *changes)
        for origin, (duration, *changes) in enumerate(stages):
            out = ("--out", f"{kind}{origin + 1}", "--duration", duration)
            lab.call("branch", f"{kind}{origin}", *out, *sets(*changes))
            shutil.rmtree(lab.path / f"{kind}{origin}")
    assert len(samples(lab, "stored5")) == 2 * 5 + 5 + 2
    for window in (), ("--from", 150, "--to", 370):
        assert samples(lab, "fixed5", *window) == samples(lab, "stored5", *window)
    lab.call("compare", "fixed5", "stored5")


def test_a_branch_of_release_0_4_0_keeps_its_origins_samples(lab):
    stored(lab, "0.4.0/resampled", "old")
    lab.call("branch", "old", "--out", "new", "--duration", 300, *sets("recorder.W.interval=100"), ACCEPT)
    before = [20, 40, 60, 80, 100, 150, 200]
    for folder, times in ("old", before), ("new", [*before, 300]):
        assert [float(row.split(",")[2]) for row in samples(lab, folder)[::2]] == times


@pytest.mark.parametrize(
    ("name", "known_from"),
    [("0.4.0/nested/last", "100.1"), ("0.4.0/nested/third", "200.1"), ("0.5.0/fourth", "300.1")],
)
def test_readers_refuse_the_steps_that_an_old_branchs_own_files_do_not_tell_of(lab, name, known_from):
    for origin in "mid", "last":  # which are not asked
        stored(lab, f"0.4.0/nested/{origin}", origin)
    stored(lab, name, "old")
    lab.call("branch", "old", "--out", "new", "--duration", 500, ACCEPT)
    lab.call("branch", "new", "--out", "newer", "--duration", 600)
    for folder in "old", "new", "newer":
        for words in ("plot", folder, "--output", "p.svg"), ("traces", folder, "--recorder", "W"):
            assert lab.call(*words, expect=2).stderr.endswith(f"--from {known_from}\n")
            lab.call(*words, "--from", known_from)
        times = [
            float(row.split(",")[2]) for row in samples(lab, folder, "--from", known_from, "--to", 350)[::2]
        ]
        assert times == [
            time
            for time in range(150, 351, 50)
            if float(known_from) < time <= float(lab.report(folder)["options"]["duration"])
        ]
        assert lab.call("spikes", folder).stdout


def test_an_old_branch_of_a_plain_run_tells_what_was_recorded(lab):
    stored(lab, "0.4.0/nested/mid", "mid")
    lab.call("branch", "mid", "--out", "new", "--duration", 300, ACCEPT)
    for folder in "mid", "new":
        lab.call("plot", folder, "--output", "p.svg")
        assert "fewer were recorded up to 100 ms" in (lab.path / "p.svg").read_text()


@pytest.mark.parametrize("name", ["saved-with.toml", "origin.toml", "recorded-before.toml"])
def test_readers_refuse_a_branch_whose_past_is_damaged(lab, name):
    run(lab, 0, "projection.0.gain=2.5")
    lab.call("branch", 0, "--out", 1, "--duration", 140, *sets("recorder.W.interval=25"))
    lab.call("branch", 1, "--out", 2, "--duration", 200, *sets("projection.0.gain=0"))
    file = lab.path / "2/model" / name
    for spoil in lambda: file.write_text(file.read_text().replace("2", "3")), file.unlink:
        spoil()
        assert name in lab.call("traces", 2, "--recorder", "W", expect=2).stderr
        assert lab.call("spikes", 2).stdout  # which does not need the file


def test_weights_refuses_a_branch_that_lacks_its_origins_gains(lab):
    run(lab, 0, LEARNING)
    lab.call("branch", 0, "--out", 1, *sets("projection.0.gain=2"))
    (lab.path / "1/model/saved-with.toml").unlink()
    assert "saved-with.toml is missing" in lab.call("weights", 1, "--synapse-type", "own", expect=2).stderr


def test_the_plot_counts_no_unrecorded_time_as_silence(lab):
    def plot(folder, *options):
        lab.call("plot", folder, "--output", "p.svg", *options)
        return (lab.path / "p.svg").read_text()

    run(lab, 0, "population.E.record=false", "simulation.duration_ms=1000")
    lab.call("branch", 0, "--out", 1, "--duration", 2000, *sets("population.E.record=1"))
    lab.call("branch", 1, "--out", 2, "--duration", 3000, *sets("population.E.record=true"))
    rate_hz = len(lab.call("spikes", 2, "--from", 2000.1).stdout.splitlines()) / 10
    assert float(re.search(r">E: ([\d.]+) Hz", plot(2))[1]) == pytest.approx(rate_hz, abs=1)
    assert "fewer were recorded up to 2000 ms" in plot(2)
    assert "fewer" not in plot(2, "--from", 2001)
    assert ">E: not recorded" in plot(2, "--to", 1000)


def test_the_plot_shows_every_recorder(lab):
    names = [f"meter {number}" for number in range(8)]
    run(lab, "run", model=MODEL + "".join(METER.format(name, ["V_m", "I_syn_ex"]) for name in names))
    lab.call("plot", "run", "--output", "p.svg")
    assert re.findall(r"V_m \(mV\) of recorder (.*?)<", (lab.path / "p.svg").read_text()) == names
