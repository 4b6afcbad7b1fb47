import json
import subprocess
import sys
import tomllib
from contextlib import ExitStack
from pathlib import Path

import cost_model
import pytest
import stand_in
import study
import summary
from ports import reserve_ports

MODELS = Path(__file__).resolve().parents[2] / "models"


@pytest.fixture
def until_the_end():
    with ExitStack() as stack:
        yield stack


def test_the_stand_in_at_full_size_has_the_full_models_wiring():
    ours = tomllib.loads(stand_in.model_text(4_000_000, 11_000))
    full = tomllib.loads((MODELS / "cortex_4m.toml").read_text())
    assert ours["projection"] == full["projection"]
    assert ours["stimulus"] == full["stimulus"]


@pytest.mark.parametrize(("processes", "threads"), [(1, 1), (3, 5), (4, 48)])
def test_the_stand_in_keeps_its_fan_out_and_rate(tmp_path, processes, threads):
    size = [f"--processes={processes}", f"--threads={threads}", f"--neurons-per-process={3000 // processes}"]
    subprocess.check_call([sys.executable, stand_in.__file__, *size, "--output=model.toml"], cwd=tmp_path)
    subprocess.check_call(["spikemux", "run", "model.toml", "--out=run"], cwd=tmp_path)
    report = json.loads((tmp_path / "run/report.json").read_text())
    assert report["synapses"] == 3000 * round(0.9 * processes * threads)
    assert 4 < report["spikes"] / 3000 < 7


def test_the_study_and_its_summary_on_loopback(tmp_path, until_the_end):
    ports_each = 2 * study.PORT_RANGES
    first = reserve_ports(4 * ports_each, until_the_end)
    hosts = ",".join(f"127.0.0.1:{first + i * ports_each}" for i in range(4))
    (tmp_path / "secret").write_text("the secret of this test, and of nothing else")
    (tmp_path / "secret").chmod(0o600)
    command = [
        sys.executable,
        study.__file__,
        f"--hosts={hosts}",
        "--secret-file=secret",
        "--reports=reports",
    ]
    command += ["--machines", "2", "4", "--threads=4", "--neurons-per-process=300", "--duration=60"]
    command += ["--spikemux=spikemux"]
    machines = [
        subprocess.Popen([*command, f"--host-index={i}", "--", "--timeout=60"], cwd=tmp_path)
        for i in range(4)
    ]
    assert [machine.wait() for machine in machines] == [0] * 4

    summarise = [sys.executable, summary.__file__, "reports", "--plot=scaling.png"]
    output = subprocess.check_output(summarise, cwd=tmp_path, text=True)
    assert all(f"| {size} | {setting} |" in output for size in (2, 4) for setting in study.SETTINGS)
    assert "A PREDICTION" in output
    assert (tmp_path / "scaling.png").read_bytes().startswith(b"\x89PNG")

    changed = tmp_path / "reports/4-off-1.json"
    changed.write_text(json.dumps(json.loads(changed.read_text()) | {"record_digest": "0"}))
    assert "differ" in subprocess.run(summarise, cwd=tmp_path, capture_output=True, text=True).stderr


def test_the_fit_recovers_known_costs():
    computing = {"neuron": 3e-8, "delivery": 8e-9, "entry expanded": 2e-8}
    other = {"lag": 0.05, "entry exchanged": 4e-9, "round": 5e-4, "message": 2e-4, "byte": 1e-8}
    truth = cost_model.CostModel(computing | other)
    runs = []
    for machines in (4, 16, 64, 256):
        for setting, entries, entry_bytes in (("off", 3300, 8), ("direct", 117, 2), ("routed", 117, 1.5)):
            rounds = cost_model.rounds_of(setting, machines)
            messages = 3 * rounds + 1 if setting == "routed" else machines - 1
            traffic = entries * machines, rounds, messages, entries * machines * entry_bytes
            load = cost_model.Load(machines, 1, 15_625, 5000 * machines, *traffic)
            runs.append(cost_model.Measurement(load, truth.computing_s(load), truth.interval_s(load)))
    assert cost_model.fit(runs).seconds_per == pytest.approx(truth.seconds_per, rel=1e-5)
    assert max(map(abs, cost_model.held_out_errors(runs))) < 1e-6
