"""The scripts' meeting after a run that could not start, here without any run."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest
from ports import reserve_ports
from spikemux.errors import RunStopped
from spikemux.nest import hosts


@pytest.fixture
def host(tmp_path):
    """Makes one host of three, or of five."""
    (tmp_path / "secret").write_text("the secret of this test")
    with ExitStack() as ports:
        listed = [f"127.0.0.1:{reserve_ports(1, ports)}" for _ in range(5)]

        def make(index, count=3, **options):
            common = {"hosts": ",".join(listed[:count]), "secret_file": tmp_path / "secret"}
            return hosts.Hosts(common | options | {"host_index": index})

        yield make


def regroup(group, folder=Path("no-run")):
    with ThreadPoolExecutor(len(group)) as threads:
        return list(threads.map(lambda each: each.regroup(folder, lambda: False), group))


def test_a_minority_without_the_first_host_leaves_and_keeps_its_run(host, monkeypatch):
    monkeypatch.setattr(hosts, "START_PHASES", 0.2)
    monkeypatch.setattr(hosts, "RELINK_S", 0.1)
    lone = host(1, evict_after=0.1, timeout=5)
    with pytest.raises(RunStopped, match="no word from the script on host 0"):
        regroup([lone])
    lone.leave(has_failed=True)
    assert lone.may_hold_lost_results


def test_hosts_that_all_come_retry_once(host):
    group = [host(index, evict_after=10, timeout=20) for index in range(3)]
    assert regroup(group) == [True] * 3
    assert regroup(group) == [False] * 3


def test_a_dead_first_host_is_evicted_beside_a_short_timeout(host):
    group = [host(index, evict_after=3, timeout=0.5) for index in (1, 2)]
    assert regroup(group) == [True] * 2
    assert [each.members for each in group] == [[1, 2]] * 2


@pytest.mark.parametrize("evicted", [[3, 4], [0, 1]])
def test_hosts_that_a_run_evicted_in_turn_form_no_second_majority(evicted, host, tmp_path, monkeypatch):
    """Host 2 took part in evicting two. The other two of the three may since have gone on without it."""
    monkeypatch.setattr(hosts, "START_PHASES", 1)
    monkeypatch.setattr(hosts, "RELINK_S", 0.1)
    monkeypatch.setattr(hosts, "_evicted_in", lambda folder: evicted if folder == tmp_path / "0" else [])

    def outcome(each):
        try:
            return each.regroup(tmp_path / str(group.index(each)), lambda: False)
        except RunStopped:
            each.leave(has_failed=True)
            return False

    group = [host(index, 5, evict_after=1, timeout=6) for index in (2, *evicted)]
    with ThreadPoolExecutor(len(group)) as threads:
        assert list(threads.map(outcome, group)) == [False] * 3
