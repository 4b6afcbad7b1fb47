"""Which node examples/slurm/job.sh leaves out, if any, by what real ranks state. srun.py starts them."""

import errno
import json
import signal
import subprocess
import time

import pytest
from gates import Gates
from lab import MOCKS, MODEL, PROGRAM, until
from mpi import needs_mpi
from slurm import HANG, Job

PLUGINS = ["none", pytest.param("pmix", marks=needs_mpi)]
NO_MODEL = 'set -- "$1" "$2" missing.toml "${@:4}"'


@pytest.mark.parametrize("plugin", PLUGINS)
@pytest.mark.parametrize("node", "ac")
def test_only_the_node_that_is_silent_at_the_start_is_left_out(lab, plugin, node):
    (lab.path / f"on-{node}").write_text(HANG)
    Job(lab, plugin=plugin).goes_on_without(node)


@needs_mpi
def test_the_last_jobs_stop_is_not_taken_for_this_ones(lab):
    first = lab.start_endless(1)
    first.when_saved_again()
    first.stop()
    (lab.path / "on-b").write_text(f"rm on-b; {HANG}")
    job = Job(lab, plugin="pmix")
    job.when_gone_on()
    job.when_saved_again()


def test_labels_on_the_tasks_lines_change_nothing(lab):
    job = Job(lab, SLURM_LABELIO="1")
    job.when_saved_again()
    job.signal_task("c", signal.SIGSTOP)
    job.goes_on_without("c")


def test_a_healthy_node_stays_although_most_are_silent(lab):
    job = Job(lab)
    job.when_saved_again()
    for node in "ac":
        job.signal_task(node, signal.SIGSTOP)
    job.goes_on_without("a", "c")


def cut_off():
    """The prelude of a node that has no network."""
    if subprocess.run(["unshare", "--map-root-user", "--net", "true"]).returncode != 0:
        pytest.skip("needs a private network")
    return 'exec unshare --map-root-user --net "$@"'


@pytest.mark.parametrize("node", "ac")
def test_only_the_node_that_is_cut_off_at_the_start_is_left_out(lab, node):
    (lab.path / f"on-{node}").write_text(cut_off())
    Job(lab, nodes="abcd").goes_on_without(node)


def test_an_outage_of_the_whole_network_is_no_nodes_fault(lab):
    for node in "abc":
        (lab.path / f"on-{node}").write_text(f"rm on-{node}; {cut_off()}")
    Job(lab).goes_on_without()


@needs_mpi
@pytest.mark.parametrize("node", "ac")
def test_only_the_node_that_mpi_cannot_reach_is_left_out(lab, node):
    (lab.path / f"on-{node}").write_text(f"export LD_PRELOAD={MOCKS}/libmpi_cut.so")
    Job(lab, "--timeout", 20, plugin="pmix").goes_on_without(node)


@needs_mpi
@pytest.mark.parametrize(
    "nodes, end, is_late", [("abcd", "d", False), ("abcd", "d", True), ("abcdef", "e", True)]
)
def test_an_end_of_a_link_that_is_cut_while_mpi_starts_is_left_out(lab, nodes, end, is_late):
    for node, far in (("b", nodes.index(end)), (end, 1)):
        mock = (
            f"LD_PRELOAD={MOCKS}/libmpi_cut.so MOCK_CUT_FROM={far}" + is_late * " MOCK_CUT_SPARES_GATHERS=1"
        )
        (lab.path / f"on-{node}").write_text(f"rm on-{node}; export {mock}")
    Job(lab, "--timeout", 20, nodes=nodes, plugin="pmix").goes_on_without(end)


def test_a_spare_replaces_the_node_that_cannot_execute_the_program(lab):
    (lab.path / "on-b").write_text("exit 2")  # Slurm gives the errno.
    job = Job(lab, SPIKEMUX_SPARE_NODES="1")
    job.goes_on_without("b")
    assert len(lab.status()["pids"]) == 2


@pytest.mark.parametrize("plugin", PLUGINS)
def test_a_node_that_alone_cannot_read_the_model_is_left_out(lab, plugin):
    (lab.path / "on-a").write_text(NO_MODEL)
    Job(lab, plugin=plugin).goes_on_without("a", attempts=2)


@pytest.mark.parametrize("overtaken", ["began", "ended"])
def test_a_node_that_fails_faster_than_its_words_travel_is_left_out(lab, overtaken):
    (lab.path / "on-a").write_text(NO_MODEL)
    (lab.path / "late-a").write_text(overtaken)
    Job(lab).goes_on_without("a", attempts=2)


def hide_folder_from_script(lab):
    (lab.path / "spikemux").write_text(f'#!/bin/sh\n[ "$1" != status ] || exit 3\nexec "{PROGRAM}" "$@"\n')
    (lab.path / "spikemux").chmod(0o755)


def test_a_warned_job_is_requeued_although_the_script_cannot_read_the_folder(lab):
    hide_folder_from_script(lab)
    job = Job(lab)
    job.when_saved_again()
    job.process.send_signal(signal.SIGUSR1)
    assert job.end() == 3 and (lab.path / "requeued").read_text() == "requeue 7\n"


@pytest.mark.parametrize("plugin", PLUGINS)
@pytest.mark.parametrize("nodes", ["a", "abc"])
def test_a_job_finishes_although_the_script_cannot_read_the_folder(lab, plugin, nodes):
    hide_folder_from_script(lab)
    (lab.path / "run").mkdir()
    (lab.path / "run/is-shared").touch()
    for _ in ("new", "finished before"):
        job = Job(lab, "--duration", 60, nodes=nodes, plugin=plugin)
        assert job.end() == 0 and "job.sh:" not in job.log and not (lab.path / "requeued").exists()
        assert lab.status()["state"] == "finished"


@pytest.mark.parametrize("plugin", PLUGINS)
@pytest.mark.parametrize("start, options", [("missing.toml", ()), (MODEL, ("--unknown",))])
def test_what_all_nodes_refuse_is_not_tried_again(lab, plugin, start, options):
    job = Job(lab, "--timeout", 300, *options, start=start, plugin=plugin)
    assert job.end() == 2 and "job.sh:" not in job.log


def test_a_full_disk_is_no_nodes_fault(lab, monkeypatch):
    gates = Gates(lab, monkeypatch)
    job = Job(lab)
    job.when_saved_again()
    with gates.closed("sync", "run/checkpoints", error=28):
        job.when_gone_on(4)
    job.goes_on_without()


@pytest.mark.parametrize("error", [errno.ENOSPC, errno.EDQUOT])
def test_a_node_that_comes_too_late_for_the_disks_last_blocks_stays(lab, monkeypatch, error):
    with Gates(lab, monkeypatch).closed("write", "rendezvous/notes/2", error=error):
        job = Job(lab)
        job.when_gone_on(2)
    job.goes_on_without()


def test_a_disk_that_hangs_for_all_costs_not_the_node_that_comes_last(lab, monkeypatch):
    gates = Gates(lab, monkeypatch)
    (lab.path / "on-c").write_text("until [[ -L gates/write ]]; do sleep 0.1; done")
    job = Job(lab, "--timeout", 10)
    until(lambda: all((lab.path / f"run/rendezvous/notes/{rank}").exists() for rank in (0, 1)))
    with gates.closed("write", "run/"):
        time.sleep(15)
    job.when_saved_again()
    assert job.left_out() == []


def test_a_node_is_left_out_at_its_second_crash(lab):
    job = Job(lab)
    job.when_saved_again()
    job.signal_task("b", signal.SIGKILL)
    job.goes_on_without()
    job.signal_task("b", signal.SIGKILL)
    job.goes_on_without("b", attempts=2)


def test_a_second_job_does_not_count_the_first_ones_saves(lab):
    lab.start_endless(1).when_saved_again()
    assert Job(lab).end() == 2 and not (lab.path / "requeued").exists()
    requeued = Job(lab, "--timeout", 0.1, nodes="a", SLURM_RESTART_COUNT="1")
    assert requeued.end() == 3 and not (lab.path / "requeued").exists()
    assert requeued.log.count("job.sh: going on") == 9


@pytest.mark.parametrize("options", [("--shares", "1,1,2"), ("--shares=1,1,2", "--processes", 3)])
def test_options_for_all_tasks_do_not_keep_fewer_from_going_on(lab, options):
    job = Job(lab, *options)
    job.when_saved_again()
    job.signal_task("c", signal.SIGSTOP)
    job.goes_on_without("c")


@pytest.mark.parametrize(
    "start, options, threads", [("origin", (), 3), (MODEL, (), 3), (MODEL, ("--threads", 2), 2)]
)
def test_a_branch_and_a_continued_run_get_a_thread_for_each_core(lab, start, options, threads):
    lab.call("run", MODEL, "--out", "run" if start == MODEL else start, "--duration", 30, "--threads", 1)
    assert Job(lab, "--duration", 60, *options, start=start, SLURM_CPUS_PER_TASK="3").end() == 0
    assert lab.report()["layout"]["threads"] == threads


def test_racks_are_dropped_with_a_node(lab):
    """A list for other machines would be refused. Here all nodes are one machine."""
    job = Job(lab, "--racks", "x")
    job.when_saved_again()
    job.signal_task("c", signal.SIGSTOP)
    job.goes_on_without("c")
    assert json.loads((lab.path / "run/run.json").read_text())["options"]["racks"] == "none"


CONSENT = ("--accept-lost-steps", "--accept-missing-disks")


def consent_by_step(lab):
    return [
        [flag in step.split() for flag in CONSENT] for step in (lab.path / "steps").read_text().splitlines()
    ]


def test_a_word_for_one_start_holds_only_until_the_job_simulates(lab):
    (lab.path / "on-b").write_text("rm on-b; kill -KILL $$")
    job = Job(lab, *CONSENT, "--timeout", 3)
    job.when_gone_on()
    job.when_saved_again()
    job.signal_task("c", signal.SIGKILL)
    job.when_gone_on(2)
    job.when_saved_again()
    assert consent_by_step(lab) == [[True, True], [True, True], [False, False]]


@pytest.mark.parametrize("requeues", [0, 1])
def test_a_requeued_job_does_not_repeat_that_word(lab, requeues):
    (lab.path / "restarts").write_text(f"7     {requeues}   \n")
    assert Job(lab, *CONSENT, "--duration", 30, SLURM_RESTART_COUNT="1").end() == 0
    assert consent_by_step(lab) == [[requeues == 0] * 2]
