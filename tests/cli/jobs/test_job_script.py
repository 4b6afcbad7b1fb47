"""When examples/slurm/job.sh goes on or requeues its job, with stand-ins for Slurm's commands."""

import os
import re
import signal
import subprocess
import time
from pathlib import Path

import pytest
from lab import ENDLESS, MODEL, PATIENCE_S, PROGRAM, ROOT, Lab, send, until
from slurm import COMMANDS, start_task

SLURM = {
    "SLURM_JOB_ID": "7",
    "SLURM_MPI_TYPE": "none",
    "SLURM_JOB_NODELIST": "a,b,c,d",
    "SLURM_TASKS_PER_NODE": "2(x3),1",
}


def write_commands(lab):
    for name, text in COMMANDS.items():
        (lab.path / name).write_text(f"#!/bin/sh\n{text}\n")
        (lab.path / name).chmod(0o755)


class Job:
    def __init__(
        self, lab: Lab, every: object = 30, queue: str = "7 7\n", after: int = 0, **variables: str
    ) -> None:
        self.lab = lab
        write_commands(lab)
        (lab.path / "queue").write_text(queue)  # each job's number and name
        self.set_state("RUNNING None")
        path = f"{lab.path}:{Path(PROGRAM).parent}:{os.environ['PATH']}"
        words = ("bash", ROOT / "examples/slurm/job.sh", MODEL, "run", *ENDLESS, "--checkpoint-every", every)
        self.script = subprocess.Popen(
            [*map(str, words), "--threads", "1"],
            cwd=lab.path,
            env=os.environ | {"PATH": path} | SLURM | variables,
        )
        lab.enter_context(self.script)
        lab.callback(self.script.kill)
        until(
            lambda: (
                (lab.status() or {}).get("done_step" if every == "never" else "last_saved_step", 0) > after
            )
        )
        self.step = int((lab.path / "step").read_text())
        lab.callback(lambda: self.script.returncode in (None, -signal.SIGTERM) and self.signal_step(9))

    def set_state(self, state: str) -> None:
        """As squeue gives it: the state and its reason."""
        (self.lab.path / "state").write_text(state + "\n")

    def signal_step(self, number: int) -> None:
        send([self.step], number)

    def requeues(self) -> list[str]:
        file = self.lab.path / "requeued"
        return file.read_text().splitlines() if file.exists() else []

    def steps(self) -> list[str]:
        """The nodes and the number of tasks of each."""
        found = re.findall(r"--nodelist=(\S+) .*--ntasks=(\d+)", (self.lab.path / "steps").read_text())
        return [" ".join(step) for step in found]

    def end(self) -> int:
        return self.script.wait(PATIENCE_S)


@pytest.mark.parametrize(
    "array, queue, name",
    [(None, "7 7\n", "7"), ("7", "78 7_2\n7 7_3\n", "7_3"), ("5", "7 7\n", "7")],
    ids=["plain", "last element", "submitted by an element"],
)
def test_a_warned_job_requeues_only_itself(lab: Lab, array: str | None, queue: str, name: str) -> None:
    job = Job(
        lab, queue=queue, **({"SLURM_ARRAY_JOB_ID": array, "SLURM_ARRAY_TASK_ID": "3"} if array else {})
    )
    job.signal_step(signal.SIGUSR1)
    assert job.end() == 3 and job.requeues() == [f"requeue {name}"]


@pytest.mark.parametrize("trouble", ["filter", "fault"])
def test_a_requeue_depends_neither_on_the_users_squeue_nor_on_one_answer(lab: Lab, trouble: str) -> None:
    job = Job(lab, SQUEUE_PARTITION="gpu" if trouble == "filter" else "")
    (lab.path / trouble).touch()
    job.signal_step(signal.SIGUSR1)
    assert job.end() == 3 and job.requeues() == ["requeue 7"]


@pytest.mark.parametrize("state", ["SIGNALING", "RESIZING", "SUSPENDED", "STOPPED"])
def test_a_warned_job_is_requeued_whatever_else_slurm_is_doing_with_it(lab: Lab, state: str) -> None:
    job = Job(lab)
    job.set_state(f"{state} None")
    job.signal_step(signal.SIGUSR1)
    assert job.end() == 3 and job.requeues() == ["requeue 7"]


@pytest.mark.parametrize(
    "own, restarts, is_own",
    [("", 1, False), ("9", 10, False), ("", 0, True), ("2", 2, True), ("3", 0, True)],
    ids=["requeued", "requeued again", "first", "successor", "submitted by a requeued job"],
)
def test_a_script_that_has_outlived_a_requeue_leaves_the_job_alone(
    lab: Lab, own: str, restarts: int, is_own: bool
) -> None:
    job = Job(lab, SLURM_RESTART_COUNT=own)
    (lab.path / "restarts").write_text(f"{78:<20}{99:<20}\n{7:<20}{restarts:<20}\n")
    fail_steps(lab, "", facts("0 asked-to-stop"))
    job.signal_step(signal.SIGKILL)
    assert job.end() == 128 + signal.SIGKILL
    assert (len(job.steps()), job.requeues()) == ((2, ["requeue 7"]) if is_own else (1, []))


@pytest.mark.parametrize(
    "silent_s, state, goes_on",
    [(300, "RUNNING", True), (300, "CANCELLED", False), (1000, "RUNNING", False)],
    ids=["cut", "cancelled meanwhile", "for good"],
)
def test_the_script_waits_for_squeue_as_long_as_slurm_waits_for_a_node(
    lab: Lab, silent_s: int, state: str, goes_on: bool
) -> None:
    job = Job(lab)
    job.set_state(f"{state} None")
    (lab.path / "queue").write_text("")
    # Only the script's pauses count as time.
    (lab.path / "slept").write_text("0")
    (lab.path / "sleep").write_text(
        "#!/bin/sh\nsum=$(($(cat slept) + $1)); echo $sum > slept\n"
        f"[ $sum -lt {silent_s} ] || echo 7 7 > queue\n"
    )
    (lab.path / "sleep").chmod(0o755)
    fail_steps(lab, "", facts("0 asked-to-stop"))
    job.signal_step(signal.SIGKILL)
    assert job.end() == 128 + signal.SIGKILL
    assert (len(job.steps()), job.requeues()) == ((2, ["requeue 7"]) if goes_on else (1, []))


def when_watched_by(lab: Lab, nodes: str) -> None:
    until(lambda: {file.name[-1] for file in lab.path.glob("watcher-*")} == set(nodes), "the watchers")


@pytest.mark.parametrize(
    "answers, requeues",
    [
        (["7_3 RUNNING a,b,c,d a", "", "7_3 RUNNING b,c,d a"], ["requeue 7_3"]),
        (["7 SIGNALING aa,b a"], ["requeue 7"]),
        (["7 RUNNING a,b,d a"], []),
        (["7 COMPLETING b,c,d a"], []),
        (["7 PENDING  n/a", "7 RUNNING b,c,d,e b"], []),
        (["", ""], []),
    ],
    ids=["first is lost", "similar name", "another is lost", "cancelled", "requeued already", "no answer"],
)
def test_another_node_requeues_a_job_that_has_lost_its_scripts_node(
    lab: Lab, answers: list[str], requeues: list[str]
) -> None:
    job = Job(lab)
    when_watched_by(lab, "bd")
    # Each sleep brings the warning, and then squeue's next answer.
    (lab.path / "answers").write_text("".join(f"7 {answer}\n" for answer in ["", *answers]))
    (lab.path / "sleep").write_text("#!/bin/sh\nkill -USR1 $PPID; sed -i 1d answers; [ -s answers ]\n")
    (lab.path / "sleep").chmod(0o755)
    variables = SLURM | {"PATH": f"{lab.path}:{os.environ['PATH']}"}
    subprocess.run(
        ["bash", "watcher-b"], input=b"", cwd=lab.path, env=variables, timeout=PATIENCE_S, check=False
    )
    assert (lab.path / "answers").read_text() == "" and job.requeues() == requeues


def test_a_watcher_asks_slurm_only_while_the_script_is_silent_and_not_for_ever(lab: Lab) -> None:
    Job(lab)
    when_watched_by(lab, "bd")
    assert (lab.path / "sign-b").read_text() == "\n"
    (commands := lab.path / "of-watcher").mkdir()
    for name, text in {"sleep": 'echo "$1" >> slept', "squeue": "echo >> asked"}.items():
        (commands / name).write_text(f"#!/bin/sh\n{text}\n[ $(wc -l < slept) -lt 100 ]\n")
        (commands / name).chmod(0o755)
    variables = SLURM | {"PATH": f"{commands}:{os.environ['PATH']}"}
    with subprocess.Popen(
        ["bash", "watcher-b"], stdin=subprocess.PIPE, cwd=lab.path, env=variables
    ) as watcher:
        watcher.stdin.write(b"\n" * (1 << 18))  # more than a pipe holds, so it has read some
        assert not (lab.path / "asked").exists()
    pauses = [*map(int, (lab.path / "slept").read_text().split())]
    # Slurm may wait up to 65,533 s before it sets a node down.
    assert len((lab.path / "asked").read_text()) == len(pauses) < 40 and sum(pauses) > 65_533


def test_a_watcher_whose_node_is_left_out_is_replaced(lab: Lab) -> None:
    fail_steps(lab, gave_up(B_IS_CUT_OFF))
    Job(lab)
    when_watched_by(lab, "bcd")


def test_a_job_whose_script_is_told_to_end_saves_and_ends(lab: Lab) -> None:
    job = Job(lab)
    job.script.terminate()
    until(lambda: job.requeues() or job.script.poll() is not None)
    assert job.requeues() == [] and job.end() == 3 and lab.status()["state"] == "stopped"


def test_a_job_that_hangs_at_its_limit_is_requeued(lab: Lab) -> None:
    job = Job(lab)
    job.signal_step(signal.SIGSTOP)
    job.set_state("COMPLETING TimeLimit")
    job.script.terminate()
    until(lambda: job.requeues() or job.script.poll() is not None)
    assert job.requeues() == ["requeue 7"]


@pytest.mark.parametrize("is_told", [False, True])
def test_a_cancelled_job_stays_cancelled(lab: Lab, is_told: bool) -> None:
    job = Job(lab)
    job.set_state("COMPLETING None")
    if is_told:
        job.script.terminate()
    job.signal_step(signal.SIGTERM)
    assert job.end() == 3 and job.requeues() == []


def test_a_job_that_saved_nothing_is_not_requeued(lab: Lab) -> None:
    job = Job(lab, every="never")
    fail_steps(lab, *[""] * 20)
    job.signal_step(signal.SIGKILL)
    assert job.end() == 128 + signal.SIGKILL and job.requeues() == []
    assert job.steps() == ["a,b,c,d 7"] * 10


def test_a_job_whose_run_has_run_away_is_not_requeued(lab: Lab) -> None:
    write_commands(lab)
    (lab.path / "queue").write_text("7 7\n")
    (lab.path / "state").write_text("RUNNING None\n")
    words = ("bash", ROOT / "examples/slurm/job.sh", MODEL, "run", *ENDLESS, "--stop-above", 0.001)
    path = f"{lab.path}:{Path(PROGRAM).parent}:{os.environ['PATH']}"
    done = subprocess.run(
        [*map(str, words)], cwd=lab.path, env=os.environ | {"PATH": path} | SLURM, timeout=PATIENCE_S
    )
    assert done.returncode == 3 and "runaway" in lab.status()
    assert not (lab.path / "requeued").exists() and len((lab.path / "steps").read_text().splitlines()) == 1


def fail_steps(lab, *messages):
    for number, message in enumerate(messages, 1):
        (lab.path / f"failure-{number}").write_text(message + "\n")


def facts(*lines):
    """Of a step whose seven ranks have begun."""
    return "".join(f"spikemux-fact {line}\n" for line in (*(f"{rank} began" for rank in range(7)), *lines))


def gave_up(awaited_by):
    waits = [f"{rank} waits {awaited}" for rank, awaited in awaited_by.items()]
    first = next(iter(awaited_by))
    exited = f"srun: error: {'aabbccd'[first]}: task {first}: Exited with exit code 3"
    return facts(*waits, f"{first} ended timed-out") + exited


CRASH = "srun: error: c: task 5: Segmentation fault\nsrun: error: a: tasks 0-1: Killed"
B_IS_CUT_OFF = dict.fromkeys((2, 3), "0-1 4-6") | dict.fromkeys((0, 1, 4, 5, 6), "2-3")
OVERTAKEN = "srun: error: a: task 0: Exited with exit code 3\nspikemux-fact 0 ended timed-out"


@pytest.mark.parametrize(
    "failures, later_steps",
    [
        ([gave_up({0: "1-3"})], ["c,d 3"]),
        ([gave_up(B_IS_CUT_OFF)], ["a,c,d 5"]),
        ([gave_up({1: "0 6"})], ["b,c 4"]),
        ([gave_up({0: ""})] * 3, ["a,b,c,d 7"] * 3),
        ([gave_up({0: "6", 6: ""})] * 3, ["a,b,c,d 7"] * 3),
        ([gave_up(dict.fromkeys(range(7), "any"))] * 3, ["a,b,c,d 7"] * 3),
        ([facts("0 waits 6") + OVERTAKEN], ["a,b,c 6"]),
        ([facts("0 waits 6") + CRASH, facts() + CRASH], ["a,b,c,d 7", "a,b,d 5"]),
        (["srun: error: Task launch for StepId=7.0 failed on node a: Socket timed out"], ["b,c,d 5"]),
    ],
)
def test_a_failed_step_is_followed_by_one_without_the_node_to_blame(lab, failures, later_steps):
    fail_steps(lab, *failures)
    job = Job(lab)
    assert job.steps() == ["a,b,c,d 7", *later_steps] and job.requeues() == []


def cut_into(*sides, distances=range(7)):
    """With one rank on each node. A rank calls rank 0, and those at these distances round the ring."""
    ranks = range(sum(map(len, sides)))

    def missed(rank, side):
        return [
            str(other)
            for other in ranks
            if other not in side and (0 in (rank, other) or (other - rank) % len(ranks) in distances)
        ]

    return gave_up({rank: " ".join(missed(rank, side)) for side in sides for rank in side})


@pytest.mark.parametrize(
    "failures, before, after",
    [
        ([cut_into([0], [1], [2], [3])] * 5, "abcd", "abcd"),
        ([cut_into([0], [1], [2], [3], [4], [5], distances=(1, 2, 4, 5))] * 5, "abcdef", "abcdef"),
        ([cut_into([0], [1], [2], [3, 4])], "abcde", "de"),
        ([cut_into([0, 2], [1], [3])], "abcd", "ac"),
        ([cut_into([0], [1])], "ab", "ab"),
        ([cut_into([0], [1])] * 2, "ab", "a"),
        ([facts("0 ended crashed", "1 ended crashed")] * 3, "ab", "ab"),
    ],
    ids=["outage", "in MPI's start", "most cut off", "two cut off", "pair", "pair for long", "all fail"],
)
def test_a_node_is_left_out_only_if_others_fare_better(lab, failures, before, after):
    fail_steps(lab, *failures)
    job = Job(lab, SLURM_JOB_NODELIST=",".join(before), SLURM_TASKS_PER_NODE=f"1(x{len(before)})")
    assert job.steps()[len(failures) :] == [f"{','.join(after)} {len(after)}"]


def cut_between(one, other, ranks):
    """All ranks name both ends."""
    return gave_up(dict.fromkeys(range(ranks), f"{one} {other}"))


def nodes_after(lab, failures, nodes):
    fail_steps(lab, *failures)
    job = Job(lab, SLURM_JOB_NODELIST=",".join(nodes), SLURM_TASKS_PER_NODE=f"1(x{len(nodes)})")
    (step,) = job.steps()[len(failures) :]
    return step.split()[0].replace(",", "")


@pytest.mark.parametrize(
    "ends, before, after",
    [((1, 2), "abc", "ab"), ((0, 1), "abc", "ac"), ((1, 2), "abcd", "abd"), ((0, 2), "abcd", "abd")],
)
def test_a_cut_link_costs_one_of_its_ends(lab, ends, before, after):
    assert nodes_after(lab, [cut_between(*ends, len(before))], before) == after


@pytest.mark.parametrize(
    "links, before, after",
    [
        ("bc", "abc", "ab"),
        ("ab", "abcd", "acd"),
        ("bc bd", "abcd", "acd"),
        ("ab ac", "abcd", "bcd"),
        ("bc bd be bf bg", "abcdefg", "acdefg"),
        ("bc bd ef eg", "abcdefg", "acdfg"),
    ],
)
def test_a_node_with_several_cut_links_goes_and_its_peers_stay(lab, links, before, after):
    def view_of(node):
        named = {node}.union(*(link for link in links.split() if node in link))
        return " ".join(str(before.index(each)) for each in sorted(named))

    assert nodes_after(lab, [gave_up(dict(enumerate(map(view_of, before))))], before) == after


GIVE_UP_ON_B = ["0 waits 1", "2 waits 1", "0 ended timed-out"]
# What is stated once rank 0 has begun, and the nodes that are left after so many such attempts.
ENDS_OF_B = {
    "never begins": (["2 began", *GIVE_UP_ON_B], "ac", 1),
    "refuses alone": (["1 began", "2 began", "1 ended refused", *GIVE_UP_ON_B], "ac", 2),
    "fails alone": (["1 began", "2 began", "1 waits 0", "1 ended failed", *GIVE_UP_ON_B], "ac", 2),
    "lacks room": (["1 began", "2 began", "1 ended disk-full", *GIVE_UP_ON_B], "abc", 2),
    "fails like all": (
        ["1 began", "2 began", "0 ended failed", "2 ended failed", "1 ended refused"],
        "abc",
        2,
    ),
    "crashes": (["1 began", "2 began", "1 met", "1 ended crashed", "0 ended failed"], "ac", 2),
    "dies": (["1 began", "2 began", "1 met"], "ac", 2),
    "fails later": (["1 began", "2 began", "1 met", "1 ended failed", "0 ended failed"], "abc", 2),
    "gives up": (["1 began", "2 began", "0 waits 2", "1 waits 2", "1 ended timed-out"], "ab", 1),
}


@pytest.mark.parametrize(
    "story, place",
    [(story, place) for story, (stated, *_) in ENDS_OF_B.items() for place in range(len(stated) + 1)],
)
def test_it_does_not_matter_when_srun_tells_of_an_exit(lab, story, place):
    stated, after, attempts = ENDS_OF_B[story]
    lines = [f"spikemux-fact {fact}" for fact in stated]
    lines.insert(place, "srun: error: b: task 1: Exited with exit code 2")
    failure = "\n".join(["spikemux-fact 0 began", *lines])
    assert nodes_after(lab, [failure] * attempts, "abc") == after


ONLY_A_IS_HEARD = gave_up({0: "1-3"})
D_IS_HEARD_LATE = gave_up(dict.fromkeys(range(3), "3")) + "\nspikemux-fact 3 waits 0-2"
ALL_MISS_ALL = facts("0 waits 1-3", "1 waits 0 2-3", "2 waits 0-1 3", "3 waits 0-2")
D_RETURNS_LAST = ALL_MISS_ALL * 2 + cut_into([0, 1, 2], [3])


@pytest.mark.parametrize(
    "failure, rest",
    [(ONLY_A_IS_HEARD, "a"), (D_IS_HEARD_LATE, "abc"), (D_RETURNS_LAST, "abc")],
    ids=["only network", "late lines", "some links are back"],
)
@pytest.mark.parametrize("history", ["x", "xx", "x-x"])
def test_what_an_outage_may_explain_counts_only_twice_in_a_row(lab, failure, rest, history):
    failures = [failure if sign == "x" else "" for sign in history]
    assert nodes_after(lab, failures, "abcd") == (rest if history == "xx" else "abcd")


def test_a_task_that_begins_only_after_the_others_have_given_up_costs_its_node(lab):
    stated = ["0 began", "2 began", *GIVE_UP_ON_B, "1 began", "1 waits any"]
    assert nodes_after(lab, ["\n".join(f"spikemux-fact {fact}" for fact in stated)], "abc") == "ac"


@pytest.mark.parametrize("times, after", [(1, "abcd"), (2, "abc")])
def test_silence_while_the_disk_hangs_for_the_script_too_counts_only_twice_in_a_row(lab, times, after):
    (lab.path / "touch").write_text("#!/bin/sh\nexec sleep 10\n")
    (lab.path / "touch").chmod(0o755)
    assert nodes_after(lab, [gave_up(dict.fromkeys(range(3), "3"))] * times, "abcd") == after


def test_a_spare_replaces_the_node_that_real_ranks_name(lab):
    words = ("run", MODEL, "--out", "first", *ENDLESS, "--threads", 1, "--timeout", 5)
    ranks = [start_task(lab, task, 3, *words, SPIKEMUX_FACTS=1) for task in range(3)]
    until(lambda: (lab.status("first") or {}).get("done_step"))
    ranks[2].process.send_signal(signal.SIGSTOP)
    assert ranks[0].end() == ranks[1].end() == 3
    fail_steps(lab, ranks[0].log)
    assert Job(lab, SPIKEMUX_SPARE_NODES="1").steps() == ["a,b,c 6", "a,c,d 5"]


def test_a_stop_that_real_ranks_could_not_make_for_a_silent_node_ends_the_job(lab):
    words = ("run", MODEL, "--out", "first", *ENDLESS, "--threads", 1)
    ranks = [start_task(lab, task, 3, *words, SPIKEMUX_FACTS=1) for task in range(3)]
    until(lambda: (lab.status("first") or {}).get("done_step"))
    ranks[2].process.send_signal(signal.SIGSTOP)
    ranks[0].when_logged("waiting for")
    ranks[0].process.send_signal(signal.SIGUSR1)
    ranks[0].when_logged("asked to stop")
    job = Job(lab)
    fail_steps(lab, "", ranks[0].log + gave_up({0: "2"}))
    job.signal_step(signal.SIGKILL)
    assert job.end() == 137 and len(job.steps()) == 2 and job.requeues() == ["requeue 7"]


def test_the_script_passes_a_request_to_stop_on_and_remembers_it(lab):
    job = Job(lab)
    job.signal_step(signal.SIGSTOP)
    status = Path(f"/proc/{job.step}/status")
    until(lambda: "(stopped)" in status.read_text())
    job.script.send_signal(signal.SIGUSR1)
    until(lambda: int(re.search(r"ShdPnd:\s+(\w+)", status.read_text())[1], 16) >> signal.SIGUSR1 - 1 & 1)
    job.signal_step(signal.SIGKILL)
    assert job.end() == 128 + signal.SIGKILL and len(job.steps()) == 1 and job.requeues() == ["requeue 7"]


def test_a_node_that_slurm_has_taken_is_left_out_although_the_starter_exits_with_0(lab):
    fail_steps(lab, "")
    (lab.path / "nodes").write_text("a,b,d\n")
    assert Job(lab, FAILURE_STATUS="0").steps() == ["a,b,c,d 7", "a,b,d 5"]


def test_a_run_that_is_refused_on_fewer_nodes_goes_back_into_the_queue(lab):
    job = Job(lab)
    fail_steps(lab, "", facts("0 met", "0 ended refused") + "srun: error: a: task 0: Exited with exit code 2")
    job.signal_step(signal.SIGKILL)
    assert job.end() == 2 and len(job.steps()) == 2 and job.requeues() == ["requeue 7"]


def test_a_job_that_fails_once_its_warning_is_due_goes_back_into_the_queue(lab):
    job = Job(lab)
    (lab.path / "end").write_text(f"{int(time.time()) + 300}\n")
    job.signal_step(signal.SIGKILL)
    assert job.end() == 128 + signal.SIGKILL and len(job.steps()) == 1 and job.requeues() == ["requeue 7"]


def test_a_save_counts_although_its_rank_could_not_tell_of_it(lab):
    """The script gets only what the rank has written before its first interval."""
    first = lab.start_endless(1)
    first.when_saved_again()
    first.stop()
    before = lab.status()["last_saved_step"]
    (lab.path / "spikemux").write_text(
        f'#!/bin/bash\nexec "{PROGRAM}" "$@" 2> >(sed -u \'/going on from step/,$d\' >&2)\n'
    )
    (lab.path / "spikemux").chmod(0o755)
    job = Job(lab, after=before)
    (lab.path / "end").write_text(f"{int(time.time()) + 300}\n")
    job.signal_step(signal.SIGKILL)
    assert job.end() == 128 + signal.SIGKILL and job.requeues() == ["requeue 7"]


def test_a_cancelled_job_whose_ranks_were_killed_does_not_go_on(lab):
    job = Job(lab)
    job.set_state("COMPLETING None")
    job.signal_step(signal.SIGKILL)
    assert job.end() == 128 + signal.SIGKILL and len(job.steps()) == 1 and job.requeues() == []


def test_a_node_that_is_lost_as_the_run_ends_does_not_hold_up_the_job(lab):
    job = Job(lab, LOST_AT_THE_END="yes")
    assert job.end() == 0 and len(job.steps()) == 1 and job.requeues() == []
    lab.check()


def test_a_job_that_has_saved_is_requeued_although_its_folder_is_out_of_reach(lab):
    job = Job(lab)
    saved = lab.status()["last_saved_step"]
    until(lambda: lab.status()["last_saved_step"] > saved + 60)  # The ranks have then heard of the first.
    for number in range(2, 13):
        (lab.path / f"failure-{number}").write_text(facts(*(f"{rank} ended failed" for rank in range(7))))
    (lab.path / "spikemux").write_text("#!/bin/sh\nexit 3\n")  # for `status`
    (lab.path / "spikemux").chmod(0o755)
    job.signal_step(signal.SIGKILL)
    job.script.wait(PATIENCE_S)
    assert (lab.path / "requeued").read_text() == "requeue 7\n"


def test_a_job_goes_on_although_the_folder_hangs_for_its_script(lab):
    job = Job(lab)
    fail_steps(lab, "", facts(*(f"{rank} ended finished" for rank in range(7))))
    (lab.path / "hung").touch()
    lab.callback((lab.path / "hung").unlink)
    (lab.path / "spikemux").write_text("#!/bin/sh\nrm spikemux; while [ -e hung ]; do sleep 0.1; done\n")
    (lab.path / "spikemux").chmod(0o755)
    job.signal_step(signal.SIGKILL)
    until(lambda: len(job.steps()) > 1, "another attempt")


def test_slurms_wait_time_does_not_end_a_step_for_its_first_task(lab):
    Job(lab)
    assert "--wait=0" in (lab.path / "steps").read_text().split()


def test_a_request_to_stop_that_comes_before_the_tasks_is_passed_on(lab):
    job = Job(lab)
    (lab.path / "warn").touch()
    job.signal_step(signal.SIGKILL)
    assert job.end() == 3 and job.requeues() == ["requeue 7"] and len(job.steps()) == 2


@pytest.mark.parametrize(
    "seen, command", [("start/model", "branch"), ("run/model/origin.toml", "branch"), ("start", "run")]
)
def test_other_nodes_tell_a_branch_from_a_run_if_the_first_lacks_the_mount(lab, seen, command):
    write_commands(lab)
    (file := lab.path / "other-node" / seen).parent.mkdir(parents=True)
    file.touch()
    fail_steps(lab, facts(*(f"{rank} ended refused" for rank in range(7))))
    variables = os.environ | SLURM | {"PATH": f"{lab.path}:{Path(PROGRAM).parent}:{os.environ['PATH']}"}
    words = ["bash", ROOT / "examples/slurm/job.sh", "start", "run"]
    subprocess.run(words, cwd=lab.path, env=variables, timeout=PATIENCE_S, check=False)
    assert f" spikemux {command} start " in (lab.path / "steps").read_text()
