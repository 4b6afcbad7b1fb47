"""Runs in the room that `plan` prints, with the size of their folders noted at every write."""

import json

from lab import MOCKS

NETWORK = """
simulation = {{ seed = 1, duration_ms = 180 }}
synapse_type = [{{ name = "it", model = "{synapse}" }}]
stimulus = [{{ model = "poisson_generator", target = "input", rate = 20 }}]
population = [
  {{ name = "input", size = {sources}, model = "parrot_neuron" }},
  {{ name = "E", size = {targets}, model = "iaf_psc_exp", params = {{ I_e = 400.0 }} }},
]

[[projection]]
source = "input"
target = "E"
rule = "fixed_indegree"
indegree = {indegree}
synapse_type = "it"
weight = 0.001
delay = 1.5
"""
VOLTAGES = """
[[recorder]]
name = "V"
model = "multimeter"
target = "E"
record_from = ["V_m"]
interval = 0.1
"""


def network(sources=512, targets=100, indegree=10_000, synapse="stdp_pl_synapse_hom"):
    return NETWORK.format(sources=sources, targets=targets, indegree=indegree, synapse=synapse)


def watch(lab, monkeypatch, folders, quota=10**12):
    """The system does not tell of the quota. Gives a function for the most that a folder has held."""
    for folder in set(folders):
        (lab.path / f"{folder}.quota").symlink_to(str(quota))
    (lab.path / "sizes").touch()
    monkeypatch.setenv("LD_PRELOAD", str(MOCKS / "libquota.so"))
    monkeypatch.setenv("MOCK_QUOTA", str(lab.path.resolve()))
    return lambda: max(map(int, (lab.path / "sizes").read_text().split()))


def on_all(cluster, *words, origins=None, expect=0):
    """Gives the logs."""
    commands = [
        cluster.lab.start(
            *(("branch", origins[each]) if origins else ("run", "m.toml")),
            *("--out", folder, *words, "--threads", 1, "--shares", "equal"),
            *(cluster.host_options(each) if len(cluster.all) > 1 else ()),
            folder=folder,
        )
        for each, folder in enumerate(cluster.folders)
    ]
    assert [each.end() for each in commands] == [expect] * len(commands), commands[0].log
    return "".join(each.log for each in commands)


def planned(lab, *options, shares="equal"):
    words = ("plan", "m.toml", "--json", "--rate", 20, "--shares", shares, *options)
    return json.loads(lab.call(*words).stdout)["disk_bytes"]
