"""A rehearsal's counts against those of real runs. Its times are only checked to add up."""

import json

import pytest
from lab import MODEL, ROOT

BALANCED = ROOT / "tests/cli/balanced.toml"
LAYOUT = ("--processes", 8, "--threads", 2, "--workers", 1)
SAMPLER = """
[[recorder]]
name = "w"
model = "weight_sampler"
target = "E"
synapse_type = "learning"
interval = 0.7
"""


def rehearse(lab, *words):
    return json.loads(lab.call("rehearse", *words, "--json").stdout)


def test_it_forecasts_a_real_run_and_leaves_nothing(lab):
    settled = rehearse(lab, BALANCED, *LAYOUT, "--rank", 3)
    assert not list(lab.path.iterdir())
    lab.call("run", BALANCED, "--out", "run", "--processes", 2, "--threads", 1)
    real = lab.report()
    given = rehearse(lab, BALANCED, *LAYOUT, "--rates-from", "run")

    assert set(given) - set(real) == {"rehearsal"}
    lacking = {key for key in set(real) - set(given) if not key.endswith("_digest")}
    of_shares = {"shares", "balanced_shares", "rebalancings"}
    assert lacking == of_shares | {"checksum", "transport", "saving", "storage"}
    for report in settled, given:
        assert report["synapses"] * 8 == real["synapses"]
        assert report["synaptic_events"] * 8 == pytest.approx(real["synaptic_events"], rel=0.15)
        assert report["spikes"] * 8 == pytest.approx(real["spikes"], rel=0.15)
        assert sum(report["phase_s"].values()) == pytest.approx(report["simulate_s"])
        rates = report["rehearsal"]["rates_hz"]
        assert rates["busy"] > 3 * rates["E"]
    assert given["rehearsal"]["weight_bytes"] * 8 == real["saving"]["weight_bytes"]
    assert given["rehearsal"]["checkpoint_bytes"] * 8 == pytest.approx(
        real["saving"]["final_checkpoint_bytes"], rel=0.15
    )
    stored = sum(file.stat().st_size for file in lab.path.glob("run/record/*.spikes"))
    assert given["rehearsal"]["record_bytes"] == pytest.approx(stored, rel=0.15)


@pytest.mark.parametrize("rate", [17, 31])
def test_the_ranks_own_neurons_keep_to_the_given_rate(lab, rate):
    """The model's own rate is 25 Hz. Given less inhibition with fewer spikes, they would fire faster."""
    report = rehearse(lab, BALANCED, *LAYOUT, "--rate", rate)
    assert report["synaptic_events"] == pytest.approx(report["synapses"] * rate * 0.3, rel=0.1)
    assert report["rehearsal"]["own_rate_hz"] == pytest.approx(rate, rel=0.15)


def test_with_blocks_it_finds_the_rates_of_populations_that_the_rank_lacks(lab):
    one_by_one = rehearse(lab, BALANCED, *LAYOUT, "--sharing", "by-target", "--rank", 0)
    for rank in 0, 4:
        blocks = rehearse(lab, BALANCED, *LAYOUT, "--sharing", "by-block", "--rank", rank)
        assert blocks["block_size"] > 1
        assert blocks["rehearsal"]["rates_hz"] == pytest.approx(one_by_one["rehearsal"]["rates_hz"], rel=0.15)


def test_with_blocks_the_deliveries_follow_the_given_rate_whatever_the_ranks_neurons_do(lab):
    layout = "--processes", 2, "--threads", 2, "--workers", 1, "--sharing", "by-block", "--rank", 1
    report = rehearse(lab, BALANCED, *layout, "--rate", 10)
    assert report["synaptic_events"] == pytest.approx(report["synapses"] * 10 * 0.3, rel=0.04)


@pytest.mark.parametrize("sharing", ["by-block", "by-target"])
def test_it_plays_the_rank_with_most_work(lab, sharing):
    layout = ("--processes", 4, "--threads", 1, "--shares", "2,1,3,2", "--sharing", sharing)
    assert rehearse(lab, BALANCED, *layout, "--duration", 3)["rehearsal"]["rank"] == 2


def test_rates_from_a_run_that_recorded_only_some_neurons(lab):
    sparing = "--set", "population.E.record=500", "--set", "population.busy.record=false"
    lab.call("run", BALANCED, "--out", "all", "--threads", 1)
    lab.call("run", BALANCED, "--out", "some", "--threads", 1, *sparing)
    whole, part = (rehearse(lab, BALANCED, *LAYOUT, "--rates-from", run) for run in ("all", "some"))
    assert part["rehearsal"]["rates_hz"] == pytest.approx(whole["rehearsal"]["rates_hz"], rel=0.15)


def test_a_lone_process_does_what_a_real_one_does(lab):
    lab.call("run", MODEL, "--out", "run", "--threads", 2)
    report = rehearse(lab, MODEL, "--processes", 1, "--threads", 2)
    for key in "spikes", "synapses", "synaptic_events", "intervals":
        assert report[key] == lab.report()[key]


@pytest.mark.parametrize(
    "layout",
    [
        ("--processes", 100, "--rank", 99),  # without a neuron
        ("--processes", 6, "--machines", 2, "--rank", 3),  # pools its machine's frames
        ("--processes", 3, "--shares", "1,2,1", "--sharing", "by-source", "--rate", 0),
    ],
)
def test_any_rank_of_a_model_with_every_kind_of_state(lab, layout):
    model = MODEL.read_text().replace("plastic_edges", f"{MODEL.parent}/plastic_edges")
    (lab.path / "model.toml").write_text(model + SAMPLER)
    text = lab.call(
        "rehearse", "model.toml", "--threads", 2, "--workers", 1, "--duration", 10.1, *layout
    ).stdout
    assert "Forecasts" in text and "for 10.1 ms" in text and "1 worker a process" in text
    assert "nan" not in text and "inf" not in text


def test_help_promises_no_default_for_the_layout(lab):
    text = lab.call("rehearse", "--help").stdout
    assert "--processes P REQUIRED" in text and "--threads T REQUIRED" in text
    assert "default: one on each" not in text and "default: from the cores" not in text


def test_refusals(lab):
    lab.call("run", MODEL, "--out", "other", "--duration", 3)
    for words, cause in [
        ((BALANCED, "--threads", 1), "--processes"),
        ((BALANCED, "--processes", 1), "--threads"),
        ((BALANCED, *LAYOUT, "--rank", 8), "--rank must be below"),
        ((BALANCED, *LAYOUT, "--machines", 9), "--machines must be"),
        ((BALANCED, *LAYOUT, "--duration", 0), "--duration"),
        ((BALANCED, *LAYOUT, "--rate", -1), "--rate must be"),
        ((BALANCED, *LAYOUT, "--rate", 1e9), "--rate must be"),
        ((BALANCED, *LAYOUT, "--rate", 5, "--rates-from", "other"), "excludes"),
        ((BALANCED, *LAYOUT, "--rates-from", "nowhere"), "holds no run"),
        ((BALANCED, *LAYOUT, "--rates-from", "other"), "has no population 'busy'"),
        ((BALANCED, *LAYOUT, "--compression", "off"), "cannot be rehearsed"),
        (
            (ROOT / "models/cortex_4m.toml", *LAYOUT, "--set", "projection.0.indegree=1000000000"),
            "too large for this machine",
        ),
    ]:
        assert cause in lab.call("rehearse", *words, expect=2).stderr


def test_plan_says_how_many_workers_it_assumes(lab):
    words = "plan", BALANCED, "--processes", 1024, "--threads", 4
    assert "on 1 machine (--machines), with 1 worker a process" in lab.call(*words, "--machines", 1).stdout
    layout = json.loads(lab.call(*words, "--workers", 2, "--json").stdout)["layout"]
    assert layout == {"hosts": 1024, "processes": 1024, "threads": 4, "workers": 2}


def test_the_peak_memory_is_not_that_of_the_caller(lab):
    def peak(**options):
        said = lab.call(
            "rehearse", MODEL, "--processes", 2, "--threads", 1, "--duration", 3, "--json", **options
        )
        return json.loads(said.stdout)["memory_bytes"]["peak_rss"]

    alone = peak()
    margin = 100 << 20
    assert 0 < peak(preexec_fn=lambda: b"x" * (alone + 2 * margin)) < alone + margin
