"""Processes that die, and disks that fail, on one machine."""

import os
import random
import resource
import shutil
import signal
import time
from pathlib import Path

import pytest
from lab import ENDLESS, MODEL, ROOT, SANITIZED, is_gone, send, until


def kill(run, ranks, of):
    """Returns once all are replaced. While one of the `of` ranks is dead, a place in the list is no rank."""
    pids = run.when(lambda status: len(status["pids"]) == of, "a process for every rank")["pids"]
    send([pids[rank] for rank in ranks], signal.SIGKILL)
    return run.when_replaced(pids, ranks)


def kill_at_random(lab, seed, processes, victims):
    chance = random.Random(seed)
    run = lab.start_endless(processes, every=chance.choice([0.3, 30]))
    for _ in range(6):
        time.sleep(chance.uniform(0, 0.2))
        before = run.status()["pids"]
        ranks = chance.sample(range(processes), victims)
        kill(run, ranks, of=processes)
        after = run.when_saved_again()["pids"]
        assert [rank for rank in range(processes) if before[rank] != after[rank]] == sorted(ranks)
    run.stop()
    assert lab.report()["recoveries"] >= 1
    lab.finish()


@pytest.mark.parametrize("seed", [1, 2])
def test_one_is_killed(lab, seed):
    kill_at_random(lab, seed, 4, 1)


@pytest.mark.parametrize("seed", [3, 5])
def test_several_are_killed(lab, seed):
    kill_at_random(lab, seed, 5, 3)


@pytest.mark.parametrize("seed, processes", [(6, 3), (7, 1)])
def test_all_are_killed(lab, seed, processes):
    kill_at_random(lab, seed, processes, processes)


def test_a_second_crash_during_recovery(lab):
    chance = random.Random(8)
    run = lab.start_endless(4)
    for _ in range(10):
        pids = run.when_saved_again()["pids"]
        for pid in chance.sample(pids, 2):
            send([pid], signal.SIGKILL)
            time.sleep(chance.uniform(0, 0.015))
        kill(run, [chance.randrange(4)], of=4)
    run.when_saved_again()
    run.stop()
    lab.finish()


def test_kills_at_any_moment_of_a_short_run_its_ending_too(lab):
    chance = random.Random(9)
    for turn in range(40):
        run = lab.start("run", MODEL, "--out", turn, *lab.audit, "--processes", 3, folder=turn)
        # Listed now: once they have ended, the launcher's only child is the leak sanitizer's tracer.
        while len(ranks := run.children()) < 3 and run.process.poll() is None:
            pass
        if turn % 2:
            time.sleep(chance.uniform(0, 0.05))
        else:
            while run.process.poll() is None and not list(lab.path.glob(f"{turn}/report.json*")):
                pass
        send(ranks[turn % 3 :][:1], signal.SIGKILL)
        assert run.end() == 0
        lab.check(str(turn))


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGQUIT])
def test_a_rank_that_always_crashes_fails_the_run(lab, number):
    run = lab.start_endless(2, every="never")

    def crash_again():
        send(run.status()["pids"][1:], number)
        return run.process.poll() is not None

    until(crash_again, "the launcher to give up")
    assert run.end() == 3
    assert "rank 1" in run.log.partition("giving up")[0].splitlines()[-1]
    assert run.status()["state"] == "failed"
    lab.finish("--checkpoint-every", "auto")


def test_a_wait_that_ends_in_a_recovery_is_not_computing(lab):
    run = lab.start_endless(2, "--threads", 2, "--workers", 2, "--sharing", "by-source")
    send(run.when_saved_again()["pids"][1:], signal.SIGSTOP)
    run.when_waiting_for([1])
    waited_s = 2
    time.sleep(waited_s)
    kill(run, [1], of=2)
    run.when_saved_again()
    run.stop()
    assert lab.report()["compute_s"] < lab.report()["simulate_s"] - waited_s


def test_the_launcher_takes_its_ranks_along(lab):
    run = lab.start_endless(3)
    pids = run.when_saved_again()["pids"]
    send(pids[:1], signal.SIGSTOP)
    run.process.kill()
    run.end()
    until(lambda: run.status()["state"] == "failed" and all(map(is_gone, pids)), "the ranks to go")
    assert run.status()["pids"] == []
    lab.finish("--processes", 2)


def test_a_copy_of_a_live_folder_is_not_alive(lab):
    """As after a reboot: the status files name pids that exist."""
    run = lab.start_endless(2)
    shutil.copytree(lab.path / "run/status", lab.path / "copy/status")
    assert (lab.status("copy")["state"], lab.status("copy")["pids"]) == ("failed", [])
    assert run.status()["state"] == "running"


@pytest.mark.parametrize("damage", ["flipped", "cut", "removed"])
def test_a_damaged_newest_checkpoint(lab, damage):
    run = lab.start_endless(3)
    run.when_saved_again()
    run.when_saved_again()
    run.stop()
    part = max(lab.path.glob("run/checkpoints/*/part1.state"))
    content = bytearray(part.read_bytes())
    content[len(content) // 2] ^= 1
    part.write_bytes(content[: len(content) // 3] if damage == "cut" else content)
    if damage == "removed":
        part.unlink()
    stopped_at = lab.report()["last_step"]
    assert lab.call("resume", "run", *lab.soon()).stderr.count("is lost") == 1
    assert 0 < lab.report()["first_step"] < stopped_at
    lab.check()


def test_a_failed_write_is_a_visible_stop(lab):
    run = lab.start_endless(3)
    resource.prlimit(run.when_saved_again()["pids"][1], resource.RLIMIT_FSIZE, (200, 200))
    assert run.end() == 3
    assert run.log.count("File too large") == 1 and "resume run" in run.log
    assert run.status()["state"] == "failed"
    lab.finish()


def test_a_folder_that_cannot_be_filled_holds_no_run(lab):
    def limit():
        resource.setrlimit(resource.RLIMIT_FSIZE, (200, 200))

    failed = lab.call("run", MODEL, "--out", "run", expect=None, preexec_fn=limit)
    assert failed.returncode != 0 and "File too large" in failed.stderr
    lab.call("run", MODEL, "--out", "run", "--audit")
    lab.check()


def test_an_overflow_on_one_rank_ends_all_with_one_message(lab):
    model = lab.path / "overflow.toml"
    model.write_text(f"""
        population = [
          {{ name = "many", size = 500, model = "parrot_neuron" }},
          {{ name = "one", size = 1, model = "parrot_neuron" }},
          {{ name = "target", size = 1, model = "iaf_psc_exp" }}]
        projection = [
          {{ source = "many", target = "one", rule = "all_to_all" }},
          {{ source = "one", target = "target", rule = "all_to_all", weight = 400.0 }},
          {{ source = "one", target = "target", rule = "all_to_all", weight = 0.1 }}]
        stimulus = [{{ model = "spike_generator", target = "many", spike_times = {[1.0] * 600} }}]
        simulation = {{ duration_ms = 10 }}""")
    cause = lab.call("reference", model, "--out", "reference", expect=2).stderr.partition("model.toml")[2]
    message = lab.call("run", model, "--out", "run", "--processes", 5, expect=2).stderr
    # On a slow machine the others rightly say that they wait for the rank with all those spikes.
    lines = [
        line
        for line in message.splitlines()
        if not line.startswith(("spikemux: waiting for", "spikemux: the wait is"))
    ]
    assert "step 31" in cause and message.endswith(cause) and len(lines) == 1
    assert lab.status()["state"] == "failed"


def test_an_exploding_weight_ends_every_layout_at_the_same_step(lab):
    model = lab.path / "explosion.toml"
    model.write_text("""
        synapse_type = [{ name = "steep", model = "stdp_pl_synapse_hom", params = { mu = 300.0 } }]
        population = [{ name = "a", size = 5, model = "iaf_psc_exp", params = { I_e = 500.0 } }]
        projection = [
          { source = "a", target = "a", rule = "all_to_all", synapse_type = "steep", weight = 20.0 }]
        simulation = { duration_ms = 200 }""")
    cause = lab.call("reference", model, "--out", "reference", expect=2).stderr.partition("model.toml")[2]
    assert "step" in cause
    for processes, threads in [(1, 3), (3, 1)]:
        layout = ("--processes", processes, "--threads", threads)
        assert lab.call("run", model, "--out", f"run{processes}", *layout, expect=2).stderr.endswith(cause)


def test_no_file_takes_the_place_of_a_closed_standard_stream(lab):
    run = lab.start("run", MODEL, "--out", "run", *ENDLESS, preexec_fn=lambda: os.closerange(0, 3))
    rank = run.when_running()["pids"][0]
    assert [os.readlink(f"/proc/{rank}/fd/{number}") for number in range(3)] == ["/dev/null"] * 3


@pytest.mark.skipif(SANITIZED, reason="sanitizers reserve terabytes of addresses")
def test_memory_that_runs_out_ends_all_with_one_message(lab):
    def limit():
        resource.setrlimit(resource.RLIMIT_AS, (1 << 29, 1 << 29))

    words = ("run", ROOT / "models/cortex_62k.toml", "--out", "run", "--processes", 2, "--threads", 1)
    assert lab.call(*words, expect=1, preexec_fn=limit).stderr.count("out of memory") == 1


@pytest.mark.skipif(SANITIZED, reason="sanitizers reserve terabytes of addresses")
def test_workers_that_cannot_start_end_the_run(lab):
    def limit():
        resource.setrlimit(resource.RLIMIT_AS, (1 << 29, 1 << 29))

    run = lab.start("run", MODEL, "--out", "run", "--threads", 1000, "--workers", 1000, preexec_fn=limit)
    assert run.end() == 1 and "cannot start worker" in run.log


def bytes_read(pid):
    return int(Path(f"/proc/{pid}/io").read_text().split()[1])


def test_only_the_restarted_rank_builds_its_network_again(lab):
    rows = "".join(f"{1 + i % 9},{1 + i % 8},0.001,1.5\n" for i in range(100_000))
    (lab.path / "e.csv").write_text("source,target,weight,delay\n" + rows)
    (lab.path / "m.toml").write_text(
        'simulation.duration_ms = 1\npopulation = [{ name = "E", size = 9, model = "iaf_psc_exp" }]\n'
        'projection = [{ rule = "from_file", file = "e.csv" }]\n'
    )
    run = lab.start("run", "m.toml", "--out", "run", *ENDLESS, "--processes", 2, "--checkpoint-every", 1e8)
    survivor = run.when_running(2)["pids"][0]
    for_a_build = bytes_read(survivor)
    assert for_a_build > 24 * 50_000
    restarted = kill(run, [1], of=2)["pids"][1]
    until(lambda: bytes_read(restarted) > 24 * 50_000, "its build")
    done = run.when_running(2)["done_step"]
    run.when(lambda status: status["done_step"] > done, "further steps")
    assert bytes_read(survivor) - for_a_build < 24 * 50_000
