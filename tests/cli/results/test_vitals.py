"""The rates and weights in `status` and `plot`, and the stop of a run that runs away."""

import csv
import json
import signal

import pytest
from known_bugs import demand, open_bug
from lab import ENDLESS, send, until

# Every synapse is in the sample. The pairings drive one projection to Wmax and another to 0.
MODEL = """
simulation = { duration_ms = 1000 }
synapse_type = [
  { name = "growing", model = "stdp_synapse", params = { lambda = 0.2, alpha = 0.01, Wmax = 2 } },
  { name = "fading", model = "vogels_sprekeler_synapse", params = { eta = 0.001, alpha = 500, Wmax = -1e6 } },
]
population = [
  { name = "state", size = 10, model = "iaf_psc_exp", params = { I_e = "uniform(400, 500)" } },
  { name = "quiet", size = 12, model = "iaf_psc_exp", params = { I_e = 380 }, record = false },
  { name = "relay", size = 3, model = "parrot_neuron" },
]
projection = [
  { source = "state", target = "quiet", rule = "all_to_all", weight = 0.1 },
  { source = "state", target = "state", rule = "all_to_all", synapse_type = "growing", weight = 0.5 },
  { source = "state", target = "quiet", rule = "all_to_all", synapse_type = "fading", weight = -1 },
  { source = "quiet", target = "state", rule = "fixed_indegree", indegree = 4, synapse_type = "growing" },
  { source = "quiet", target = 3, rule = "all_to_all", synapse_type = "growing", weight = 0.2 },
]
stimulus = [
  { model = "poisson_generator", target = "relay", rate = 900 },
  { model = "dc_generator", target = "quiet", amplitude = 2000, start = 1500 },
]
"""


@pytest.fixture(autouse=True)
def model(lab):
    (lab.path / "model.toml").write_text(MODEL)


def rows_of(lab, *words):
    return list(csv.DictReader(lab.call(*words).stdout.splitlines()))


def test_status_has_the_rates_and_weights_that_the_readers_give(lab):
    lab.call("run", "model.toml", "--out", "run", "--processes", 2, "--threads", 2)
    status = lab.status()
    assert status["measured_step"] == 10_000
    rates = {each["population"]: each["rate_hz"] for each in status["rates"]}
    for row in rows_of(lab, "stats", "run", "--from", 500):
        assert rates.pop(row["population"]) == pytest.approx(float(row["rate_hz"]), rel=1e-5)
    assert list(rates) == ["quiet"] and rates["quiet"] > 0

    assert [each["projections"] for each in status["weights"]] == [[1], [2], [3, 4]]
    for group in status["weights"]:
        choice = [word for each in group["projections"] for word in ("--projection", each)]
        weights = [float(row["weight"]) for row in rows_of(lab, "weights", "run", *choice)]
        mean = sum(weights) / len(weights)
        assert group["mean"] == pytest.approx(mean, rel=1e-5)
        assert group["at_wmax"] == pytest.approx(sum(w >= 1.9 for w in weights) / len(weights), abs=1e-5)
    assert status["weights"][0]["at_wmax"] > 0.9 and status["weights"][1]["at_zero"] == 1
    text = lab.call("status", "run").stdout
    assert "state -> quiet mean 0, 100.0% at the weak bound, 0.0% at the strong (fading)" in text
    assert lab.call("status", "run", "--json").stdout.count('"state":') == 1  # which job.sh searches for


def test_a_sample_of_many_synapses_is_the_same_on_every_layout(lab):
    many = ("--set", "population.state.size=1500", "--set", "projection.1.weight=uniform(0, 0.02)")
    many += ("--set", "synapse_type.growing.params.lambda=1e-5", "--duration", 500)
    means = []
    for name, *layout in (("run", "--threads", 1), ("blocks", "--processes", 2, "--sharing", "by-block")):
        lab.call("run", "model.toml", "--out", name, *many, *layout)
        means.append([each["mean"] for each in lab.status(name)["weights"]])
    assert means[0] == pytest.approx(means[1], rel=1e-5)
    whole = rows_of(lab, "weights", "run", "--projection", 1, "--means")[0]
    assert means[0][0] == pytest.approx(float(whole["mean"]), rel=0.05)


def test_the_course_outlasts_a_resume_and_a_damaged_file(lab):
    lab.call("run", "model.toml", "--out", "run", "--duration", 1400)
    lab.call("resume", "run", "--duration", 2000)
    assert "from 1500 to 2000 ms" in lab.call("status", "run").stdout
    lab.call("plot", "run", "--output", "plot.svg")
    plot = (lab.path / "plot.svg").read_text()
    for words in ("unrecorded populations", "Mean weight of growing", "at their bounds", "quiet -&gt; state"):
        assert words in plot

    newest = max((lab.path / "run/status").glob("vitals-*"), key=lambda path: int(path.name[7:]))
    newest.write_bytes(newest.read_bytes()[:-1] + b"x")
    assert lab.status()["measured_step"] == 15_000


def test_a_population_that_runs_away_stops_the_run(lab):
    layout = ("--processes", 2, "--stop-above", 100)
    done = lab.call("run", "model.toml", "--out", "run", *ENDLESS, *layout, expect=3)
    assert "'quiet' fired at" in done.stderr and "beyond --stop-above; stopped at 2001 ms" in done.stderr
    status = lab.status()
    assert (status["state"], status["last_saved_step"]) == ("stopped", 20_010)
    assert status["runaway"]["population"] == lab.report()["runaway"]["population"] == "quiet"
    assert "ran away" in lab.call("status", "run").stdout

    lab.call("resume", "run", "--duration", 3000, "--stop-above", "never")
    assert "runaway" not in lab.status()
    lab.check(model="model.toml")


BURST = ("--set=stimulus.1.start=500", "--set=stimulus.1.stop=900", "--stop-above", 100, "--duration", 1400)


@pytest.mark.parametrize("saving", [(), ("--checkpoint-every", 100, "--weights-every", "8checkpoints")])
@pytest.mark.parametrize("processes", [1, 3])
def test_a_runaway_is_named_after_a_kill_in_its_stop(lab, processes, saving):
    lab.call("run", "model.toml", "--out", "run", *BURST, *saving, "--processes", 2, expect=3)
    runaway = lab.report()["runaway"]
    (lab.path / "run/report.json").unlink()  # A kill after the stop's save leaves none.
    done = lab.call("resume", "run", "--processes", processes, expect=3)
    assert "beyond --stop-above" in done.stderr and lab.report()["runaway"] == runaway
    lab.call("resume", "run")  # The user has been told now.
    lab.check(model="run/model/model.toml")


@open_bug(2971, "a finished run's report counts as having told of its last reading")
def test_a_runaway_at_a_runs_end_is_named(lab):
    first = lab.call("run", "model.toml", "--out", "run", *BURST[:-1], 1000)
    extended = lab.start("resume", "run", "--duration", 1400)
    assert extended.end() in (0, 3)
    demand("beyond --stop-above" in first.stderr + extended.log, extended.log)


def test_a_branch_does_not_stop_for_its_origins_runaway(lab):
    lab.call("run", "model.toml", "--out", "run", *BURST, expect=3)
    lab.call("branch", "run", "--out", "branch", "--stop-above", 100, "--duration", 1200)
    (lab.path / "branch/report.json").unlink()
    lab.call("resume", "branch", "--duration", 1400)


def test_readings_go_on_after_a_fault(lab):
    run = lab.start(
        "run", "model.toml", "--out", "run", *ENDLESS, "--processes", 2, "--checkpoint-every", 700
    )
    pids = run.when(lambda s: len(s["pids"]) == 2 and "rates" in s, "a reading")["pids"]
    send(pids[:1], signal.SIGKILL)
    reached = run.when_replaced(pids, [0])["measured_step"]
    run.when(lambda s: s["measured_step"] > reached + 10_000, "further readings")
    until(lambda: "relay" in run.log and "% at bounds\n" in run.log, "the progress line")
    run.stop()
    assert "runaway" not in json.dumps(lab.report())


def test_a_run_with_dopamine_counts_each_spike_once(lab):
    types = '{ name = "rewarded", model = "stdp_dopamine_synapse", volume_transmitter = "reward" }'
    (lab.path / "model.toml").write_text(f"""
        simulation = {{ duration_ms = 1000 }}
        synapse_type = [{types}]
        population = [
          {{ name = "state", size = 10, model = "iaf_psc_exp", params = {{ I_e = "uniform(400, 500)" }} }},
          {{ name = "reward", size = 1, model = "volume_transmitter" }},
        ]
        projection = [
          {{ source = "state", target = "state", rule = "all_to_all", synapse_type = "rewarded" }},
        ]
    """)
    lab.call("run", "model.toml", "--out", "run", "--processes", 2)
    wanted = float(rows_of(lab, "stats", "run", "--from", 500)[0]["rate_hz"])
    assert wanted > 0 and lab.status()["rates"][0]["rate_hz"] == pytest.approx(wanted, rel=1e-5)


def test_the_plot_fits_its_axes_to_weights_in_any_units(lab):
    (lab.path / "model.toml").write_text("""
        simulation = { duration_ms = 1500 }
        population = [{ name = "E", size = 5, model = "iaf_psc_exp", params = { C_m = 2e-10, I_e = 5e-10 } }]
        synapse_type = [{ name = "s", model = "stdp_synapse", params.Wmax = 1e-10 }]
        projection = [{ source = "E", target = "E", rule = "all_to_all", synapse_type = "s", weight = 1e-12 }]
    """)
    lab.call("run", "model.toml", "--out", "run")
    lab.call("plot", "run", "--output", "plot.svg")
    picture = (lab.path / "plot.svg").read_text()
    assert "e-11<" in picture and "e-09<" not in picture


@pytest.mark.parametrize("saving", ["checkpoint", "4checkpoints"])
@pytest.mark.parametrize(("burst", "pause", "limit", "status"), [(500, 900, 60, 3), (850, 740, 90, 0)])
def test_a_resume_within_a_period_changes_no_rate(lab, saving, burst, pause, limit, status):
    """The burst gives about 70 Hz over its half second, and 115 Hz over the second half."""
    options = (
        f"--set=stimulus.1.start={burst}",
        f"--set=stimulus.1.stop={burst + 100}",
        "--stop-above",
        limit,
    )
    options += ("--set=population.state.params.I_e=0", "--checkpoint-every", 20, "--weights-every", saving)
    lab.call("run", "model.toml", "--out", "straight", *options, "--duration", 1100, expect=status)
    lab.call("run", "model.toml", "--out", "run", *options, "--duration", pause, "--processes", 3)
    lab.call("resume", "run", "--duration", 1100, "--processes", 2, expect=status)
    assert lab.status()["rates"] == lab.status("straight")["rates"]
