"""Runs on several machines: meeting, disagreeing, losing one, and keeping strangers out."""

import contextlib
import random
import shutil
import signal
import socket
from pathlib import Path

import pytest
from cluster import Cluster
from lab import ENDLESS, MODEL, send, until


def spoil(lab, folder, how):
    path = lab.path / folder
    if how in ("empty", "old"):
        shutil.rmtree(path)
    if how == "old":
        shutil.copytree(lab.path / "backup", path)
    if how == "damaged":
        for file in path.rglob("*"):
            if file.is_file():
                file.write_bytes(random.Random(1).randbytes(file.stat().st_size))


@pytest.mark.parametrize("shared_folder", [False, True])
def test_machines_that_start_together(lab, shared_folder):
    cluster = Cluster(lab, 9, shared_folder)
    runs = [cluster.run(machine, "--processes", 13) for machine in cluster.all]
    assert [run.end() for run in runs] == [0] * 9
    assert lab.report()["layout"]["hosts"] == 9
    lab.check()
    cluster.finish("--processes", 9, "--threads", 3)


@pytest.mark.parametrize("late, its_ranks", [(0, [0, 1]), (2, [4, 5])])
def test_a_late_machine_is_waited_for(lab, late, its_ranks):
    cluster = Cluster(lab, 3)
    runs = [cluster.run(machine, "--processes", 6) for machine in cluster.all if machine != late]
    for run in runs:
        run.when_waiting_for(its_ranks)
        run.when_logged(f"ranks {its_ranks[0]}-{its_ranks[1]} on 127.0.0.1:{cluster.ports[late]}")
    runs.append(cluster.run(late, "--processes", 6))
    assert [run.end() for run in runs] == [0, 0, 0]
    lab.check()


@pytest.mark.parametrize("end", ["timeout", "signal"])
def test_a_machine_that_never_comes(lab, end):
    cluster = Cluster(lab, 3)
    runs = [cluster.run(machine, "--timeout", 2 if end == "timeout" else 300) for machine in (0, 1)]
    if end == "signal":
        for run in runs:
            run.when_waiting_for([2])
        runs[1].stop()
    assert [run.end() for run in runs] == [3, 3]
    assert "--host-index 1" in runs[1].log
    cluster.finish("--timeout", 300)


@pytest.mark.parametrize(
    "mistake, cause",
    [
        (("--seed", 1), "different models"),
        (("--threads", 3), "--threads is 3 here and 2 there"),
        (("--duration", 9), "9"),
    ],
)
def test_machines_that_disagree_say_so(lab, mistake, cause):
    cluster = Cluster(lab, 2)
    right, wrong = cluster.run(0, "--threads", 2), cluster.run(1, "--threads", 2, *mistake)
    assert wrong.end() == 2 and cause in wrong.log
    right.when_logged("will not take part")
    assert [cluster.run(1, "--threads", 2).end(), right.end()] == [0, 0]
    lab.check()


def test_a_machine_that_is_resumed_after_the_others_have_finished(lab):
    cluster = Cluster(lab, 2)
    assert [run.end() for run in [cluster.run(machine) for machine in cluster.all]] == [0, 0]
    assert cluster.resume(0, *lab.soon(), "--timeout", 1).end() == 3
    late = cluster.resume(0, "--duration", 200, "--timeout", 5)
    assert late.end() == 0 and "finished at" in late.log
    lab.check()


def test_a_machine_that_was_replaced_before_it_joined_wakes_and_fails_alone(lab):
    cluster = Cluster(lab, 2)
    options = (*ENDLESS, "--processes", 4, "--threads", 2, "--workers", 1, "--checkpoint-every", 30)
    cluster.folders[1] = "old"
    sleeper = cluster.run(1, *options)
    sleeper.when_waiting_for([0, 1])
    send([sleeper.pid], signal.SIGSTOP)

    cluster.folders[1] = "new"
    cluster.ports_seen_by[0][1] = cluster.ports_seen_by[1][1] = cluster.new_ports()
    runs = [cluster.run(machine, *options) for machine in cluster.all]
    runs[1].when_saved_again()
    send([sleeper.pid], signal.SIGCONT)
    until(lambda: sleeper.process.poll() or runs[1].process.poll(), "one of them to give way")
    assert sleeper.process.poll() == 3 and "taken over" in sleeper.log
    runs[1].when_saved_again()
    cluster.stop(runs)
    cluster.finish()


def test_a_port_that_is_taken(lab):
    cluster = Cluster(lab, 2)
    with socket.create_server(("127.0.0.1", cluster.ports[0])):
        refused = cluster.run(0)
        assert refused.end() == 3 and str(cluster.ports[0]) in refused.log
    assert [run.end() for run in [cluster.resume(0), cluster.run(1)]] == [0, 0]
    lab.check()


def rejoin(lab, how):
    """Each machine in turn, so that every recovery must have restored the second copies."""
    cluster = Cluster(lab, 3)
    runs = cluster.start_endless(5)
    for machine, ranks in ((0, [0, 1]), (1, [2, 3]), (2, [4])):
        if how == "old":
            runs[machine].crash()
            shutil.rmtree(lab.path / "backup", ignore_errors=True)
            shutil.copytree(lab.path / cluster.folders[machine], lab.path / "backup")
            runs[machine] = cluster.resume(machine)
            runs[machine - 1].when_saved_again()
        runs[machine].when_saved_again()
        runs[machine].crash()
        saved = runs[machine].status()["last_saved_step"]
        runs[machine - 1].when_waiting_for(ranks)
        spoil(lab, cluster.folders[machine], how)
        runs[machine] = cluster.resume(machine)
        assert runs[machine].when_running()["last_saved_step"] >= saved
        runs[machine].when_saved_again()
    cluster.stop(runs)
    assert not any("is lost" in run.log for run in lab.commands)
    cluster.finish()


def test_a_machine_rejoins_with_its_own_disk(lab):
    rejoin(lab, "intact")


def test_a_machine_rejoins_with_an_empty_disk(lab):
    rejoin(lab, "empty")


def test_a_machine_rejoins_with_an_old_disk(lab):
    rejoin(lab, "old")


def test_a_machine_rejoins_with_a_damaged_disk(lab):
    rejoin(lab, "damaged")


@pytest.mark.parametrize("how", ["empty", "old", "damaged"])
@pytest.mark.parametrize("machine", [0, 2])
def test_all_resume_and_one_has_lost_the_current_options(lab, machine, how):
    cluster = Cluster(lab, 4)
    assert [run.end() for run in [cluster.run(each) for each in cluster.all]] == [0] * 4
    shutil.copytree(lab.path / cluster.folders[machine], lab.path / "backup")
    cluster.finish("--processes", 6, "--compression", "off")
    saved = lab.report()["last_step"]
    spoil(lab, cluster.folders[machine], how)
    cluster.finish(at_least=saved)
    options = lab.report(cluster.folders[machine])["options"]
    assert (options["processes"], options["compression"]) == ("6", "off")


def test_large_edge_files_reach_an_empty_machine(lab):
    model = Path(shutil.copy(MODEL, lab.path))
    rows = (f"{row % 73 + 1},{row % 47 + 1},0.0625,{row % 9 + 1}\n" for row in range(200_000))
    (lab.path / "plastic_edges.csv").write_text("source,target,weight,delay\n" + "".join(rows))
    cluster = Cluster(lab, 2)
    runs = [cluster.run(0, "--duration", 30, model=model), cluster.resume(1)]
    assert [run.end() for run in runs] == [0, 0]
    lab.check(model=model)


def test_no_machine_has_a_run(lab):
    cluster = Cluster(lab, 3)
    runs = [cluster.resume(machine) for machine in cluster.all]
    assert [run.end() for run in runs] == [2, 2, 2]


def test_resume_remembers_the_hosts_and_can_drop_them(lab):
    cluster = Cluster(lab, 3)
    cluster.stop(cluster.start_endless(3))
    duration = lab.soon()
    runs = [lab.start("resume", folder, *duration) for folder in cluster.folders]
    assert [run.end() for run in runs] == [0, 0, 0]

    lab.call("gather", "disk1", "disk2")
    shutil.rmtree(lab.path / "disk2")
    Cluster(lab, 2).finish()
    lab.call("gather", "run", "disk1")
    shutil.rmtree(lab.path / "disk1")
    lab.finish("--hosts", "localhost")
    assert lab.report()["layout"]["hosts"] == 1
    Cluster(lab, 4).finish()
    assert lab.report()["layout"]["processes"] == 4


def test_strangers_are_turned_away(lab):
    cluster = Cluster(lab, 2)
    other_run = [lab.start("run", MODEL, "--out", f"other{m}", *cluster.host_options(m)) for m in cluster.all]
    assert [run.end() for run in other_run] == [0, 0]
    runs = cluster.start_endless(4)
    runs[1].crash()

    (lab.path / "wrong").write_text("the secret of another test")
    stranger = cluster.resume(1, "--secret-file", "wrong", "--timeout", 2)
    assert stranger.end() == 3 and "secret" in stranger.log.partition("to go on")[0]
    assert "another run" in lab.call("resume", "other1", expect=2).stderr
    assert "--threads is 5 here" in lab.call("resume", "disk1", "--threads", 5, expect=2).stderr

    runs[1] = cluster.resume(1)
    runs[0].when_saved_again()
    cluster.stop(runs)
    cluster.finish()


def listening_addresses(pids):
    """As (hexadecimal address, port)."""
    links = set()
    for pid in pids:
        for descriptor in Path(f"/proc/{pid}/fd").iterdir():
            with contextlib.suppress(OSError):
                links.add(str(descriptor.readlink()))
    tables = [table for table in (Path("/proc/net/tcp"), Path("/proc/net/tcp6")) if table.exists()]
    rows = [line.split() for table in tables for line in table.read_text().splitlines()[1:]]
    ours = {row[1] for row in rows if row[3] == "0A" and f"socket:[{row[9]}]" in links}
    return [(entry.split(":")[0], int(entry.split(":")[1], 16)) for entry in ours]


@pytest.mark.parametrize("machines", [1, 2])
def test_garbage_at_the_ports_does_not_disturb(lab, machines):
    cluster = Cluster(lab, machines)
    runs = cluster.start_endless(4)
    pids = [run.children() for run in runs]
    addresses = listening_addresses(sum(pids, [run.pid for run in runs]))
    assert len(addresses) == (4 if machines == 1 else 6)
    assert {address for address, _ in addresses} == {"0100007F"}
    chance = random.Random(1)
    for _, port in addresses:
        lab.enter_context(socket.create_connection(("127.0.0.1", port)))
        for garbage in (b"\0", b"\xff" * 64, b"GET / HTTP/1.0\r\n\r\n", chance.randbytes(200_000)):
            with socket.create_connection(("127.0.0.1", port)) as connection, contextlib.suppress(OSError):
                connection.sendall(garbage)
    runs[0].when_saved_again()
    assert [run.children() for run in runs] == pids
    cluster.stop(runs)
    assert lab.report()["recoveries"] == 0
    cluster.finish()


def test_a_shared_folder_shows_a_machine_that_died(lab):
    cluster = Cluster(lab, 2, shared_folder=True)
    runs = cluster.start_endless(4)
    assert "in use" in lab.call("resume", "run", *cluster.host_options(1), expect=2).stderr
    send([runs[1].pid], signal.SIGKILL)
    runs[0].when_waiting_for([2, 3])
    runs[1] = cluster.resume(1)
    assert len(runs[0].when_saved_again()["pids"]) == 4
    send([run.pid for run in runs], signal.SIGKILL)
    assert [run.end() for run in runs] == [-signal.SIGKILL] * 2
    cluster.finish()
