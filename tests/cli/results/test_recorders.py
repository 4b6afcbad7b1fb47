"""Samples have the record's promises."""

import os
import shutil
import signal
import subprocess

from earlier import ACCEPT
from lab import ENDLESS, MODEL, PROGRAM, ROOT, send

RECORDERS = """
[[recorder]]
name = "V"
model = "multimeter"
target = "E"
neurons = 5
record_from = ["V_m", "I_syn_ex"]

[[recorder]]
name = "w"
model = "weight_sampler"
synapse_type = "learning"
target = "E"
neurons = [3, 40]
interval = 5.0
"""


def test_samples_have_no_gap_or_repeat_after_deaths_and_a_crash(lab):
    model = lab.path / "recorded.toml"
    shutil.copy(MODEL.with_name("plastic_edges.csv"), lab.path)
    model.write_text(MODEL.read_text() + RECORDERS)
    layout = ("--processes", 3, "--threads", 2, "--workers", 1, "--checkpoint-every", 30)
    run = lab.start("run", model, "--out", "run", "--audit", *ENDLESS, *layout)
    run.when_running(3)
    for rank in 1, 0:
        pids = run.when_saved_again()["pids"]
        send([pids[rank]], signal.SIGKILL)
        run.when_replaced(pids, [rank])
    run.when_saved_again()
    run.crash()
    lab.call("resume", "run", *lab.soon(), "--processes", 2)
    lab.check(model=model)
    [reference] = lab.path.glob("reference-*")
    for recorder in "V", "w":
        expected = lab.call("traces", reference, "--recorder", recorder).stdout
        assert expected.count("\n") > 100
        assert lab.call("traces", "run", "--recorder", recorder).stdout == expected


def test_a_recorder_on_a_huge_population_takes_no_memory_to_plan(lab):
    (lab.path / "huge.toml").write_text(
        "simulation.duration_ms = 1\n"
        "population = [{ name = 'E', size = 100_000_000, model = 'iaf_psc_delta' }]\n"
        "recorder = [{ name = 'V', model = 'multimeter', target = 'E', record_from = ['V_m'] }]\n"
    )
    plan = subprocess.Popen([PROGRAM, "plan", lab.path / "huge.toml", "--processes", "4096"])
    _, status, usage = os.wait4(plan.pid, 0)
    assert status == 0
    assert usage.ru_maxrss < 300_000  # kB, where a list of the neurons has 400,000


def test_the_samples_of_release_0_3_0_open_and_go_on(lab):
    run = shutil.copytree(ROOT / "tests/data/release-0.3.0-samples", lab.path / "run")
    lab.call("resume", "run", "--duration", 30, "--processes", 3, ACCEPT)
    assert lab.report()["first_step"] == 200
    lab.call("reference", run / "model/model.toml", "--out", "whole", "--duration", 30)
    for recorder, rows in ("V", 30 * 3), ("w", 6 * 2 * 4):
        expected = lab.call("traces", "whole", "--recorder", recorder).stdout
        assert expected.count("\n") == 1 + rows
        assert lab.call("traces", "run", "--recorder", recorder).stdout == expected
