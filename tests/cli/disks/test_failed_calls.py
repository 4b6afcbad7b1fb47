"""A call on a file that fails is never taken for a fact about that file. sweep.py says what is demanded."""

import errno
import json
import os
import shutil

import pytest
from cluster import Cluster
from earlier import ACCEPT, DATA, stored
from lab import MODEL
from seeds import seeds
from sweep import Sweep, arm

GIVEN = "disk/model.toml"
CHANGES = ("--set", "projection.fixed.gain=0.5", "--set", "population.E.params.V_m=-60.0")
LOG = ("changes.log", "changes.log.spare")


@pytest.fixture(autouse=True)
def disk(lab):
    (lab.path / "disk").mkdir()
    shutil.copy(MODEL.with_name("swept.toml"), lab.path / GIVEN)
    (lab.path / "disk/edges.csv").write_text("source,target,weight,delay\n1,2,50,1\n2,3,60,1.5\n")
    return lab.path / "disk"


def plain(lab, *options):
    lab.call("run", GIVEN, "--out", "disk/plain", "--threads", 1, *options)
    return "disk/plain"


def branch(lab, duration=60):
    lab.call(
        "branch",
        plain(lab),
        "--out",
        "disk/branch",
        *CHANGES,
        "--set",
        "population.E.record=4",
        "--duration",
        duration,
    )
    return "disk/branch"


def twig(lab):
    """A branch of a branch."""
    changes = ("--set", "projection.fixed.gain=0.25", "--set", "population.E.record=8")
    lab.call("branch", branch(lab), "--out", "disk/twig", *changes, "--duration", 90)
    return "disk/twig"


def kept(lab):
    stored(lab, "0.7.0/script", "disk/kept")
    return "disk/kept"


def earlier(lab):
    stored(lab, "0.5.1/edges-branch", "disk/earlier")
    return "disk/earlier"


def earliest(lab):
    stored(lab, "0.4.0/edges", "disk/earliest")
    return "disk/earliest"


def resuming(lab, folder, *options, **more):
    return Sweep(lab, "resume", folder, "--duration", 130, ACCEPT, *options, folder=folder, **more)


def branching(lab, origin, *options, **more):
    new = "disk/new{}"
    return Sweep(
        lab,
        "branch",
        origin,
        "--out",
        new,
        "--resume",
        "--duration",
        130,
        ACCEPT,
        *options,
        folder=new,
        **more,
    )


def running(lab, **more):
    return Sweep(
        lab, "run", GIVEN, "--out", "disk/new{}", "--resume", "--threads", 1, folder="disk/new{}", **more
    )


def three_machines(lab, make=None):
    """With the run that `make` gives, saved on all their disks."""
    cluster = Cluster(lab, 3)
    cluster.folders = [f"disk/run{each}" for each in cluster.all]
    if make:
        (lab.path / make(lab)).rename(lab.path / cluster.folders[0])
        cluster.resume_until(110, "--processes", 3, "--threads", 1, ACCEPT)
    return cluster


KINDS = pytest.mark.parametrize("make", [plain, twig, kept, earlier, earliest])


@seeds(1)
def test_a_new_run_outlasts_any_failed_call(lab, draw):
    running(lab).fail_drawn(draw, 60)


@seeds(1)
@KINDS
def test_a_resume_outlasts_any_failed_call(lab, make, draw):
    resuming(lab, make(lab)).fail_drawn(draw, 24)


@seeds(1)
@KINDS
def test_a_new_branch_outlasts_any_failed_call(lab, make, draw):
    branching(lab, make(lab)).fail_drawn(draw, 24)


@seeds(1)
@KINDS
def test_a_reader_is_right_or_fails_at_any_failed_call(lab, make, draw):
    run = make(lab)
    readers = [("status", "--json"), ("spikes",), ("stats",), ("compare", run), ("verify",)]
    readers += [("weights", "--synapse-type", "learning" if make in (plain, twig) else "static_synapse")]
    readers += [
        ("plot", "--output", "disk/output.svg"),
        ("spikes", "--format", "binary", "--output", "disk/output.bin"),
    ]
    readers += [("traces", "--recorder", name) for name in {twig: "VW", kept: ["voltmeter_1"]}.get(make, [])]
    for name, *options in readers:
        Sweep(lab, name, run, *options).fail_drawn(draw, 10)


@seeds(1)
@pytest.mark.parametrize(
    ("command", "make"),
    [(running, None), (resuming, twig), (resuming, kept), (branching, plain), (branching, kept)],
)
def test_three_machines_outlast_any_failed_call(lab, command, make, draw):
    cluster = three_machines(lab, make)
    command(lab, *["disk/run{}"] * bool(make), cluster=cluster, faulty=draw.randrange(3)).fail_drawn(draw, 8)


def test_a_failed_call_on_the_witness_only_costs_time(lab, disk):
    (disk / "witness").mkdir()
    sweep = resuming(lab, plain(lab, "--witness", "disk/witness", "--checkpoint-every", "never"))
    sweep.fail_each("witness/*", calls=["*"], may_stop=False)


def test_a_spell_of_failed_reads_cuts_no_log(lab):
    sweep = resuming(lab, kept(lab))
    sweep.spell_of = "read */changes.log*"
    sweep.fail_each(*LOG, calls=["read"], spell=3)


@pytest.mark.parametrize("command", [resuming, branching])
def test_a_failed_read_drops_no_change_of_a_script(lab, command):
    command(lab, kept(lab)).fail_each(*LOG)


def test_a_failed_stat_drops_no_change_of_a_branch(lab):
    branching(lab, plain(lab), *CHANGES).fail_each("saved-with.toml", calls=["stat"])


@pytest.mark.parametrize("origins_end", [30, 60], ids=["stepless", "with steps"])
@pytest.mark.parametrize("file", ["saved-with.toml", "origin.toml"])
def test_a_failed_stat_drops_nothing_of_an_origins_past(lab, origins_end, file):
    branching(lab, branch(lab, origins_end)).fail_each(f"branch/model/{file}", calls=["stat"])


def test_a_failed_stat_drops_no_option_of_an_origin(lab):
    option = ("--set", "recorder.V.neurons=5")
    origin = plain(lab, "--seed", 5, *option)
    for answer, status in ((), 2), (option, 0):  # Neither may the question be lost, nor the seed.
        sweep = branching(lab, origin, "--model", GIVEN, *answer)
        assert sweep.statuses == [status]
        sweep.fail_each("plain/model/given.toml", calls=["stat"])


def test_a_failed_read_of_an_origins_model_crashes_no_branch(lab):
    branching(lab, plain(lab), "--model", GIVEN).fail_each("plain/model/model.toml", calls=["read"])


def test_a_failed_read_hides_no_biased_redraws(lab, disk):
    shutil.copytree(DATA / "biased-redraws/run", disk / "biased")
    Sweep(lab, "status", "disk/biased", "--json").fail_each("model.toml", calls=["open"])
    branching(lab, "disk/biased").fail_each("biased/model/model.toml", calls=["open"])


def test_a_failed_read_stores_no_empty_model(lab):
    running(lab).fail_each("model.toml", calls=["read"])


def test_a_failed_read_converts_no_origin_to_an_empty_one(lab):
    resuming(lab, earlier(lab)).fail_each("/origin.toml", calls=["read"])


def test_a_failed_read_in_an_upgrade_splits_no_cluster(lab):
    for each in range(2):
        stored(lab, f"0.5.1/host{each}", f"disk/run{each}")
    resuming(lab, "disk/run{}", cluster=Cluster(lab, 2)).fail_each("/model.toml", calls=["read"])


def test_a_refused_resume_removes_no_file_that_it_failed_to_read(lab):
    three_machines(lab, plain)
    sweep = resuming(lab, "disk/run0", "--hosts", "localhost")
    assert sweep.statuses == [2]
    sweep.fail_each(".json", calls=["open"])


def test_a_failed_read_hides_no_gathered_folder(lab):
    """Once `gather` has ended well, the manual lets the user remove the other folder."""
    three_machines(lab, plain)
    resume = ("resume", "disk/run0", "--duration", 130, "--hosts", "localhost")
    sweep = Sweep(lab, "gather", "disk/run0", "disk/run1", folder="disk/run0", then=resume)
    sweep.fail_each("run1/checkpoints", "run1/*.json", "run1/*.state", calls=["open"])


@pytest.mark.parametrize("make", [twig, kept])
def test_a_failed_read_gives_no_wrong_rates(lab, make):
    Sweep(lab, "stats", make(lab)).fail_each("run.json", "origin.toml", "recorded-before.toml", *LOG)


@pytest.mark.parametrize("status", [0, 1])
def test_a_failed_read_turns_no_verdict_of_compare(lab, disk, status):
    plain(lab)
    (disk / "model.toml").write_text((disk / "model.toml").read_text().replace('"fixed"', '"other"', status))
    lab.call("run", GIVEN, "--out", "disk/other")
    sweep = Sweep(lab, "compare", "disk/plain", "disk/other")
    assert sweep.statuses == [status]
    sweep.fail_each("other/run.json", "other/model/model.toml")


def test_a_failed_read_makes_no_finished_run_a_failed_one(lab):
    Sweep(lab, "status", plain(lab), "--json").fail_each("report.json", "record")


def test_a_failed_read_makes_no_live_run_a_failed_one(lab):
    lab.start_endless(1)
    fault = arm(lab.path / "fault", lab.path / "run", "open status/launcher-0")
    done = lab.call("status", "run", "--json", expect=None, env=os.environ | fault)
    assert (done.returncode, done.stdout) == (3, "") and "launcher-0: Input/output error" in done.stderr


def test_a_failed_write_costs_no_spare(lab, disk):
    fault = arm(lab.path / "fault", disk, "open plain/model/edges_0.rows.spare", nth=3)
    lab.call("run", GIVEN, "--out", "disk/plain", env=os.environ | fault)
    assert (lab.path / "fault/failed").exists()
    for file in json.loads((disk / "plain/run.json").read_text())["model_files"]:
        assert (disk / f"plain/model/{file['name']}.spare").stat().st_size == file["size"]


def test_a_rename_whose_answer_was_lost_counts_as_done(lab):
    lost_answer = {"calls": ["rename"], "error": errno.ENOENT, "may_stop": False}
    running(lab).fail_each("", **lost_answer)
    Sweep(lab, "spikes", plain(lab), "--output", "disk/output.txt").fail_each("", **lost_answer)
