"""Writes runs.tar.xz with the program that the argument names."""

import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

NEURON = """model cell:
    parameters:
        q_1 real = 2
        q_2 real = 5
        q_3 real = 100
    state:
        x real = 0
    input:
        spikes <- spike
    update:
        x = %s
"""
RULE = """model rule:
    state:
        w, sent real = 1
    input:
        pre <- spike
    onReceive(pre):
        %s
"""
MODEL = """
simulation = { duration_ms = 2 }
population = [{ name = "n", size = 1, model = "cell.nestml"%s }]
recorder = [{ name = "meter", model = "multimeter", target = "n", record_from = ["x"] }]
"""
SYNAPSES = """
synapse_type = [{ name = "own", model = "rule.nestml"%s }]
projection = [{ source = "n", target = "n", rule = "all_to_all", synapse_type = "own" }]
"""
# The value of x and further keys of the population; for a rule, its block and further keys of its type.
CASES = {
    "plain": ("random_normal(0, 1) + random_poisson(q_1)", ""),
    "chain": ("q_3 < q_1 < q_2 ? 1 : 0", ""),
    "remainder": ("t % 1 s", ""),
    "draw": ("random_normal(t / s, 0.001)", ""),
    "poisson": ("max(0, random_poisson(800))", ""),
    "noise": ("random_normal(0, 1)", ", stream = 1000"),
    "array": ("q_2", ", params = { q = [3] }"),
    "release": ("0", "", "sent = w * 2\n        emit_spike(sent)", ""),
    "bounds": (
        "0",
        "",
        "w = not w < 9 ? 9 : w\n        emit_spike(w)",
        ", normalization = { interval = 1, mean = 20 }",
    ),
}
# 0.10.0 did not see this rule's ceiling.
HELD_RULE = """model rule:
    state:
        w real = 1
        x real = 0
    equations:
        x' = -x / 20 ms
    input:
        pre <- spike
        post <- spike
    function held(v real) real:
        if v < 0:
            return 0
        if v > 60:
            return 60
        return v
    update:
        integrate_odes()
    onReceive(post):
        w = held(w + 0.6 * x)
    onReceive(pre):
        x += 1
        w = held(w - 0.35)
        emit_spike(w)
"""
NETWORK = """
simulation = { duration_ms = 200 }
synapse_type = [{ name = "own", model = "rule.nestml" }]
population = [{ name = "E", size = 50, model = "iaf_psc_exp", params = { I_e = "uniform(370, 620)" } },
              { name = "Q", size = 5, model = "iaf_psc_exp" }]
[[projection]]
source = "E"
target = "E"
rule = "fixed_indegree"
indegree = 10
weight = %s
delay = 1.5
synapse_type = "own"
[[projection]]
source = "Q"
target = "E"
rule = "fixed_indegree"
indegree = 3
weight = 20
delay = 20
"""
FILES = {
    name: {
        "cell.nestml": NEURON % value,
        "rule.nestml": RULE % rule[0] if rule else "",
        "model.toml": MODEL % keys + (SYNAPSES % rule[1] if rule else ""),
    }
    for name, (value, keys, *rule) in CASES.items()
} | {
    name: {"rule.nestml": HELD_RULE, "model.toml": NETWORK % weight}
    for name, weight in {"from_zero": 0, "either_sign": '"normal(5, 1)"'}.items()
}

with (
    tempfile.TemporaryDirectory() as folder,
    tarfile.open(Path(__file__).with_name("runs.tar.xz"), "w:xz") as archive,
):
    for name, files in FILES.items():
        for file, text in files.items():
            Path(folder, file).write_text(text)
        subprocess.run(
            [sys.argv[1], "run", "model.toml", "--out", name, "--workers", "1"], cwd=folder, check=True
        )
        for each in Path(folder, name).iterdir():
            if each.name not in ("lock", "status"):
                archive.add(each, f"{name}/{each.name}")
