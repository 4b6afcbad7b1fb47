import runpy
import sys
from pathlib import Path

import spikemux

EXAMPLE = Path(__file__).resolve().parents[2] / "examples/experiment/thalamic_pulse.py"


def test_the_thalamic_pulse_excites_layer_four_unless_that_is_inhibited(tmp_path, monkeypatch):
    monkeypatch.setattr(sys, "argv", [str(EXAMPLE), str(tmp_path), "--scale", "0.01"])
    example = runpy.run_path(str(EXAMPLE), run_name="__main__")
    assert (tmp_path / "figure.png").read_bytes().startswith(b"\x89PNG")

    def answer(condition):
        return len(spikemux.Run(tmp_path / condition).spikes("L4E", from_ms=351, to_ms=361).ids)

    assert answer("pulse") > 2 * max(answer("rest"), answer("inhibited"))
    inhibited = example["conditions"](example["microcircuit"](0.01))["inhibited"]
    assert spikemux.compare(
        tmp_path / "inhibited", spikemux.reference(inhibited, tmp_path / "whole", duration=400)
    )
