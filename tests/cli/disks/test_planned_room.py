"""The room that `plan` prints holds any run with those options, and a budget holds in a recovery too."""

import contextlib
import shutil

import pytest
from budgets import VOLTAGES, network, on_all, planned, watch
from cluster import Cluster, kill_all
from gates import Gates, needs_gates
from seeds import seeds

pytestmark = needs_gates

SLICES = ("--checkpoint-every", 15, "--weights-every", "8checkpoints")


def finish(commands):
    assert [each.end() for each in commands] == [0] * len(commands), commands[0].log
    assert not any("lacks about" in each.log for each in commands)


def with_dopamine(model):
    return (
        model.replace('_hom" }', '_hom", volume_transmitter = "reward" }')
        .replace("stdp_pl_synapse_hom", "stdp_dopamine_synapse")
        .replace(
            "population = [", 'population = [\n  { name = "reward", size = 1, model = "volume_transmitter" },'
        )
    )


def run_unevenly(cluster, *options, slow):
    """The `slow` machines have one worker and the others four, so --shares auto gives those more neurons."""
    words = ("--resume", "--threads", 4, *options)
    finish(
        [
            cluster.run(each, *words, "--workers", 1 if each in slow else 4, model="m.toml")
            for each in cluster.all
        ]
    )


def largest_share(lab):
    shares = [*map(float, lab.report()["shares"].split(","))]
    return max(shares) * len(shares) / sum(shares)


WHOLE = ("--processes", 3, "--checkpoint-every", 30, "--weights-every", "checkpoint")


def test_machines_with_more_cores_keep_to_the_planned_room(lab, monkeypatch):
    (lab.path / "m.toml").write_text(network(targets=600))
    room = planned(lab, *WHOLE, "--threads", 4, "--disks", 3, shares="auto")
    assert room < 1.1 * planned(lab, *WHOLE, "--threads", 4, "--disks", 3)
    cluster = Cluster(lab, 3)
    peak = watch(lab, monkeypatch, cluster.folders)
    run_unevenly(cluster, *WHOLE, "--disk-budget", room, slow=[2])
    assert room / 2 < peak() <= room


@pytest.mark.parametrize("is_small", [False, True])
def test_one_small_disk_limits_the_shares_of_all_whose_copies_it_may_get(lab, monkeypatch, is_small):
    (lab.path / "m.toml").write_text(network(targets=300))
    room = planned(lab, *WHOLE, "--disks", 3)
    watch(lab, monkeypatch, ["disk2"], room if is_small else 10 * room)
    (lab.path / "told").symlink_to("user-hard")
    run_unevenly(Cluster(lab, 3), *WHOLE, "--duration", 15, slow=[2])
    assert largest_share(lab) < 1.05 if is_small else largest_share(lab) > 1.2


def test_shares_do_not_give_a_process_a_second_one_of_few_learning_neurons(lab):
    (lab.path / "m.toml").write_text(network(sources=1200, targets=8, indegree=300_000))
    options = ("--processes", 8, "--threads", 2, "--checkpoint-every", 15, "--duration", 60)
    room = planned(lab, *options, "--disks", 8, shares="auto")
    cluster = Cluster(lab, 8)
    words = (*options, "--disk-budget", room)
    finish(
        [
            cluster.run(each, *words, "--workers", 1 if each == 2 else 2, model="m.toml")
            for each in cluster.all
        ]
    )


def test_the_first_leg_of_a_run_leaves_the_room_of_the_steps_that_later_ones_keep(lab):
    (lab.path / "m.toml").write_text(network(targets=300, indegree=1000))
    options = (*WHOLE, "--keep-every", 30)
    room = planned(lab, *options, "--disks", 3, "--duration", 1200, shares="auto")
    run_unevenly(Cluster(lab, 3), *options, "--disk-budget", room, "--duration", 30, slow=[2])
    assert largest_share(lab) < 1.05


def test_the_table_of_a_transmitter_is_planned(lab, monkeypatch):
    (lab.path / "m.toml").write_text(with_dopamine(network(indegree=100)))
    options = ("--duration", 6500, "--checkpoint-every", 250, "--weights-every", "8checkpoints")
    room = planned(lab, *options)
    peak = watch(lab, monkeypatch, ["run"])
    assert "lacks about" not in on_all(Cluster(lab, 1), *options, "--disk-budget", room)
    assert room / 2 < peak() <= room


CHOSEN = """
simulation = {{ duration_ms = 1000, seed = 1 }}
population = [
  {{ name = "P", size = 300, model = "parrot_neuron", record = 0 }},
  {{ name = "A", size = 100, model = "iaf_psc_exp" }},
  {{ name = "B", size = 2000, model = "iaf_psc_exp" }},
  {{ name = "C", size = 100, model = "iaf_psc_exp" }},
]
stimulus = [{{ model = "poisson_generator", target = "P", rate = 18 }}]
synapse_type = [{{ name = "s", model = "stdp_synapse" }}]
projection = [{{ synapse_type = "s", {} }}]
recorder = [{{ name = "w", synapse_type = "s", {} }}]
"""
SAMPLER = 'model = "weight_sampler", interval = 20, target = '
FROM_FILE = 'rule = "from_file", file = "edges.csv"'
B = range(401, 2401)
UNEVEN = {
    "gaps": (
        'source = "P", target = ["A", "C"], rule = "fixed_indegree", indegree = 50, weight = 0.1',
        SAMPLER + '"A"',
        [],
    ),
    "varying-p": (
        'source = "P", target = "B", rule = "pairwise_bernoulli", p = "exp(-target_index / 50)"',
        SAMPLER + '"B", neurons = 20',
        [],
    ),
    "busy-targets": (
        FROM_FILE,
        SAMPLER + '"B", neurons = 20',
        [(s, t) for s in range(1, 301) for t in B[:20]],
    ),
    "busy-senders": (
        FROM_FILE,
        'model = "weight_recorder", senders = { first = 1, last = 5 }',
        [(s, t) for s in range(1, 6) for t in B],
    ),
}


@pytest.mark.parametrize("kind", UNEVEN)
def test_the_plan_grows_as_fast_as_the_record_of_weights_on_hubs(lab, kind):
    projection, recorder, pairs = UNEVEN[kind]
    rows = "".join(f"{s},{t},0.1,1\n" for s, t in [*pairs, *((1 + t % 300, t) for t in B)])
    (lab.path / "edges.csv").write_text("source,target,weight,delay\n" + rows)
    (lab.path / "m.toml").write_text(CHOSEN.format(projection, recorder))
    lab.call("run", "m.toml", "--out", "run", "--threads", 1)
    stored = sum(file.stat().st_size for file in lab.path.glob("run/record/**/*") if file.is_file())
    plans = [planned(lab, "--duration", 1000 * times) for times in (10_000, 20_000)]
    assert stored <= (plans[1] - plans[0]) / 10_000 < 2 * stored


FOCAL_OUTDEGREE = """
simulation = { seed = 1, duration_ms = 3000 }
synapse_type = [{ name = "s", model = "stdp_synapse" }]
stimulus = [{ model = "poisson_generator", target = "P", rate = 4 }]
population = [
  { name = "E", size = 2500, model = "iaf_psc_exp", positions = { shape = [50, 50], extent = [5, 5] } },
  { name = "P", size = 100, model = "parrot_neuron", positions = { shape = [10, 10], extent = [0.1, 0.1] } },
]

[[projection]]
source = "P"
target = "E"
rule = "fixed_outdegree"
outdegree = 50
mask = { rectangular = { lower_left = [-0.5, -0.5], upper_right = [0.5, 0.5] } }
synapse_type = "s"

[[recorder]]
name = "w"
model = "weight_sampler"
synapse_type = "s"
target = "E"
interval = 10
"""


def test_the_plan_holds_the_weights_of_the_targets_of_a_spatial_outdegree(lab):
    reached = [1 + 50 * x + y for x in range(20, 30) for y in range(20, 30)]
    (lab.path / "m.toml").write_text(FOCAL_OUTDEGREE + f"neurons = {reached}")
    lab.call("run", "m.toml", "--out", "run", "--threads", 1, "--disk-budget", planned(lab))


def test_a_budget_counts_the_files_of_kept_steps_once(lab, monkeypatch):
    (lab.path / "m.toml").write_text(network())
    options = (*SLICES, "--keep-every", 15)
    peak = watch(lab, monkeypatch, ["run"])
    on_all(Cluster(lab, 1), *options)
    budget = int(1.3 * peak())
    assert sum(file.stat().st_size for file in lab.path.glob("run/**/*.state")) > budget
    shutil.rmtree(lab.path / "run")
    assert "lacks about" not in on_all(Cluster(lab, 1), *options, "--disk-budget", budget)


def test_an_old_disk_gives_up_its_slices_before_it_gets_the_present_ones(lab, monkeypatch):
    (lab.path / "m.toml").write_text(network(indegree=20_000))
    room = planned(lab, *SLICES, "--processes", 4, "--disks", 4, "--duration", 390)
    cluster = Cluster(lab, 4)
    on_all(cluster, *SLICES, "--disk-budget", room)
    shutil.copytree(lab.path / "disk3", lab.path / "backup")
    cluster.resume_until(360)
    shutil.rmtree(lab.path / "disk3")
    (lab.path / "backup").rename(lab.path / "disk3")
    peak = watch(lab, monkeypatch, cluster.folders)
    finish([cluster.resume(each, "--duration", 390) for each in cluster.all])
    assert lab.report()["first_step"] == 3600
    assert peak() <= room


def test_an_old_disk_gives_up_its_slices_after_a_kill_in_a_save_too(lab, monkeypatch):
    (lab.path / "m.toml").write_text(network(targets=120, indegree=20_000))
    options = ("--checkpoint-every", 15, "--weights-every", "4checkpoints")
    room = planned(lab, *options, "--processes", 4, "--disks", 4, "--duration", 390)
    cluster = Cluster(lab, 4)
    on_all(cluster, *options, "--disk-budget", room)
    shutil.copytree(lab.path / "disk3", lab.path / "backup")
    gates = Gates(lab, monkeypatch)
    with contextlib.ExitStack() as held:
        with gates.closed("write", "checkpoints/step0000003600") as is_saving:
            commands = [cluster.resume(each, "--duration", 390) for each in cluster.all]
            is_saving()
            is_declaring = held.enter_context(gates.closed("sync", "spikemux-witness-"))
        is_declaring()
        kill_all(commands)
    shutil.rmtree(lab.path / "disk3")
    (lab.path / "backup").rename(lab.path / "disk3")
    finish([cluster.resume(each) for each in cluster.all])
    assert lab.report()["first_step"] == 3600


def test_the_last_save_has_the_room_to_refill_the_first_disk(lab):
    (lab.path / "m.toml").write_text(network(targets=1000, indegree=10) + VOLTAGES)
    cluster = Cluster(lab, 4)
    on_all(cluster, "--processes", 16, "--checkpoint-every", 150, "--duration", 1494)
    # These checkpoints replace those that hold some of the record, as much as the timing had left them.
    cluster.resume_until(1498.5, "--checkpoint-every", 1.5)
    record_bytes = 1000 * 15_000 * 9
    shutil.rmtree(lab.path / "run")
    cluster.resume_until(1500, "--disk-budget", int(1.15 * record_bytes))


def test_the_processes_of_a_recovery_stay_within_a_budget_that_is_too_small(lab, monkeypatch):
    (lab.path / "m.toml").write_text(network(targets=400, indegree=10_000) + VOLTAGES)
    lab.call("run", "m.toml", "--out", "origin", "--duration", 450, "--threads", 2)
    budget = sum(file.stat().st_size for file in lab.path.glob("origin/record/*")) + 6_000_000
    peak = watch(lab, monkeypatch, ["run"])
    options = ("--duration", 600, "--set", "projection.0.gain=2", "--processes", 8, "--disk-budget", budget)
    assert "by the run's budget" in on_all(Cluster(lab, 1), *options, origins=["origin"], expect=3)
    assert budget - 3_000_000 < peak() <= budget


WEIGHTS = """
[[recorder]]
name = "w"
model = "weight_sampler"
synapse_type = "it"
target = "E"
neurons = 5
interval = 15
"""


@seeds(6)
def test_drawn_runs_stay_in_the_planned_room_through_faults(lab, monkeypatch, draw):
    disks = draw.choice([2, 3, 4, 5])
    model = network(draw.choice([64, 512, 3000]), draw.choice([100, 400]), draw.choice([1000, 4000]))
    model = draw.choice(
        [model, model, with_dopamine(model), model.replace("stdp_pl_synapse_hom", "static_synapse")]
    )
    model = model.replace("delay = 1.5", draw.choice(["delay = 1.5", 'delay = "uniform(1.5, 20)"']))
    model += draw.choice(["", VOLTAGES, "" if "static" in model else WEIGHTS])
    (lab.path / "m.toml").write_text(model)
    options = ("--processes", disks * draw.choice([1, 1, 2]), "--checkpoint-every", 15)
    options += ("--weights-every", draw.choice(["checkpoint", "4checkpoints", "8checkpoints", "auto"]))
    options += ("--keep-every", draw.choice(["never", "never", 90]))
    room = planned(lab, *options, "--threads", 4, "--disks", disks, "--duration", 360, shares="auto")
    print(model, options, room)
    cluster = Cluster(lab, disks)
    peak = watch(lab, monkeypatch, cluster.folders)
    folder = lab.path / draw.choice(cluster.folders)  # which is lost, or put back
    for command, duration in enumerate([120, 240, 360]):
        if command == 1:
            shutil.copytree(folder, lab.path / "backup")
        elif command == 2:
            shutil.rmtree(folder)
            if draw.random() < 0.5:
                (lab.path / "backup").rename(folder)
        slow = draw.sample(cluster.all, draw.randint(0, disks - 1))
        run_unevenly(cluster, *options, "--disk-budget", room, "--duration", duration, slow=slow)
    assert lab.report()["first_step"] == 2400
    assert peak() <= room
