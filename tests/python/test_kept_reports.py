"""The SONATA report of a script's run has every sample that its table has."""

import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import spikemux

h5py = pytest.importorskip("h5py")

TRIALS = """
import nest
meter = nest.Create("multimeter", params=dict(record_from=["V_m"], stop=5.0))
nest.Connect(meter, nest.Create("iaf_psc_exp", 2, dict(I_e=400.0)))
for end in 10.0, 20.0, 30.0:
    nest.Simulate(10)
    meter.set({})
nest.Simulate(10)
"""


@pytest.mark.parametrize(
    ("change", "samples"), [("origin=end", 40), ("start=end, stop=end + 5", 40), ("stop=0.0", 10)]
)
def test_the_report_has_the_samples_of_every_window(change, samples, tmp_path):
    (tmp_path / "trials.py").write_text(TRIALS.format(change))
    subprocess.run(
        [sys.executable, "-m", "spikemux.nest", "--out", tmp_path / "kept", tmp_path / "trials.py"],
        check=True,
        cwd=Path(spikemux.__file__).parents[1],
    )
    run = spikemux.Run(tmp_path / "kept/run-1")
    run.export_traces("multimeter_1", tmp_path / "r.h5", "sonata")
    with h5py.File(tmp_path / "r.h5") as file:
        (data,) = (each["data"][:] for each in file["report"].values())
    table = run.traces("multimeter_1")["V_m"]
    assert len(table) == samples
    assert np.array_equal(data[~np.isnan(data)], table.astype(np.float32))
