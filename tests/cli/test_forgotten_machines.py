"""A command must not do without the run's other machines unasked."""

from cluster import Cluster
from known_bugs import demand, open_bug
from test_identity import ends
from test_rivals import EVICT, REFUSAL, evict


@open_bug(860, "evicted machines branch from their old step")
def test_evicted_machines_do_not_branch_from_their_old_step(lab):
    cluster = Cluster(lab, 5).run_until(3, "--threads", 1, "--shares", "equal")
    endless = ("--duration", 100_000_000, "--checkpoint-every", 100_000_000)
    runs = [cluster.resume(machine, *endless, *EVICT) for machine in cluster.all]
    for run in runs:
        run.when(lambda status: status["state"] == "running" and status["done_step"] > 100, "the simulation")
    evict(runs, [0, 1])
    cluster.stop(runs[2:])
    two = cluster.only([0, 1])

    def branch(*options):
        words = ("--processes", 2, "--duration", 20, *options)
        return [
            lab.start("branch", two.folders[each], "--out", f"branch{each}", *words, *two.host_options(each))
            for each in two.all
        ]

    refused = branch()
    demand(ends(refused) != [0, 0])
    assert ends(refused) == [2, 2] and all(REFUSAL in each.log for each in refused)
    assert ends(branch("--accept-lost-steps")) == [0, 0]
    assert lab.report("branch0")["first_step"] == 30


@open_bug(862, "a machine that has lost its machine file goes on alone")
def test_a_machine_without_its_machine_file_does_not_go_on_alone(lab):
    Cluster(lab, 2).run_until(30)
    (lab.path / "disk1/machine-1.json").unlink()
    done = lab.call("resume", "disk1", "--duration", 60, expect=None)
    demand(done.returncode != 0)
    assert done.returncode == 2 and "--hosts" in done.stderr
