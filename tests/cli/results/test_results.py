"""Runs without faults: the same record everywhere, and what the commands tell about it."""

import json
import os
import pty
import re

import pytest
from cluster import Cluster
from lab import ENDLESS, MODEL, ROOT, SANITIZED, until

CASES = sorted(path.parent for path in (ROOT / "tests/data/nest-cases").glob("*/model.toml"))


def check_nest_cases(lab, processes, threads, *options, compressions=("auto", "on", "off")):
    assert len(CASES) >= 17
    for turn, case in enumerate(CASES, processes + threads):
        # All would take minutes under a sanitizer.
        for compression in [compressions[turn % len(compressions)]] if SANITIZED else compressions:
            folder = f"{case.name}-{compression}"
            layout = ("--processes", processes, "--threads", threads, "--compression", compression)
            lab.call("run", case / "model.toml", "--out", folder, "--audit", *layout, *options)
            equal = lab.call("spikes", folder).stdout == (case / "expected.txt").read_text()
            assert equal, folder
            lab.check(folder, case / "model.toml")


def test_nest_cases_on_1x1(lab):
    check_nest_cases(lab, 1, 1)


def test_nest_cases_on_1x8(lab):
    check_nest_cases(lab, 1, 8)


def test_nest_cases_on_3x5(lab):
    check_nest_cases(lab, 3, 5)


# Three tests, since one would take a third of ctest's time limit on a busy machine.
def test_nest_cases_on_4x48(lab):
    check_nest_cases(lab, 4, 48, compressions=["auto"])


def test_nest_cases_on_4x48_compressed(lab):
    check_nest_cases(lab, 4, 48, compressions=["on"])


def test_nest_cases_on_4x48_uncompressed(lab):
    check_nest_cases(lab, 4, 48, compressions=["off"])


def test_nest_cases_with_48_real_workers(lab):
    check_nest_cases(lab, 1, 48, "--workers", 48, compressions=["auto"])
    assert lab.report("burst-auto")["layout"]["workers"] == 48


@pytest.mark.parametrize("routing", ["direct", "routed"])
@pytest.mark.parametrize("sharing", ["by-target", "by-source"])
def test_routing_and_sharing(lab, routing, sharing):
    options = ("--processes", 7, "--threads", 3, "--workers", 2, "--routing", routing, "--sharing", sharing)
    lab.call("run", MODEL, "--out", "run", "--audit", *options)
    lab.check()


def test_many_more_processes_than_neurons(lab):
    lab.call(
        "run", MODEL, "--out", "run", "--audit", "--processes", 80 if SANITIZED else 256, "--duration", 20
    )
    lab.check()


def test_a_network_that_never_fires(lab):
    model = lab.path / "silent.toml"
    model.write_text(
        '[simulation]\nduration_ms = 10\n[[population]]\nname = "A"\nsize = 2\nmodel = "iaf_psc_exp"\n'
    )
    lab.call("run", model, "--out", "run", "--audit", "--processes", 5, "--threads", 4)
    lab.call("resume", "run", "--duration", 20)
    lab.check(model=model)
    assert lab.call("spikes", "run").stdout == ""


def test_a_run_of_no_steps(lab):
    lab.call("run", MODEL, "--out", "run", "--audit", "--processes", 2, "--duration", 0)
    assert lab.report()["synaptic_events"] == 0
    lab.call("resume", "run", "--duration", 20)
    lab.check()


def test_compare_names_the_first_difference(lab):
    lab.call("run", MODEL, "--out", "run")
    lab.call("run", MODEL, "--out", "seed", "--seed", 8)
    lab.call("run", "--set", "population.E.params.I_e=350", MODEL, "--out", "set")
    for other in ("seed", "set"):
        assert "step" in lab.call("compare", "run", other, expect=1).stdout
    assert lab.report("seed")["seed"] == 8


def test_compare_refuses_machines_that_lack_their_records(lab):
    cluster = Cluster(lab, 3)
    for seed in (1, 2):
        cluster.folders = [f"seed{seed}-{machine}" for machine in cluster.all]
        runs = [cluster.run(machine, "--seed", seed) for machine in cluster.all]
        assert [run.end() for run in runs] == [0] * 3
    lab.call("compare", "seed1-0", "seed2-0", expect=1)
    assert "--host-index 0" in lab.call("compare", "seed1-2", "seed2-2", expect=2).stderr


def test_compare_refuses_runs_that_have_saved_nothing(lab):
    run = lab.start_endless(1, every="never")
    run.crash()
    assert "has not finished" in lab.call("compare", "run", "run", expect=2).stderr


def test_report(lab):
    lab.call("run", MODEL, "--out", "run", "--processes", 3, "--threads", 4)
    lab.call("run", MODEL, "--out", "off", "--processes", 3, "--threads", 4, "--compression", "off")
    report = lab.report()
    assert (report["neurons"], report["intervals"], report["last_saved_step"]) == (73, 667, 2000)
    assert report["spikes"] == len(lab.call("spikes", "run").stdout.splitlines()) > 0
    assert "delivery_digest" not in report
    assert re.fullmatch("[0-9a-f]{16}", report["record_digest"])
    assert report["real_time_factor"] == pytest.approx(report["simulate_s"] / 0.2)
    phases = ["update", "exchange", "wait", "deliver", "checkpoint", "sample", "wait_for_workers", "other"]
    for times in report["phase_s"], report["mean_phase_s"]:
        assert list(times) == phases and min(times.values()) >= 0
        assert sum(times.values()) == pytest.approx(report["simulate_s"])
    by_rank = report["by_rank"]
    assert {len(column) for column in by_rank.values()} == {3}
    assert sum(by_rank["deliveries"]) == report["synaptic_events"]
    for key in "build_s", "compute_s", "final_save_s":
        assert max(by_rank[key]) == pytest.approx(report[key], abs=1e-6)
    assert 0 < report["interval_ms"]["p50"] <= report["interval_ms"]["p99"] <= report["interval_ms"]["max"]
    assert 0 < report["entries_sent"] < lab.report("off")["entries_sent"]
    assert report["bytes_sent"] > report["messages_sent"] > 0
    assert report["resend_rounds"] == report["recoveries"] == 0
    assert all(report["memory_bytes"][key] > 0 for key in ("synapses", "tables", "buffers", "peak_rss"))
    assert report["total_peak_rss_bytes"] > report["memory_bytes"]["peak_rss"]
    finished = {
        "state": "finished",
        "done_step": 2000,
        "last_saved_step": 2000,
        "waiting_for": [],
        "pids": [],
    }
    assert lab.status() == finished


def test_exports(lab):
    lab.call("run", MODEL, "--out", "run", "--processes", 2)
    everything = lab.call("spikes", "run")
    assert everything.stderr == ""
    spikes = [tuple(map(int, line.split())) for line in everything.stdout.splitlines()]
    lab.call("spikes", "run", "--population", "I", "--from", 50, "--to", 150, "--output", "some.txt")
    some = [f"{neuron} {step}" for neuron, step in spikes if 48 <= neuron <= 60 and 500 <= step <= 1500]
    assert (lab.path / "some.txt").read_text().splitlines() == some != []
    assert len(lab.call("spikes", "run", "--format", "nest").stdout.splitlines()) == len(spikes) + 3
    lab.call("plot", "run", "--output", "plot.svg")
    assert "relay" in (lab.path / "plot.svg").read_text()

    lab.call("run", MODEL, "--out", "other", "--threads", 5)
    lab.call("run", MODEL, "--out", "early", "--duration", 1)
    weights = [lab.call("weights", f, "--synapse-type", "learning").stdout for f in ("run", "other", "early")]
    assert weights[0] == weights[1] != weights[2]
    assert len(weights[0].splitlines()) == 1 + 47 * 8
    assert "learning" in lab.call("weights", "run", "--synapse-type", "lerning", expect=2).stderr


def test_weights_of_one_learning_type_among_others(lab):
    text = "[simulation]\nduration_ms = 2\n[[population]]\nname = 'n'\nsize = 150\nmodel = 'iaf_psc_exp'\n"
    for weight in (1, 2, 3):
        text += f"[[synapse_type]]\nname = 't{weight}'\nmodel = 'stdp_pl_synapse_hom'\n"
    for weight in (3, 1, 2):
        text += "[[projection]]\nsource = 'n'\ntarget = 'n'\nrule = 'fixed_total_number'\n"
        text += f"N = {200 * weight}\nweight = {weight}\nsynapse_type = 't{weight}'\n"
    (lab.path / "silent.toml").write_text(text)
    lab.call("run", "silent.toml", "--out", "run")
    for weight in (1, 2, 3):
        rows = lab.call("weights", "run", "--synapse-type", f"t{weight}").stdout.splitlines()[1:]
        assert [row.split(",", 2)[2] for row in rows] == [f"{weight},1"] * 200 * weight


def test_weights_of_runs_without_a_last_checkpoint(lab):
    def weights(folder, expect=0):
        return lab.call("weights", folder, "--synapse-type", "learning", expect=expect)

    lab.call("run", MODEL, "--out", "no steps", "--duration", 0)
    lab.call("run", MODEL, "--out", "run", "--duration", 1)
    initial = weights("run").stdout
    assert weights("no steps").stdout == initial

    lab.call("reference", MODEL, "--out", "reference")
    assert "a reference keeps no" in weights("reference", expect=2).stderr
    lab.call("run", MODEL, "--out", "never", "--checkpoint-every", "never")
    assert "--checkpoint-every auto" in weights("never", expect=2).stderr
    lab.call("resume", "run", "--duration", 200, "--checkpoint-every", "never")
    assert "ended without a checkpoint" in weights("run", expect=2).stderr

    for folder in ("run", "never"):
        lab.call("resume", folder, "--checkpoint-every", "auto")
    assert weights("run").stdout == weights("never").stdout != initial
    assert weights("run").stderr == ""


def test_plan(lab):
    words = ("plan", ROOT / "models/cortex_4m.toml", "--processes", 256, "--threads", 48, "--rate", 5)
    plan = json.loads(lab.call(*words, "--json").stdout)
    assert plan["entries_per_interval"] == pytest.approx(4e6 * 5 * 1.5e-3 * 256, rel=0.05)
    assert plan["memory_bytes"]["peak_rss"] > plan["memory_bytes"]["synapses"] > 1e8
    assert "peak memory" in lab.call(*words).stdout


def test_plan_tells_a_brief_checkpoint_from_a_whole_one(lab):
    words = ("plan", ROOT / "models/hpc_4m.toml", "--processes", 32)
    plan = json.loads(lab.call(*words, "--json").stdout)
    assert plan["checkpoint_bytes"] > plan["weight_bytes"] == pytest.approx(230e9 / 32, rel=0.05)
    assert "brief checkpoint" in lab.call(*words).stdout


@pytest.mark.skipif(SANITIZED, reason="a sanitizer takes memory of its own")
def test_plan_of_many_neurons_with_few_synapses(lab):
    (lab.path / "sparse.toml").write_text(
        """
        simulation = { duration_ms = 10 }
        population = [{ name = "E", size = 2e6, model = "iaf_psc_exp", record = false }]
        projection = [{ source = "E", target = "E", rule = "fixed_indegree", indegree = 2 }]
        """
    )
    plan = json.loads(lab.call("plan", "sparse.toml", "--threads", 1, "--rate", 0, "--json").stdout)
    lab.call("run", "sparse.toml", "--out", "run", "--threads", 1)
    measured = lab.report()["memory_bytes"]["peak_rss"]
    assert plan["memory_bytes"]["peak_rss"] == pytest.approx(measured, rel=0.15)


def test_progress_is_a_plain_line_in_a_log(lab):
    run = lab.start_endless(1)  # A second rank that stalls would rightly add a line.
    until(lambda: " left" in run.log and run.log.endswith("\n"), "a progress line")
    assert re.fullmatch(
        r"spikemux: read 12 rows of .*\n"
        r"(spikemux: [\d.]+ of 100000000 ms, real-time factor .* saved until .* left(; .* Hz.*)?\n)+",
        run.log,
    )


def test_progress_stays_in_place_on_a_terminal(lab):
    terminal, its_end = pty.openpty()
    words = f'exec "$0" "$@" 2>{os.ttyname(its_end)}'
    run = lab.start("run", MODEL, "--out", "run", *ENDLESS, through=("sh", "-c", words))
    seen = bytearray()
    until(lambda: seen.extend(os.read(terminal, 4096)) or seen.count(b"real-time factor") >= 3)
    assert seen.count(b"\n") == seen.count(b"edges.csv\r\n") == 1  # after the number of its rows
    run.stop()


def test_reading_and_branching_need_no_temporary_folder(lab):
    lab.call("run", MODEL, "--out", "warm", "--duration", 20, "--audit")
    missing = lab.path / "removed-with-an-earlier-job"
    environment = {**os.environ, "TMPDIR": str(missing)}
    weights = ("weights", "warm", "--synapse-type", "learning")
    assert lab.call(*weights, env=environment).stdout == lab.call(*weights).stdout
    lab.call("branch", "warm", "--out", "run", "--duration", 40, env=environment)
    lab.check()
    assert not missing.exists()


def test_an_extended_run_equals_the_reference_of_its_stored_model(lab):
    lab.call("run", MODEL, "--out", "run", "--duration", 30)
    lab.call("resume", "run", "--duration", 60)
    lab.call("reference", "run/model/model.toml", "--out", "ref")
    lab.call("compare", "run", "ref")
    for nth, wish in enumerate([("--duration", 9), ("--set", "simulation.duration_ms=9")]):
        lab.call("reference", "run/model/model.toml", "--out", f"short{nth}", *wish)
        assert lab.report(f"short{nth}")["last_step"] == 90
