"""Synapses that are drawn at each spike, through all commands."""

import json
import os
import signal

import pytest
from lab import ENDLESS, MOCKS, MODEL, ROOT, SANITIZED, send

DRAWN = MODEL.with_name("by_source.toml")
DRAWING = ("--sharing", "by-block")  # So small a model is stored by default.
STORING = ("--sharing", "by-target")


def test_drawn_and_stored_synapses_give_the_references_record(lab):
    layouts = {
        "chosen": ("--threads", 2),
        "drawn": (*DRAWING, "--processes", 2, "--threads", 2),
        "audited": (*DRAWING, "--processes", 7, "--threads", 1, "--audit"),
        "stored": (*STORING, "--threads", 2, "--audit"),
        "plain": ("--compression", "off", "--processes", 2, "--audit"),
    }
    for folder, layout in layouts.items():
        lab.call("run", DRAWN, "--out", folder, *layout)
        lab.check(folder, DRAWN)
    drawn, stored = lab.report("drawn"), lab.report("stored")
    assert drawn["spikes"] > 1000
    assert lab.report("chosen")["block_size"] == 1
    assert drawn["memory_bytes"]["synapses"] < stored["memory_bytes"]["synapses"] / 10
    assert (
        f"got {drawn['synaptic_events']} deliveries" in lab.call("verify", "drawn", "--neurons", 2000).stdout
    )
    assert " 5 neurons" in lab.call("verify", "drawn", "--neurons", 5).stdout
    rows = [
        lab.call("weights", "drawn", "--synapse-type", name).stdout for name in ("static_synapse", "other")
    ]
    assert sum(text.count("\n") - 1 for text in rows) == drawn["synapses"]

    lab.call("run", DRAWN, "--out", "usual", "--set", "simulation.wiring=by-target")
    assert lab.report("usual")["record_digest"] != drawn["record_digest"]
    assert lab.report("usual")["model_digest"] != drawn["model_digest"]


@pytest.mark.parametrize("other", ["static_synapse", "stdp_pl_synapse_hom"])
def test_a_run_outlasts_a_killed_rank_and_other_layouts(lab, other):
    model = lab.path / "model.toml"
    model.write_text(DRAWN.read_text().replace('"static_synapse"', f'"{other}"'))
    layout = (*DRAWING, "--processes", 3, "--threads", 1, "--checkpoint-every", 30)
    run = lab.start("run", model, "--out", "run", *lab.audit, *ENDLESS, *layout)
    pids = run.when_saved_again()["pids"]
    send(pids[1:2], signal.SIGKILL)
    run.when_replaced(pids, [1])
    run.when_saved_again()
    run.stop()
    lab.call("resume", "run", *lab.soon(), "--processes", 2, *STORING)
    lab.call("resume", "run", *lab.soon(), "--processes", 1, "--threads", 2, *DRAWING)
    assert lab.report()["block_size"] % 256 == 0
    lab.check(model=model)


def test_a_branch_keeps_the_input_that_is_under_way(lab):
    lab.call("run", DRAWN, "--out", "origin", "--duration", 30, *DRAWING)
    # The second gain undoes the first, but both make the branch add up the spikes in flight.
    lab.call("branch", "origin", "--out", "muted", "--duration", 30, "--set", "projection.0.gain=0", *DRAWING)
    lab.call("branch", "muted", "--out", "back", "--duration", 60, "--set", "projection.0.gain=1", *DRAWING)
    lab.call("reference", DRAWN, "--out", "whole")
    assert lab.report("back")["record_digest"] == lab.report("whole")["record_digest"]

    for folder, layout in {
        "drawn": ("--processes", 2, *DRAWING),
        "stored": ("--processes", 3, *STORING),
    }.items():
        lab.call(
            "branch", "origin", "--out", folder, "--duration", 60, "--set", "projection.2.gain=3", *layout
        )
    digests = [lab.report(folder)["record_digest"] for folder in ("drawn", "stored", "whole")]
    assert digests[0] == digests[1] != digests[2]
    words = ("branch", "origin", "--out", "other", "--set", "simulation.wiring=by-target")
    assert "differs in its wiring" in lab.call(*words, expect=2).stderr


def test_the_users_model_is_planned_for_one_machine(lab):
    words = ("plan", ROOT / "models/cortex_4m.toml", "--processes", 1, "--threads", 32, "--json")
    stored = json.loads(lab.call(*words).stdout)
    drawn = json.loads(lab.call(*words, "--set", "simulation.wiring=by-source").stdout)
    assert drawn["synapses"] == stored["synapses"]
    assert 1e9 < drawn["memory_bytes"]["peak_rss"] < 3e9 < 200e9 < stored["memory_bytes"]["peak_rss"]
    assert "by-source" in lab.call(*words, "--set", "simulation.wiring=by_source", expect=2).stderr


@pytest.mark.skipif(SANITIZED, reason="needs a mock")
@pytest.mark.parametrize("memory, advises", [(16e9, True), (1e9, False)])
def test_a_model_that_would_fit_if_it_were_drawn_is_refused_with_that_advice(lab, memory, advises):
    environment = os.environ | {"LD_PRELOAD": str(MOCKS / "libmemory.so"), "MOCK_MEMORY": str(int(memory))}
    refusal = lab.call(
        "run", ROOT / "models/cortex_4m.toml", "--out", "run", expect=2, env=environment
    ).stderr
    assert "too large" in refusal
    assert ('wiring = "by-source"' in refusal) == advises


@pytest.mark.skipif(SANITIZED, reason="needs a mock")
def test_a_model_that_is_stored_by_default_and_does_not_fit_is_told_how_to_be_drawn(lab):
    environment = os.environ | {"LD_PRELOAD": str(MOCKS / "libmemory.so"), "MOCK_MEMORY": str(10**9)}
    words = ("run", ROOT / "models/microcircuit.toml", "--out", "run", "--set", "simulation.wiring=by-source")
    assert "--sharing by-block" in lab.call(*words, "--threads", 2, expect=2, env=environment).stderr
