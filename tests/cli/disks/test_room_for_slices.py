"""Slices take the room that the manual states, and a run goes on without them if that is lacking."""

import errno
import subprocess

import pytest
from disk_faults import PRIVATE
from gates import Gates, needs_gates
from known_bugs import demand, open_bug
from lab import MOCKS
from layers import WEIGHT_BYTES, run_layers


def peak_factor(lab):
    """The kept links and one more, with their copies, but without the neurons' state."""
    neurons = sum(file.stat().st_size for file in lab.path.glob("run/checkpoints/step0000003000*/*"))
    folders = sorted(lab.path.glob("run/checkpoints/slices/*"))
    links = [sum(file.stat().st_size for file in folder.glob("part*")) - neurons for folder in folders]
    return 2 * (sum(links[1:]) + max(map(sum, zip(links, links[1:], strict=False)))) / WEIGHT_BYTES


@pytest.mark.parametrize("count", [7, 10])
def test_a_count_that_does_not_divide_the_slices_takes_the_stated_room(lab, count):
    run_layers(lab, f"{count}checkpoints")
    assert peak_factor(lab) <= 2 + 4 / count + 2 / 64  # A link has whole slices.


@pytest.mark.parametrize("sharing", ["by-target", "by-source", "by-block"])
def test_weights_that_lie_in_few_slices_take_the_stated_room(lab, sharing):
    layout = ("--processes", 2, "--threads", 2, "--workers", 2, "--sharing", sharing)
    run_layers(lab, "8checkpoints", *layout, others=4096, sources=512)
    assert peak_factor(lab) <= 2 + 4 / 8 + 2 / 64
    lab.call("resume", "run", "--duration", 330, "--processes", 3)
    lab.call("run", "m.toml", "--out", "whole", "--duration", 330, "--weights-every", "checkpoint")
    assert lab.report()["weights_digest"] == lab.report("whole")["weights_digest"]


@needs_gates
def test_with_a_count_and_no_room_a_run_says_so_and_stores_no_slices(lab, monkeypatch):
    (lab.path / "free").symlink_to(str(WEIGHT_BYTES))
    monkeypatch.setenv("LD_PRELOAD", str(MOCKS / "libbad_disk.so"))
    monkeypatch.setenv("MOCK_BAD_DISK", str(lab.path))
    assert "lacks about" in run_layers(lab, "8checkpoints").stderr
    assert not list(lab.path.glob("run/checkpoints/slices/*"))
    (lab.path / "free").unlink()
    lab.call("resume", "run", "--duration", 330)
    assert list(lab.path.glob("run/checkpoints/slices/*"))


@needs_gates
@pytest.mark.parametrize(("call", "passes", "processes"), [("write", 0, 1), ("sync", 9, 3)])
def test_a_refused_slice_stops_the_run_and_loses_nothing(lab, monkeypatch, call, passes, processes):
    with Gates(lab, monkeypatch).closed(call, "/slices/*.tmp", passes, error=errno.EDQUOT):
        done = run_layers(lab, "8checkpoints", "--processes", processes, expect=3)
    assert "--disk-budget" in done.stderr
    saved = lab.status()["last_saved_step"]
    lab.call("resume", "run", "--duration", 330)
    assert lab.report()["first_step"] == saved
    assert list(lab.path.glob("run/checkpoints/slices/step0000003300*"))
    lab.call("run", "m.toml", "--out", "whole", "--duration", 330, "--weights-every", "checkpoint")
    assert lab.report()["weights_digest"] == lab.report("whole")["weights_digest"]


@needs_gates
@pytest.mark.parametrize(
    "sources",
    [4096, 128, pytest.param(64, marks=open_bug(615, "large slices need more than the stated room"))],
)
def test_automatic_slices_fit_into_the_stated_room(lab, monkeypatch, sources):
    indegree = 80000  # With few weights, `auto` takes no slices.
    stated = 2.3 * 8 * 100 * indegree + 10_000 * (4096 + sources + 100)
    (lab.path / "free").symlink_to(str(int(1.1 * stated)))
    monkeypatch.setenv("LD_PRELOAD", str(MOCKS / "libbad_disk.so"))
    monkeypatch.setenv("MOCK_BAD_DISK", str(lab.path))
    # Only one checkpoint before the last, since the mock's free room does not shrink.
    done = run_layers(lab, "auto", "--duration", 30, others=4096, sources=sources, indegree=indegree)
    demand("lacks about" not in done.stderr, done.stderr)


RECURRENT = """
simulation = { seed = 1, duration_ms = 1000 }
synapse_type = [{ name = "learning", model = "stdp_synapse", params = { Wmax = 0.2 } }]

[[population]]
name = "E"
size = 4000
record = 500
model = "iaf_psc_exp"
params = { I_e = "uniform(400, 450)", V_m = "uniform(-70, -55)" }

[[projection]]
source = "E"
target = "E"
rule = "fixed_indegree"
indegree = 2200
synapse_type = "learning"
weight = 0.1
delay = 1.5
"""


@pytest.mark.parametrize(
    "neuron_bytes", [10_000, pytest.param(0, marks=open_bug(700, "every link repeats the neurons' state"))]
)
def test_a_whole_chain_fits_on_a_disk_of_little_more_than_twice_the_weights(lab, neuron_bytes):
    (lab.path / "m.toml").write_text(RECURRENT)
    (lab.path / "disk").mkdir()
    mount = f"mount -t tmpfs -o size={int(4000 * (2.3 * 8 * 2200 + neuron_bytes) + 8e6)} tmpfs disk"
    if subprocess.run([*PRIVATE, mount], cwd=lab.path, check=False).returncode != 0:
        pytest.skip("mount namespaces are not allowed")
    options = ("--out", "disk/run", "--threads", 1)
    options += ("--checkpoint-every", 24, "--weights-every", "16checkpoints")
    run = lab.start("run", "m.toml", *options, through=(*PRIVATE, f'{mount}; exec "$@"', "sh"))
    assert run.end() == 0
    demand("lacks about" not in run.log, run.log)
