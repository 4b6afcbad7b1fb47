"""What `plan` predicts, beside what a run takes."""

import base64
import json
import os
import struct

import pytest
from cluster import Cluster
from lab import MOCKS, SANITIZED
from mpi import mpirun, needs_mpi

pytestmark = pytest.mark.skipif(SANITIZED, reason="a sanitizer takes memory of its own")


def write_model(lab, duration, size, neuron, *projections, more=""):
    text = f'[simulation]\nduration_ms = {duration}\n[[population]]\nname = "E"\nsize = {size}\n'
    text += f"{neuron}\n{more}\n"
    for projection in projections:
        text += f'[[projection]]\nsource = "E"\ntarget = "E"\nrule = "fixed_indegree"\n{projection}\n'
    (lab.path / "model.toml").write_text(text)


def plan_and_run(lab, folder, *options):
    plan = json.loads(lab.call("plan", "model.toml", "--json", *options).stdout)
    lab.call("run", "model.toml", "--out", folder, *options)
    return plan, lab.report(folder)["memory_bytes"]


def test_measuring_the_machines_speed_takes_no_more_than_planned(lab):
    write_model(lab, 50_000_000, 4000, 'model = "iaf_psc_exp"', "indegree = 500\nweight = 1\ndelay = 1.5")
    layout = ("--processes", 2, "--threads", 16, "--workers", 16)
    plan = json.loads(lab.call("plan", "model.toml", "--json", *layout).stdout)
    cluster = Cluster(lab, 2)
    runs = [cluster.run(machine, *layout, model="model.toml") for machine in cluster.all]
    runs[0].when_running()
    cluster.stop(runs)
    assert lab.report()["memory_bytes"]["peak_rss"] < 1.5 * plan["memory_bytes"]["peak_rss"]


SAMPLER = """
[[synapse_type]]
name = "learning"
model = "stdp_pl_synapse_hom"
[[projection]]
source = { first = 1, last = 1 }
target = { first = 2, last = 2 }
rule = "all_to_all"
synapse_type = "learning"
delay = 1.5
[[recorder]]
name = "w"
model = "weight_sampler"
target = "E"
neurons = 2
synapse_type = "learning"
interval = 2
"""


@pytest.mark.parametrize(("duration", "more"), [(7, ""), (6, SAMPLER)], ids=["end", "sample"])
def test_an_interval_that_is_cut_short_takes_no_more_than_planned(lab, duration, more):
    wide = 'indegree = 10\nweight = { distribution = "lognormal", mean = 0, std = 2 }\ndelay = 1.5'
    write_model(lab, duration, 500_000, 'model = "iaf_psc_exp"', wide, more=more)
    plan, taken = plan_and_run(lab, "run", "--threads", 2, "--workers", 2)
    assert taken["peak_rss"] < 1.2 * plan["memory_bytes"]["peak_rss"]


@pytest.mark.parametrize("weights", [(0.1, 0.3), (0.125, 0.25)], ids=["doubles", "floats"])
def test_a_burst_stays_within_its_bound(lab, weights):
    delay = 'delay = { distribution = "uniform", min = 1.5, max = 10 }'
    neuron = 'model = "iaf_psc_delta"\nparams = { t_ref = 1000 }\nrecord = false'
    kick = '[[stimulus]]\nmodel = "spike_generator"\ntarget = "E"\nspike_times = [2.0]\nweight = 100'
    write_model(
        lab, 15, 300_000, neuron, *(f"indegree = 20\nweight = {w}\n{delay}" for w in weights), more=kick
    )
    layout = ("--threads", 2, "--workers", 2)
    plan, burst = plan_and_run(lab, "burst", *layout)
    _, quiet = plan_and_run(lab, "quiet", *layout, "--set", "stimulus.0.weight=0")
    assert lab.report("burst")["synaptic_events"] == lab.report("burst")["synapses"]
    assert sum(burst[key] - quiet[key] for key in ("neurons", "buffers")) <= plan["burst_buffer_bytes"]


def test_long_delays_take_what_is_planned_under_either_sharing(lab):
    neuron = """model = "iaf_psc_exp"
        params = { tau_m = 100, I_e = 43.5, V_m = { distribution = "uniform", min = -70, max = -55 } }"""
    delay = 'delay = { distribution = "uniform", min = 1.5, max = 1000 }'
    write_model(lab, 1200, 20_000, neuron, f"indegree = 100\nweight = 0.125\n{delay}")
    peaks, plans = {}, {}
    for sharing in ("by-target", "by-source"):
        plan, taken = plan_and_run(lab, sharing, "--threads", 32, "--workers", 32, "--sharing", sharing)
        peaks[sharing], plans[sharing] = taken["peak_rss"], plan["memory_bytes"]["peak_rss"]
        assert peaks[sharing] < 1.2 * plans[sharing]
    assert peaks["by-target"] > 0.6 * plans["by-target"]
    # By source, only a worker that gets a core fills its lanes, so a run may stay far below a right plan.
    assert max(peaks["by-source"], plans["by-source"]) < 3 * peaks["by-target"]


def test_a_resume_of_plastic_synapses_with_long_delays_takes_what_the_run_took(lab):
    neuron = """model = "iaf_psc_exp"
        params = { I_e = 450, V_m = { distribution = "uniform", min = -70, max = -55 } }"""
    projection = """indegree = 20
        synapse_type = "depressing"
        weight = { distribution = "lognormal", mean = 1, std = 1 }
        delay = { distribution = "uniform", min = 1, max = 100 }"""
    depressing = '[[synapse_type]]\nname = "depressing"\nmodel = "tsodyks2_synapse"'
    write_model(lab, 200, 20_000, neuron, projection, more=depressing)
    lab.call("run", "model.toml", "--out", "run", "--threads", 2, "--audit")
    taken = lab.report()["memory_bytes"]
    lab.call("resume", "run", "--duration", 300)
    assert lab.report()["memory_bytes"]["peak_rss"] < 2 * taken["peak_rss"]
    lab.check(model="model.toml")


@pytest.mark.parametrize("targets", [1, 5])
def test_the_plan_is_of_the_process_that_has_a_small_readout(lab, targets):
    readout = f"""
        [[synapse_type]]
        name = "learning"
        model = "stdp_pl_synapse_hom"
        [[population]]
        name = "readout"
        size = {targets}
        model = "iaf_psc_exp"
        [[projection]]
        source = "E"
        target = "readout"
        rule = "fixed_indegree"
        indegree = {4_000_000 // targets}
        synapse_type = "learning"
        """
    write_model(lab, 5, 1000, 'model = "iaf_psc_exp"', more=readout)
    plan, taken = plan_and_run(lab, "run", "--processes", 4, "--threads", 1)
    assert plan["synapses"] == lab.report()["synapses"]
    assert taken["synapses"] == pytest.approx(plan["memory_bytes"]["synapses"], rel=0.1)
    assert taken["peak_rss"] < 1.2 * plan["memory_bytes"]["peak_rss"]


def test_delays_that_stay_far_below_their_bound_take_no_more_than_planned(lab):
    projection = """indegree = 100
        synapse_type = "depressing"
        weight = 0.1
        delay = { distribution = "lognormal", mean = 0, std = 0.7, min = 0.1, max = 101.1 }"""
    depressing = '[[synapse_type]]\nname = "depressing"\nmodel = "tsodyks2_synapse"'
    write_model(lab, 20, 4000, 'model = "iaf_psc_delta"', projection, more=depressing)
    plan, taken = plan_and_run(lab, "run", "--threads", 2, "--workers", 2, "--sharing", "by-target")
    assert 0.4 < taken["peak_rss"] / plan["memory_bytes"]["peak_rss"] < 1.2


def test_one_neurons_long_delays_hide_no_other_process_from_the_plan(lab):
    projection = """indegree = 20
        synapse_type = "depressing"
        weight = 0.1
        delay = { distribution = "uniform", min = 0.1, max = 20 }"""
    more = """[[synapse_type]]
        name = "depressing"
        model = "tsodyks2_synapse"
        [[projection]]
        source = "E"
        target = { first = 1, last = 1 }
        rule = "fixed_indegree"
        indegree = 10
        delay = 200"""
    write_model(lab, 20, 12_000, 'model = "iaf_psc_delta"', projection, more=more)
    plan, taken = plan_and_run(
        lab, "run", "--processes", 2, "--threads", 2, "--workers", 2, "--sharing", "by-target"
    )
    assert taken["peak_rss"] < 1.2 * plan["memory_bytes"]["peak_rss"]


def test_the_plan_is_of_the_process_that_has_an_edge_files_hub(lab):
    ring = "".join(f"{each},{each + 1},1,1\n" for each in range(1, 1000))
    (lab.path / "e.csv").write_text("source,target,weight,delay\n" + ring + "2,7,1,1\n" * 500_000)
    write_model(
        lab, 5, 1000, 'model = "iaf_psc_exp"', more='[[projection]]\nrule = "from_file"\nfile = "e.csv"'
    )
    plan, taken = plan_and_run(lab, "run", "--processes", 4, "--threads", 1)
    assert taken["synapses"] == pytest.approx(plan["memory_bytes"]["synapses"], rel=0.1)


def write_edges(lab, neurons, neuron, synapse, rows):
    (lab.path / "e.csv").write_text("source,target,weight,delay\n" + "".join(rows))
    more = f'[[synapse_type]]\nname = "s"\nmodel = "{synapse}"\n'
    more += '[[projection]]\nrule = "from_file"\nfile = "e.csv"\nsynapse_type = "s"'
    write_model(lab, 5, neurons, f'model = "{neuron}"', more=more)


def test_an_edge_files_long_delays_are_planned_without_rings(lab):
    rows = (f"1,{each % 29_999 + 1},0.1,{each % 1000 / 10 + 0.1}\n" for each in range(60_000))
    write_edges(lab, 30_000, "iaf_psc_delta", "tsodyks2_synapse", rows)
    plan, taken = plan_and_run(
        lab, "run", "--processes", 2, "--threads", 2, "--workers", 2, "--sharing", "by-target"
    )
    assert plan["memory_bytes"]["peak_rss"] < 1.7 * taken["peak_rss"]


@pytest.mark.parametrize("rows", [5_000, 60_000, 200_000])
def test_the_plan_is_of_the_process_that_has_all_of_an_edge_files_targets(lab, rows):
    write_edges(
        lab,
        40_000,
        "iaf_psc_exp",
        "static_synapse",
        (f"1,{each % 10_000 * 4 + 1},1,1\n" for each in range(rows)),
    )
    plan, taken = plan_and_run(lab, "run", "--processes", 4, "--threads", 1)
    assert taken["synapses"] == pytest.approx(plan["memory_bytes"]["synapses"], rel=0.2)


def test_automatic_shares_refuse_no_layout_over_a_share_that_it_need_not_have(lab):
    projection = 'indegree = 2\ndelay = { distribution = "uniform", min = 0.1, max = 3000.0 }'
    write_model(lab, 1, 250_000, 'model = "iaf_psc_alpha"', projection)
    layout = ("--processes", 2, "--threads", 1)
    assert "too many" in lab.call("plan", "model.toml", *layout, "--shares", "19,1", expect=2).stderr
    cluster = Cluster(lab, 2)
    runs = [cluster.run(each, *layout, model="model.toml") for each in cluster.all]
    assert [run.end() for run in runs] == [0, 0]


def test_a_limit_of_the_engine_after_an_eviction_is_a_fault_and_no_bad_input(lab):
    projection = 'indegree = 2\ndelay = { distribution = "uniform", min = 0.1, max = 3000.0 }'
    write_model(lab, 100_000, 380_000, 'model = "iaf_psc_alpha"', projection)
    options = ("--processes", 3, "--threads", 1, "--evict-after", 5, "--checkpoint-every", 1)
    cluster = Cluster(lab, 3)
    runs = [cluster.run(each, *options, model="model.toml") for each in cluster.all]
    for run in runs:
        run.when_saved_again()
    runs.pop().crash()
    assert [run.end() for run in runs] == [3, 3]
    assert "without the evicted machines, 190000 neurons for each worker" in runs[0].log


LONG_MODELS = {
    "arrays": '[[stimulus]]\nmodel = "spike_generator"\ntarget = "E"\nneurons = [{}]\n'
    f"spike_times = {[step / 10 for step in range(1, 101)]}\n",
    "sections": '[[projection]]\nsource = "E"\ntarget = [{}]\nrule = "fixed_indegree"\nindegree = 9\n'
    'weight.distribution = "normal"\nweight.mean = 1\nweight.std = 0.1\n',
    "expressions": '[[projection]]\nsource = [1]\ntarget = [{}]\nrule = "one_to_one"\n'
    'weight = "redraw(normal(87, 8), min = 0) * exp(-abs(source_index - target_index) / 100)"\n',
    "twins": '[[stimulus]]\nmodel = "poisson_generator"\ntarget = "E"\nrate = 1\nstart = {0}\n'
    'draws.stream = 99999\ndelay = "uniform(1, 2.{0})"\n',
}


@pytest.mark.parametrize("kind", LONG_MODELS)
def test_a_long_model_file_takes_what_is_planned(lab, kind):
    sections = "".join(map(LONG_MODELS[kind].format, range(1, 1001 if kind == "twins" else 10_001)))
    write_model(lab, 10, 10_000, 'model = "iaf_psc_exp"', more=sections)
    plan, taken = plan_and_run(lab, "run", "--processes", 2, "--threads", 1)
    assert taken["peak_rss"] == pytest.approx(plan["memory_bytes"]["peak_rss"], rel=0.25)


def test_stimuli_of_distant_neurons_are_not_planned_for_all_between(lab):
    current = '[[stimulus]]\nmodel = "dc_generator"\ntarget = "E"\namplitude = 1\nneurons = [{}, {}]\n'
    stimuli = "".join(current.format(nth, 100_001 - nth) for nth in range(1, 301))
    write_model(lab, 3, 100_000, 'model = "iaf_psc_exp"', more=stimuli)
    plan, taken = plan_and_run(lab, "run", "--processes", 1, "--threads", 1)
    assert 0.75 < plan["memory_bytes"]["peak_rss"] / taken["peak_rss"] < 2


def write_sheet(lab, slope, **more):
    """Returns the bytes of its parameters, if `slope` gives each neuron its own."""
    bases = {"I_e": 0, "V_m": -70, "V_th": -55, "V_reset": -70, "E_L": -70} | more
    params = ", ".join(f'{name} = "{base}{slope}"' for name, base in bases.items())
    sheet = f"positions = {{ shape = [1000, 1000] }}\nparams = {{ {params} }}"
    write_model(lab, 0.2, 1_000_000, 'model = "iaf_psc_exp"', more=sheet)
    return len(bases) * 8 * 1_000_000


@needs_mpi
def test_a_jobs_rank_holds_the_models_arrays_once(lab):
    peaks = {}
    for folder, slope in ("drawn", " + uniform(0, 1)"), ("listed", " + x"):
        arrays = write_sheet(lab, slope)
        assert mpirun(lab, 2, "run", "model.toml", "--out", folder, "--threads", 1).end() == 0
        peaks[folder] = lab.report(folder)["memory_bytes"]["peak_rss"]
    assert peaks["listed"] - peaks["drawn"] < 1.25 * arrays


@pytest.mark.parametrize(("slope", "processes"), [(" + x", 4), (" + y", 1), (" + x", 16)])
def test_the_plan_counts_parameters_that_go_by_position(lab, slope, processes):
    write_sheet(lab, slope)
    plan, taken = plan_and_run(lab, "run", "--processes", processes, "--threads", 1)
    assert taken["peak_rss"] == pytest.approx(plan["memory_bytes"]["peak_rss"], rel=0.1)


def test_the_check_of_memory_counts_parameters_that_go_by_position_once_for_a_launcher(lab):
    arrays = write_sheet(lab, " + x")
    layout = ("--processes", 4, "--threads", 1)
    each = json.loads(lab.call("plan", "model.toml", "--json", *layout).stdout)["memory_bytes"]["peak_rss"]
    for memory, status in (4 * each - 7 * arrays, 2), (4 * each - 5 * arrays, 0):
        machine = os.environ | {"LD_PRELOAD": str(MOCKS / "libmemory.so"), "MOCK_MEMORY": str(memory)}
        lab.call("run", "model.toml", "--out", "run", *layout, expect=status, env=machine)


def test_parameters_that_go_by_position_do_not_make_the_plan_refuse_a_run_that_fits(lab):
    write_sheet(lab, " + x", C_m=250, tau_m=10, tau_syn_ex=2, tau_syn_in=3)
    plan, taken = plan_and_run(lab, "run", "--processes", 1, "--threads", 1)
    assert plan["memory_bytes"]["peak_rss"] < 1.15 * taken["peak_rss"]


LEARNING = '[[synapse_type]]\nname = "t"\nmodel = "stdp_synapse"\nparams = { lambda = 1e-6 }\n'
DRIVEN = """model = "iaf_psc_exp"
record = 0
[[stimulus]]
model = "poisson_generator"
target = "E"
rate = 1500
weight = 100"""
LATE = 'synapse_type = "t"\nweight = 0.01\ndelay = { distribution = "uniform", min = 1, max = 20 }'


def plan_and_run_within_its_room(lab, *options):
    options = ("--processes", 1, "--threads", 1, "--checkpoint-every", 100, *options)
    plan = json.loads(lab.call("plan", "model.toml", "--json", "--rate", 8, *options).stdout)
    done = lab.call("run", "model.toml", "--out", "run", "--disk-budget", plan["disk_bytes"], *options)
    assert "room" not in done.stderr
    return plan, lab.report()


def test_a_brief_checkpoint_is_about_as_large_as_planned(lab):
    write_model(lab, 1000, 2000, DRIVEN, f"indegree = 500\n{LATE}", more=LEARNING)
    plan, report = plan_and_run_within_its_room(lab, "--weights-every", "4checkpoints")
    assert 1 < plan["brief_checkpoint_bytes"] / report["saving"]["final_checkpoint_bytes"] < 1.5


@pytest.mark.parametrize("name", ["alpha", "tau_plus"])
def test_values_and_traces_of_single_synapses_are_planned(lab, name):
    own = f'individual = ["{name}"]\n[[synapse_values]]\nsynapse_type = "t"\nparams = {{ {name} = 1.5 }}'
    write_model(lab, 300, 2000, DRIVEN, f"indegree = 500\n{LATE}", more=LEARNING + own)
    plan, report = plan_and_run_within_its_room(lab)
    assert "brief_checkpoint_bytes" not in plan
    assert report["memory_bytes"]["peak_rss"] == pytest.approx(plan["memory_bytes"]["peak_rss"], rel=0.15)


def test_processes_in_one_folder_get_room_for_their_own_traces(lab):
    own = 'individual = ["tau_plus"]\n[[synapse_values]]\nsynapse_type = "t"\nparams = { tau_plus = 15.0 }'
    write_model(lab, 400, 2000, DRIVEN, f"indegree = 500\n{LATE}", more=LEARNING + own)
    options = ("--processes", 2, "--threads", 1, "--checkpoint-every", 100)
    lab.call("run", "model.toml", "--out", "free", *options)
    two_checkpoints = sum(each.stat().st_size for each in lab.path.glob("free/checkpoints/*/*.state"))
    lab.call("run", "model.toml", "--out", "run", "--disk-budget", round(1.8 * two_checkpoints), *options)
    assert lab.report()["weights_digest"] == lab.report("free")["weights_digest"]


def test_the_copies_of_a_text_with_packed_values_are_planned(lab):
    def packed(form, values):
        data = b"".join(struct.pack(form, each) for each in values)
        return f'"packed:{struct.calcsize(form)}:{base64.b64encode(data).decode()}"'

    pairs = range(500 * 500)
    own = f"""individual = ["alpha"]
[[synapse_values]]
synapse_type = "t"
source = {packed("<H", (1 + each // 500 for each in pairs))}
target = {packed("<H", (1 + each % 500 for each in pairs))}
params = {{ alpha = {packed("<d", (1 + each / 1e6 for each in pairs))} }}
[[projection]]
source = "E"
target = "E"
rule = "all_to_all"
{LATE}
"""
    write_model(lab, 300, 500, DRIVEN, more=LEARNING + own)
    plan_and_run_within_its_room(lab)


def test_the_pending_input_of_fast_firing_and_long_delays_is_planned(lab):
    neuron = """model = "iaf_psc_exp"
record = 0
params = { I_e = 600.0, V_m = { distribution = "uniform", min = -70.0, max = -56.0 } }"""
    projection = """synapse_type = "t"
indegree = 300
weight = { distribution = "uniform", min = 0.01, max = 0.2 }
delay = { distribution = "uniform", min = 1, max = 40 }"""
    write_model(lab, 60, 2000, neuron, projection, more=LEARNING)
    options = ("--processes", 1, "--threads", 1, "--weights-every", "checkpoint")
    plan = json.loads(lab.call("plan", "model.toml", "--json", "--rate", 85, *options).stdout)
    lab.call("run", "model.toml", "--out", "run", *options)
    size = max(each.stat().st_size for each in lab.path.glob("run/checkpoints/*/*.state"))
    assert size <= plan["checkpoint_bytes"] < 1.5 * size
