"""`branch`: a new run from another's last saved step."""

import shutil

import pytest
from cluster import Cluster
from earlier import ACCEPT, earlier_model
from lab import ENDLESS, MODEL, ROOT

LATE_STIMULI = """
[[stimulus]]
model = "poisson_generator"
target = "I"
rate = 4000.0
weight = 77.7
start = 100.2
delay = 7.0

[[stimulus]]
model = "spike_generator"
target = "E"
spike_times = [100.3, 150.0]
weight = 9000.0
"""


@pytest.fixture
def stimulated(lab):
    shutil.copy(MODEL.with_name("plastic_edges.csv"), lab.path)
    (lab.path / "stimulated.toml").write_text(MODEL.read_text() + LATE_STIMULI)
    return lab.path / "stimulated.toml"


def warm_up(lab, *options):
    lab.call("run", MODEL, "--out", "warm", "--audit", "--duration", 100.1, *options)


def contents(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def weights(lab, folder):
    return lab.call("weights", folder, "--synapse-type", "learning").stdout


def test_a_later_stimulus_gives_the_run_from_the_start(lab, stimulated):
    warm_up(lab, "--processes", 3, "--threads", 2)
    before = contents(lab.path / "warm")
    lab.call(
        "branch", "warm", "--out", "run", "--model", stimulated, "--processes", 2, "--compression", "off"
    )
    assert contents(lab.path / "warm") == before
    assert (lab.report()["first_step"], lab.report()["options"]["threads"]) == (1001, "2")
    lab.check(model=stimulated)

    lab.call("branch", "warm", "--out", "same", "--duration", 200)
    lab.check("same")
    lab.call("compare", "same", "run", expect=1)

    shutil.rmtree(lab.path / "warm")
    lab.call("branch", "run", "--out", "again", "--duration", 250)
    lab.call("resume", "run", "--duration", 250, "--processes", 1)
    for folder in ("run", "again"):
        lab.check(folder, stimulated)
    assert weights(lab, "run") == weights(lab, "again")


def test_a_learning_rate_of_0_freezes_the_weights(lab):
    lab.call("run", MODEL, "--out", "warm", "--duration", 300)
    lab.call("run", MODEL, "--out", "initial", "--duration", 0)
    lab.call(
        "branch", "warm", "--out", "run", "--duration", 600, "--set", "synapse_type.learning.params.lambda=0"
    )
    lab.call("branch", "warm", "--out", "learning", "--duration", 600)
    assert weights(lab, "initial") != weights(lab, "warm") == weights(lab, "run") != weights(lab, "learning")
    assert lab.report()["spikes"] > lab.report("warm")["spikes"]


@pytest.mark.parametrize(
    "change",
    [
        "population.I.params.I_e=450",
        "population.E.params.tau_minus=5",
        "population.E.params.t_ref=0.5",
        "synapse_type.learning.params.tau_plus=60",
        "synapse_type.learning.params.lambda=0.9",
        "synapse_type.depressing.params.tau_rec=20",
        "stimulus.0.weight=400",
        "stimulus.0.stream=5",
    ],
)
def test_other_parameters_act_from_the_branch_on_and_on_every_layout(lab, change):
    warm_up(lab, "--processes", 2)
    lab.call("branch", "warm", "--out", "same", "--duration", 200)
    for folder, processes in (("one", 1), ("three", 3)):
        lab.call(
            "branch", "warm", "--out", folder, "--duration", 200, "--set", change, "--processes", processes
        )
    digests = [lab.report(folder)["delivery_digest"] for folder in ("same", "one", "three")]
    assert digests[0] != digests[1] == digests[2]
    assert lab.call("spikes", "one", "--to", 100.1).stdout == lab.call("spikes", "warm").stdout


def test_other_wiring_is_refused_by_name(lab):
    warm_up(lab)
    for change, cause in [
        ("projection.0.indegree=9", "projection 0 has indegree 9 instead of 8"),
        (
            "projection.2.weight=-61",
            "2 differs in its weight, which a branch can change only through the gain",
        ),
        ("projection.3.delay=2", "projection 3 differs in its delay"),
        ("projection.1.synapse_type=learning", "synapse_type"),
        ("projection.0.stream=9", "has stream 9 instead of 0"),
        ("synapse_type.depressing.params.x=1000", "range of its weights"),
        ("population.relay.size=13", "has the size 13 instead of 12"),
        ("population.clock.model=iaf_psc_exp", "iaf_psc_exp instead of iaf_psc_delta"),
        ("synapse_type.depressing.model=stdp_pl_synapse_hom", "differs in its model"),
        ("population.E.record=3", "records 3 neurons"),
        ("simulation.seed=8", "the seed 8 instead of 7"),
        ("simulation.duration_ms=50", "less than the 100.1 ms"),
    ]:
        assert cause in lab.call("branch", "warm", "--out", "run", "--set", change, expect=2).stderr
        assert not (lab.path / "run").exists()


def test_only_a_saved_end_can_be_branched_from(lab):
    def refusal(folder, out="new"):
        return lab.call("branch", folder, "--out", out, "--duration", 10**7, expect=2).stderr

    assert "holds no run" in refusal("nothing")
    warm_up(lab, "--checkpoint-every", "never")
    assert "--checkpoint-every auto" in refusal("warm")
    lab.call("reference", MODEL, "--out", "reference")
    assert "reference" in refusal("reference")
    unsaved = lab.start("run", MODEL, "--out", "live", *ENDLESS, "--checkpoint-every", "never", folder="live")
    unsaved.when_running()
    assert "in use" in refusal("live")
    unsaved.stop()
    run = lab.start_endless(1)
    run.when_saved_again()
    run.crash()
    assert "already holds a run" in refusal("run", "run")
    lab.call("branch", "run", "--out", "new", *lab.soon())
    assert lab.report("new")["first_step"] == lab.status()["last_saved_step"]
    lab.check("new")


def test_a_branch_that_crashes_goes_on_from_its_origin(lab, stimulated):
    warm_up(lab)
    run = lab.start(
        "branch", "warm", "--out", "run", "--model", stimulated, *ENDLESS, "--checkpoint-every", "never"
    )
    run.when_running()
    run.crash()
    shutil.rmtree(lab.path / "run/checkpoints")
    lab.call("resume", "run", "--duration", 200)
    assert lab.report()["first_step"] == 1001
    lab.check(model=stimulated)


@pytest.mark.parametrize("lost", [None, "warm0", "warm2/record", "warm1/model/given.toml"])
def test_on_several_machines_and_one_more(lab, stimulated, lost):
    cluster = Cluster(lab, 3)
    cluster.folders = [f"warm{machine}" for machine in cluster.all]
    assert [run.end() for run in [cluster.run(each, "--duration", 100.1) for each in cluster.all]] == [0] * 3
    if lost is not None:
        (lab.path / lost).rename(lab.path / "lost")
    cluster = Cluster(lab, 4)
    runs = [
        lab.start(
            "branch", f"warm{each}", "--out", folder, "--model", stimulated, *cluster.host_options(each)
        )
        for each, folder in enumerate(cluster.folders)
    ]
    assert [run.end() for run in runs] == [0] * 4
    assert (lab.report()["first_step"], lab.report()["layout"]["processes"]) == (1001, 4)
    lab.check(model=stimulated)

    runs = [
        lab.start("branch", folder, "--out", f"{folder}-2", "--duration", 230) for folder in cluster.folders
    ]
    assert [run.end() for run in runs] == [0] * 4
    lab.check("run-2", stimulated)


def test_a_machine_without_the_origin_learns_its_values_from_the_others(lab):
    changes = ["--duration", 150, "--set", "projection.0.gain=2", "--set", "population.E.params.tau_minus=5"]
    changes += ["--set", "population.I.params.V_m=-70", "--resume"]
    warm_up(lab)
    lab.call("branch", "warm", "--out", "alone", *changes)
    cluster = Cluster(lab, 2)
    runs = [
        lab.start("branch", origin, "--out", cluster.folders[each], *changes, *cluster.host_options(each))
        for each, origin in enumerate(("warm", "nothing"))
    ]
    assert [run.end() for run in runs] == [0, 0]
    assert lab.report()["delivery_digest"] == lab.report("alone")["delivery_digest"]


def test_an_old_folder_as_of_an_evicted_machine_passes_no_option_on(lab):
    cluster = Cluster(lab, 3)
    assert [run.end() for run in [cluster.run(each, "--duration", 50) for each in cluster.all]] == [0] * 3
    shutil.copytree(lab.path / "disk2", lab.path / "old")
    later = ("--duration", 100, "--evict-after", 100)
    assert [run.end() for run in [cluster.resume(each, *later) for each in cluster.all]] == [0] * 3
    runs = [
        lab.start("branch", each, "--out", f"{each}-2", "--duration", 150) for each in ("run", "disk1", "old")
    ]
    assert [run.end() for run in runs] == [0] * 3
    assert (lab.report("old-2")["first_step"], lab.report("old-2")["options"]["evict-after"]) == (1000, "100")
    lab.check("run-2")


def test_from_a_folder_of_the_last_release(lab):
    stimulated = earlier_model(lab)
    stimulated.write_text(stimulated.read_text() + LATE_STIMULI)
    shutil.copytree(ROOT / "tests/data/release-0.2.1/saved", lab.path / "warm")
    # That release did not keep its file, so its --set may have removed these stimuli.
    refusal = lab.call("branch", "warm", "--out", "run", "--model", stimulated, ACCEPT, expect=2).stderr
    assert "the origin has no such section" in refusal and "--out START" in refusal
    lab.call("branch", "warm", "--out", "start", ACCEPT)
    (lab.path / "copy.toml").write_text((lab.path / "start/model/model.toml").read_text() + LATE_STIMULI)
    lab.call("branch", "start", "--out", "run", "--model", "copy.toml", ACCEPT)
    assert lab.report()["first_step"] == 602
    lab.check(model=stimulated)


def test_a_new_resting_potential_does_not_move_those_of_an_old_release(lab):
    shutil.copytree(ROOT / "tests/data/release-0.2.1/saved", lab.path / "old")
    lab.call("run", MODEL, "--out", "new", "--duration", 60.2)
    for origin in ("old", "new"):
        lab.call(
            "branch",
            origin,
            "--out",
            f"{origin}-2",
            "--duration",
            150,
            "--set",
            "population.E.params.E_L=-66",
            ACCEPT,
        )
    lab.call("compare", "old-2", "new-2")


def test_types_may_become_equal_and_differ_again(lab):
    model = ROOT / "tests/data/nest-cases/copied_types/model.toml"
    lab.call("run", model, "--out", "0", "--audit", "--duration", 60)
    digests = []
    for compression in ("auto", "off"):
        origin = "0"
        for duration, tau_rec in ((120, 400), (180, 30)):
            change = ("--set", f"synapse_type.depressing_fast.params.tau_rec={tau_rec}")
            new = f"{compression}{duration}"
            lab.call(
                "branch", origin, "--out", new, "--duration", duration, "--compression", compression, *change
            )
            origin = new
        digests.append(lab.report(origin)["delivery_digest"])
    assert digests[0] == digests[1]
