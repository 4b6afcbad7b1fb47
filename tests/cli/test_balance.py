"""--shares auto: a run moves neurons away from a slow machine, and its record does not change."""

import signal

import pytest
from cluster import Cluster
from lab import ENDLESS, MODEL, SANITIZED, Lab, send

UNEVEN = MODEL.with_name("uneven.toml")


def test_a_slow_machine_gets_less_and_a_restarted_rank_takes_over_its_share(
    lab: Lab, monkeypatch: pytest.MonkeyPatch
) -> None:
    model = lab.path / UNEVEN.name
    model.write_text(UNEVEN.read_text().replace("8000", "800" if SANITIZED else "8000"))
    cluster = Cluster(lab, 2)
    options = (*ENDLESS, "--threads", 1, "--checkpoint-every", 150)
    with monkeypatch.context() as environment:
        environment.setenv("SPIKEMUX_VECTORS", "off")
        slow = cluster.run(1, *options, model=model)
    fast = cluster.run(0, *options, model=model)
    fast.when_logged("moving neurons")
    send(slow.when_saved_again()["pids"], signal.SIGKILL)
    slow.when_logged("starting it again")
    slow.when_saved_again()
    cluster.stop([fast, slow])
    report = lab.report()
    shares = [float(share) for share in report["shares"].split(",")]
    assert shares[0] > 1.1 and report["rebalancings"] >= 1
    assert (report["first_step"], report["recoveries"]) == (0, 1)
    duration = lab.soon()
    assert [run.end() for run in [cluster.resume(machine, *duration) for machine in cluster.all]] == [0, 0]
    lab.check(model=model)
