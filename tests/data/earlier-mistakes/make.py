"""Makes the folders beside it: runs that 0.8.1 and earlier releases got wrong, and like ones that are right.

Usage: make.py RELEASES [NAME...]. With names, it replaces only those folders.
RELEASES is a folder that has 071/bin/spikemux and src071/python, and the same for 081, 080, 070 and 051.
continued.json gets the digests of each record after its own release has gone on to 60 ms.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

HERE = Path(__file__).resolve().parent
RELEASES = Path(sys.argv[1]).resolve()

NEURONS = """[simulation]
duration_ms = 20
[[population]]
name = "E"
size = 36
model = "iaf_psc_exp"
positions = { shape = [6, 6], edge_wrap = true }
params = { I_e = "uniform(400, 900)" }
"""
WIRE = '[[projection]]\nsource = "E"\ntarget = "E"\n'
FEW = WIRE + 'rule = "fixed_indegree"\nindegree = 3\n'
LEARNING = '[[synapse_type]]\nname = "L"\nmodel = "stdp_synapse"\n' + FEW + 'synapse_type = "L"\n'
POISSON = '[[stimulus]]\nmodel = "poisson_generator"\ntarget = "E"\nrate = 500\nweight = 100\n'
TWINS = POISSON + "draws.stream = 7\n" + POISSON + "draws.stream = 7\n"
NESTED = "300 + 200 * redraw(redraw(normal(), min=0, max=9) + normal(), min=1, max=9)"


def population(name, keys, model="iaf_psc_exp"):
    return f'[[population]]\nname = "{name}"\nsize = 4\nmodel = "{model}"\n{keys}\n'


def sampled(model, params, variable, keys="indegree = 9\nweight = 50"):
    recorder = f'name = "R"\nmodel = "multimeter"\ntarget = "S"\nrecord_from = ["{variable}"]\ninterval = 5'
    projection = f'source = "E"\ntarget = "S"\nrule = "fixed_indegree"\n{keys}'
    neurons = population("S", f"params = {{ {params} }}", model)
    return f"{neurons}[[recorder]]\n{recorder}\n[[projection]]\n{projection}\n"


MODELS = {
    "plain": LEARNING + "weight = 50\n" + TWINS,
    "powers": WIRE + 'rule = "pairwise_bernoulli"\np = "target_index == 2**source_index"\nweight = 500\n',
    "ports": population(
        "M",
        'positions.shape = [2, 2]\nparams.tau_syn = ["uniform(1, 2) + x", "uniform(3, 4) + x"]',
        "iaf_psc_exp_multisynapse",
    ),
    "mask": WIRE
    + 'rule = "pairwise_bernoulli"\nmask.circular.radius = 3\nallow_oversized_mask = true\nweight = 9\n',
    "twins": TWINS + "delay = 3\n",
    "streams": POISSON + "draws.stream = 1\n" + POISSON,
    "signs": LEARNING + 'weight = "normal(10, 40)"\n',
    "rescale": LEARNING + "weight = 20\nrescale = { at = 10, from = 1, to = 2 }\n",
    "populations": population("A", "stream = 2")
    + population("B", 'stream = 1\nparams.I_e = { distribution = "uniform", min = 400, max = 900 }'),
    "moved": population("B", 'stream = 2\nparams.I_e = "uniform(400, 900)"') + population("A", "stream = 1"),
    "lesion": '[[projection]]\nsource = [1]\ntarget = [2]\nrule = "fixed_indegree"\nindegree = 3\n'
    "weight = 900\ngain.set = [{ source = [1], target = [2], weight = [0] }]\n",
    "small-weights": FEW + 'weight = "1000 * uniform() ** 9"\n',
    "digits": sampled(
        "iaf_psc_exp",
        "",
        "I_syn_ex",
        'indegree = 10000\nweight = { distribution = "uniform", min = 0, max = 1000 }',
    ),
    "charge": sampled("iaf_psc_alpha", "tau_m = 1e6, tau_syn_ex = 0.2", "V_m"),
    "series": sampled("iaf_cond_alpha", "tau_syn_ex = 0.02", "V_m"),
    "reset": sampled("aeif_cond_exp", "Delta_T = 0.5, V_reset = -40, t_ref = 5, V_m = -10", "w"),
    "conductances": sampled("iaf_cond_exp", "", "V_m")
    + "".join(
        f'[[stimulus]]\nmodel = "poisson_generator"\ntarget = "S"\nrate = {rate}\nweight = {weight}\n'
        for rate, weight in [(8000, 5e5), (4000, -1e6)]
    ),
    "cut": FEW
    + "weight = 300\n"
    + "gain.set = [{ source = { first = 1, last = 18 }, target = { first = 1, last = 36 }, weight = 0 }]\n",
}
SCRIPT = """import nest
from nest.math import redraw
from nest.random import normal
neurons = nest.Create("iaf_psc_exp", {}, params={{"I_e": 700.0}})
nest.Connect(neurons[:9], nest.Create("spike_recorder"))
{}
nest.Simulate(10)
{}
nest.Simulate(10)
"""
ADAPTING = "more = nest.Create('aeif_cond_alpha', 99, params={'I_e': 2000.0}); nest.Connect(neurons, more)"
SCRIPTS = {
    "script-mask": (
        "positions=nest.spatial.grid([4, 4], edge_wrap=True)",
        "nest.Connect(neurons, neurons, {'rule': 'pairwise_bernoulli', 'p': 1.0, "
        "'mask': {'circular': {'radius': 3.0}}, 'allow_oversized_mask': True}, {'weight': 30.0})",
        "neurons.I_e = 800.0",
    ),
    "script-gain": (
        9,
        "nest.Connect(neurons, neurons, syn_spec={'synapse_model': 'stdp_synapse', 'weight': 2.0})",
        "nest.GetConnections(neurons[0], neurons[1]).weight = 80.0",
    ),
    "script-set": (
        9,
        "sink = nest.Create('iaf_psc_exp'); nest.Connect(neurons, sink, syn_spec={'weight': 10.0}); "
        "nest.Connect(neurons, neurons, syn_spec={'synapse_model': 'stdp_synapse', 'weight': 2.0})",
        "nest.GetConnections(neurons, sink).weight = [100.0 + i for i in range(9)]; "
        "nest.GetConnections(synapse_model='stdp_synapse').weight = 80.0",
    ),
    "script-cut": (9, "nest.Connect(neurons, neurons)", "nest.GetConnections(neurons, neurons).weight = 0.0"),
    "script-reset": (9, ADAPTING, "more.set(V_reset=-46.0, Delta_T=0.2)"),
    "script-series": (9, ADAPTING, "more[70].tau_syn_ex = 0.1; nest.Simulate(2); more[70].tau_syn_ex = 0.2"),
    "script-current": (9, ADAPTING, "more.I_e = 900.0; more[70].tau_syn_ex = 3.0"),
}
LEFT_OUT = {"script-redraw": ["checkpoints"]}  # They take megabytes.
made_by = {}


def call(release, command, *words, out):
    subprocess.run([RELEASES / release / "bin/spikemux", command, *words, "--out", out], check=True)
    made_by[out] = release


def run(release, name, text):
    Path("model.toml").write_text(text)
    call(release, "run", "model.toml", "--threads", "1", out=name)


def script(release, name, text):
    Path("script.py").write_text(text)
    places = {"PATH": f"{RELEASES}/{release}/bin:/usr/bin", "PYTHONPATH": f"{RELEASES}/src{release}/python"}
    words = ["-m", "spikemux.nest", "--out", "kept", "--threads", "1", "script.py"]
    subprocess.run([sys.executable, *words], env=places, check=True)
    shutil.move("kept/run-1", name)
    shutil.rmtree("kept")
    made_by[name] = release


def make_all():
    for name, text in MODELS.items():
        run("070" if name == "populations" else "071", name, NEURONS + text)
    for name, parts in SCRIPTS.items():
        script("071", name, SCRIPT.format(*parts))
    Path("edges.csv").write_text("a,1,2,900,1\nlabel,source,target,weight,delay\nz,1,3,900,1\n")
    run(
        "051",
        "edges",
        NEURONS.replace("positions", "#").replace('"uniform(400, 900)"', "700")
        + '[[projection]]\nrule = "from_file"\nfile = "edges.csv"\n',
    )
    run("070", "redraw", NEURONS.replace("uniform(400, 900)", NESTED))
    # Only for many neurons does a script log an expression, and not its values.
    script("070", "script-redraw", SCRIPT.format(30000, "", f"neurons.I_e = {NESTED}"))
    for release, origin, change in [
        ("071", "twins", "stimulus.1.delay=0.1"),
        ("071", "cut", "projection.0.gain=0.5"),
        ("071", "script-gain", "projection.0.gain=0.5"),
        ("071", "script-mask", "projection.0.gain=0.5"),
        ("070", "redraw", "population.E.params.I_e=700"),
    ]:
        call(release, "branch", origin, "--duration", "30", "--set", change, out=f"{origin}-branch")
    change = "projection.0.gain={ set = [{ source = 1, target = { first = 1, last = 36 }, weight = 0 }] }"
    Path("model.toml").write_text(NEURONS + FEW + "weight = 300\ngain = 0.5\n" + LEARNING + "weight = 50\n")
    start = ("--set", "population.E.params.V_m=-60")
    call("071", "run", "model.toml", "--threads", "1", *start, out="halved")
    for name, words in [
        ("cut", ["--set", change]),
        ("repeat", ["--model", "model.toml", *start]),
        ("gains", ["--set", "projection.0.gain=2", "--set", "projection.1.gain=0.5"]),
    ]:
        call("071", "branch", "halved", "--duration", "30", *words, out=f"halved-{name}")
    change = "population.E.params.V_m=-70 + redraw(redraw(normal(), min=0) + normal(), min=1)"
    call("070", "branch", "redraw", "--duration", "30", "--set", change, out="redraw-set")
    script("070", "script-070", SCRIPT.format(9, "", "neurons.I_e = 800.0"))
    call("070", "branch", "script-070", "--duration", "30", out="script-070-branch")
    del made_by["script-070"]
    for name in "script-set", "script-cut":
        call("071", "branch", name, "--duration", "30", out=f"{name}-longer")
        del made_by[name]
    call("071", "branch", "script-set", "--duration", "20", out="script-set-stepless")
    call("081", "branch", "script-set-stepless", "--duration", "30", out="script-set-divided")
    call("080", "branch", "script-set-stepless", "--duration", "30", out="script-set-divided-080")
    names = [f"--set={key}=sink" for key in ("population.1.name", "projection.0.target")]
    call("081", "branch", "script-set-stepless", "--duration", "30", *names, out="script-set-renamed")
    call("081", "branch", "script-set-longer", "--duration", "40", out="script-set-further")
    for at in 0, 1:
        change = f"projection.{at}.gain=0.5"
        call(
            "071", "branch", "script-set-longer", "--duration", "40", "--set", change, out=f"script-set-{at}"
        )


def make_a_dropped_gain():
    """No script takes part, and the first run is gone."""
    Path("plain.toml").write_text(NEURONS + LEARNING + "weight = 50\n")
    run("071", "doubled", Path("plain.toml").read_text() + "gain = 2\n")
    call("071", "branch", "doubled", "--model", "plain.toml", out="undoubled")
    shutil.rmtree("doubled")
    call("081", "branch", "undoubled", "--duration", "30", out="undoubled-branch")
    del made_by["doubled"]


def make_those_of_080():
    run("080", "delayed", NEURONS + MODELS["twins"])
    for name, changes in [("shifted", ["0.delay=2"]), ("silent", ["0.delay=2", "1.rate=0"])]:
        words = [f"--set=stimulus.{each}" for each in changes]
        call("080", "branch", "delayed", "--duration", "30", *words, out=f"delayed-{name}")
    call("080", "branch", "delayed-shifted", "--duration", "35", out="delayed-longer")
    hub = 'source = "E"\ntarget = "S"\nrule = "pairwise_bernoulli"\np = "target_index < 1"\nweight = 2e4\n'
    run("071", "hub", NEURONS + population("S", "", "iaf_cond_exp") + "[[projection]]\n" + hub)
    call("080", "branch", "hub", "--duration", "30", out="hub-branch")
    call("080", "run", "model.toml", "--resume", "--duration", "30", out="hub")
    call("080", "run", "model.toml", "--threads", "1", out="new-hub")
    call("080", "branch", "new-hub", "--duration", "30", out="new-hub-branch")
    del made_by["new-hub"]


with tempfile.TemporaryDirectory() as scratch:
    os.chdir(scratch)
    make_all()
    make_those_of_080()
    make_a_dropped_gain()
    continued = {}
    for name, release in made_by.items():
        if name in (sys.argv[2:] or made_by):
            shutil.rmtree(HERE / name, ignore_errors=True)
            left_out = shutil.ignore_patterns("lock", "status", *LEFT_OUT.get(name, []))
            shutil.copytree(name, HERE / name, ignore=left_out)
        subprocess.run([RELEASES / release / "bin/spikemux", "resume", name, "--duration", "60"], check=True)
        continued[name] = json.loads(Path(name, "report.json").read_text())["record_digest"]
    (HERE / "continued.json").write_text(json.dumps(continued, indent=1) + "\n")
