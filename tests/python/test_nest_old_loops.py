"""A fault costs a script's closed loop no more when it is old."""

import os
import re
import signal
from pathlib import Path

import numpy as np
import pytest
import spikemux.nest as nest
from known_bugs import demand, open_bug
from live_scripts import no_program_is_left, ranks, start  # noqa: F401


def bytes_moved_by(pid):
    return sum(map(int, re.findall(r"[rw]char: (\d+)", Path(f"/proc/{pid}/io").read_text())))


@pytest.mark.skipif(not Path("/proc/self/io").exists(), reason="the kernel counts no reads and writes")
@open_bug(2621, "a recovery reads and writes all changes since step 0")
def test_a_restarted_rank_reads_and_writes_as_much_after_ten_times_the_calls(tmp_path):
    start(out=tmp_path, checkpoint_every=20, threads=1)
    neurons = nest.Create("iaf_psc_exp", 4000)
    currents = np.random.default_rng(1)
    moved = []
    for call in range(1, 306):
        neurons.I_e = currents.uniform(300, 370, len(neurons))
        nest.Simulate(2)
        if call in (35, 305):
            (killed,) = ranks()
            os.kill(killed, signal.SIGKILL)
            nest.Simulate(2)
            (restarted,) = ranks()
            assert restarted != killed
            moved.append(bytes_moved_by(restarted))
    demand(moved[1] < 2 * moved[0], moved)
