import json
import subprocess
import sys
import tomllib
from contextlib import ExitStack
from pathlib import Path

import forecast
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
    assert (tmp_path / "scaling.png").read_bytes().startswith(b"\x89PNG")

    changed = tmp_path / "reports/4-off-1.json"
    changed.write_text(json.dumps(json.loads(changed.read_text()) | {"record_digest": "0"}))
    assert "differ" in subprocess.run(summarise, cwd=tmp_path, capture_output=True, text=True).stderr


def test_the_forecast_adds_the_stated_exchange_to_a_rehearsal(tmp_path):
    (tmp_path / "model.toml").write_text(stand_in.model_text(1000, 20))
    command = [sys.executable, forecast.__file__, "--model=model.toml", "--processes=4", "--threads=1"]
    command += ["--spikemux=spikemux", "--message-us=5e7", "--", "--duration=15"]
    output = subprocess.check_output(command, cwd=tmp_path, text=True)
    assert "1.5e+05 ms for the exchange, for 3 messages" in output
    assert "The real-time factor is 1e+05" in output
