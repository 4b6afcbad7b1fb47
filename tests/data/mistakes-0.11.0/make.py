"""Writes runs.tar.xz."""

import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

MODEL = """
simulation = { duration_ms = 20 }
population = [{ name = "n", size = 2, model = "%s", params = { %s } }]
"""
FAST = "I_e = 1000, V_reset = -52, b = 0, "
MODELS = {
    "late-cond": ("aeif_cond_exp", FAST + "Delta_T = [2, 0]"),
    "late-psc": ("aeif_psc_alpha", FAST + "Delta_T = 0"),
    "resting-cond": ("aeif_cond_alpha", FAST + "Delta_T = 0, t_ref = 0.5"),
    "usual-psc": ("aeif_psc_exp", FAST + "Delta_T = 2"),
    "bounded": ("bounded.nestml", "x = 1"),
}
BOUNDED = """model bounded:
    state:
        x real = 0
    input:
        spikes <- spike
    onReceive(spikes):
        x = max(0, x + get_weight(spikes, t))
"""
SCRIPT = """import sys
import nest

cells = nest.Create("aeif_psc_exp", 2, {"I_e": 1000.0})
nest.Connect(cells, recorder := nest.Create("spike_recorder"))
for slope in 2.0, float(sys.argv[1]), 2.0:
    cells[1].Delta_T = slope
    nest.Simulate(10.0)
for duration in sys.argv[2:]:
    nest.Simulate(float(duration))
print(recorder.n_events)
"""
LATER = """import nest
from pynestml.frontend.pynestml_frontend import generate_nest_target

generate_nest_target("bounded.nestml")
nest.Install("nestmlmodule")
nest.Create("iaf_psc_exp")
nest.Simulate(10.0)
nest.Create("bounded")
nest.Simulate(10.0)
"""
SCRIPTS = {
    "late-script": ["script.py", "0"],
    "usual-script": ["script.py", "1"],
    "bounded-later": ["later.py"],
}


def is_wanted(entry):
    return None if Path(entry.name).name in ("lock", "status") else entry


with (
    tempfile.TemporaryDirectory() as folder,
    tarfile.open(Path(__file__).with_name("runs.tar.xz"), "w:xz") as archive,
):
    files = {f"{name}.toml": MODEL % values for name, values in MODELS.items()}
    for file, text in (files | {"bounded.nestml": BOUNDED, "script.py": SCRIPT, "later.py": LATER}).items():
        Path(folder, file).write_text(text)
    for name in MODELS:
        subprocess.run(
            ["spikemux", "run", f"{name}.toml", "--out", name, "--workers", "1"], cwd=folder, check=True
        )
    for name, script in SCRIPTS.items():
        command = [sys.executable, "-m", "spikemux.nest", "--out", name, "--workers", "1", *script]
        subprocess.run(command, cwd=folder, check=True)
    for each in sorted(Path(folder).iterdir()):
        archive.add(each, each.name, filter=is_wanted)
