"""Commands that wait, or come back, while the run goes on with another list of machines."""

import shutil
import signal

import pytest
from cluster import Cluster, signal_all
from commands import ends
from evicting import EVICT
from lab import until
from witnesses import WITNESS_ONLY_HERE, resume_elsewhere


@pytest.mark.parametrize("has_a_folder", [True, False])
def test_a_machine_that_froze_in_its_start_catches_up_with_a_shorter_list(lab, has_a_folder):
    cluster = Cluster(lab, 3)
    assert ends([cluster.run(each) for each in cluster.all]) == [0, 0, 0]
    if not has_a_folder:
        shutil.rmtree(lab.path / "run")
    sleeper = cluster.run(0, "--resume", "--duration", 400)
    sleeper.when_logged("waiting for")
    signal_all(sleeper, signal.SIGSTOP)
    cluster.only([1, 2]).resume_until(300)
    signal_all(sleeper, signal.SIGCONT)
    assert ends([sleeper, *(cluster.resume(each) for each in (1, 2))]) == [0, 0, 0]
    assert (lab.report()["first_step"], lab.report()["last_step"]) == (3000, 4000)
    lab.check()


@pytest.mark.parametrize("options", [(), ("--duration", 150)])
def test_a_new_machine_that_waits_for_the_longer_list_is_not_dismissed(lab, options):
    cluster = Cluster(lab, 4)
    first = cluster.only([0, 1, 2])
    assert ends([first.run(each, "--duration", 50) for each in first.all]) == [0, 0, 0]
    newcomer = cluster.resume(3, *options)
    newcomer.when_logged("waiting for")
    first.resume_until(100)
    runs = [cluster.resume(each, "--duration", 150) for each in first.all]
    assert newcomer.end() == 0 and ends(runs) == [0] * 3
    lab.check()


def test_a_new_first_machine_that_waits_with_the_others_options_is_not_dismissed(lab):
    cluster = Cluster(lab, 4)
    first = cluster.only([1, 2, 3])
    assert ends([first.run(each, "--duration", 50) for each in first.all]) == [0, 0, 0]
    newcomer = cluster.resume(0, "--duration", 100)
    newcomer.when_logged("waiting for")
    first.resume_until(100)
    runs = [cluster.resume(each, "--duration", 100) for each in (1, 2, 3)]
    assert newcomer.end() == 0 and ends(runs) == [0] * 3
    lab.check()


def test_an_evicted_machine_with_a_later_epoch_does_not_keep_the_others_from_evicting(lab):
    cluster = Cluster(lab, 5)
    first, pair = cluster.only([0, 1, 2, 3]), cluster.only([3, 4])
    runs = first.start_endless(4, *EVICT, *WITNESS_ONLY_HERE)
    signal_all(runs[3], signal.SIGKILL)
    runs[0].when_logged("going on from")
    aside = resume_elsewhere(pair, "--processes", 2, "--accept-lost-steps")
    until(lambda: (status := lab.status("disk4")) and status["state"] == "running", "the pair to run")
    pair.stop(aside)
    assert first.resume(3).end() == 3
    runs[0].when_saved_again()
    signal_all(runs[1], signal.SIGKILL)
    until(lambda: runs[0].log.count("going on from") > 1, "a second eviction")
