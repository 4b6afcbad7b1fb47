"""models/learning_cortex.py: its sizes, and that a small copy learns its assembly."""

import subprocess
import sys
import tomllib
from collections import Counter

import pytest
from lab import ROOT


def cortex(areas, area_size):
    words = [
        sys.executable,
        ROOT / "models/learning_cortex.py",
        f"--areas={areas}",
        f"--area-size={area_size}",
    ]
    return subprocess.check_output(words, text=True)


@pytest.mark.parametrize("areas, area_size", [(2, 100), (7, 1000), (80, 125_000)])
def test_each_neuron_has_11000_synapses_and_most_learn(lab, areas, area_size):
    (lab.path / "cortex.toml").write_text(text := cortex(areas, area_size))
    model = tomllib.loads(text)
    sizes = {each["name"]: each["size"] for each in model["population"]}
    indegrees, learning = Counter(), 0
    for each in model["projection"]:
        indegrees[each["target"]] += each["indegree"]
        if each["synapse_type"] != "static_synapse":
            learning += each["indegree"] * sizes[each["target"]]
    assert indegrees == dict.fromkeys(sizes, 11_000)
    assert learning == 0.8 * 11_000 * areas * area_size
    assert f"{areas * area_size} neurons" in lab.call("plan", "cortex.toml", "--processes", areas).stdout


def test_half_of_the_assembly_recalls_the_other_only_after_the_training(lab):
    (lab.path / "cortex.toml").write_text(cortex(2, 250))
    sooner = ("--duration", 23_000, "--set", "stimulus.cue.repeat.every=17000")
    lab.call("run", "cortex.toml", "--out", "run", *sooner, "--threads", 1, "--stop-above", 20)

    def rate_hz(neurons, start):
        table = lab.call("stats", "run", "--neurons", neurons, "--from", start, "--to", start + 500).stdout
        return float(table.splitlines()[1].split(",")[5])

    assert rate_hz("6-10", 5000) < 5 and rate_hz("6-10", 22_000) > 10
    assert rate_hz("11-200", 22_000) < 4
    assert 2 < rate_hz("1-200", 21_000) < 4
