"""`python -m spikemux.nest`. Each script in tests/data/pynest has beside it what NEST 3.10 prints."""

import shlex
import shutil
import signal
import subprocess
import tomllib
from pathlib import Path

import pytest
import spikemux
from script_commands import python, run_text
from spikemux.program import program_path

SCRIPTS = sorted((Path(__file__).parents[1] / "data" / "pynest").glob("*.py"))
NETWORK = """
import sys
import nest
size = int(sys.argv[1])
neurons = nest.Create("iaf_psc_alpha", size, {"V_m": nest.random.normal(-60, 3)})
noise = nest.Create("poisson_generator", params={"rate": 9000.0})
recorder = nest.Create("spike_recorder")
nest.Connect(noise, neurons, syn_spec={"weight": 10.0})
nest.Connect(neurons[: size // 2], neurons, {"rule": "fixed_indegree", "indegree": size // 400})
nest.Connect(neurons[:100], recorder)
nest.Simulate(20)
noise.rate = 20000.0
nest.Simulate(10)
neurons.I_e = 100.0
nest.Simulate(10)
print(*recorder.events["times"][-50:].round(1), recorder.n_events)
"""


@pytest.mark.parametrize("script", SCRIPTS, ids=lambda script: script.stem)
def test_a_script_prints_what_it_prints_in_nest(script, tmp_path):
    result = python("-m", "spikemux.nest", "--processes", "2", "--threads", "2", script, folder=tmp_path)
    assert (result.returncode, result.stderr) == (0, "")
    assert result.stdout == script.with_suffix(".txt").read_text()


@pytest.mark.parametrize("script", SCRIPTS, ids=lambda script: script.stem)
def test_the_stored_output_is_that_of_nest(script, tmp_path):
    models = pytest.importorskip("nest").node_models
    if "ou_noise" in script.stem and "ou_noise_generator" not in models:
        pytest.skip("that model came with NEST 3.11")
    assert python(script, folder=tmp_path).stdout == script.with_suffix(".txt").read_text()


def test_a_refusal_names_the_feature_and_the_line_of_the_script(tmp_path):
    result = run_text("import nest\n\nnest.Create('hh_cond_exp_traub')\nprint('went on')", folder=tmp_path)
    assert (result.returncode, result.stdout) == (2, "")
    assert result.stderr.splitlines() == [
        "Traceback (most recent call last):",
        f'  File "{tmp_path / "script.py"}", line 3, in <module>',
        "    nest.Create('hh_cond_exp_traub')",
        "UnsupportedError: spikemux.nest does not support the model hh_cond_exp_traub",
    ]


@pytest.mark.parametrize(
    "line, named",
    [
        ("import nest.visualization", "nest.visualization"),
        ("import nest.lib.hl_api_types", "nest.lib"),
        ("from nest import TripartiteConnect", "nest.TripartiteConnect"),
        ("from nest.math import tan", "nest.math.tan"),
    ],
)
def test_an_import_of_what_is_lacking_is_refused_by_name(line, named, tmp_path):
    result = run_text(f"try:\n    {line}\nexcept ImportError:\n    print('caught')\n{line}", folder=tmp_path)
    assert (result.returncode, result.stdout) == (2, "caught\n")
    kind = "UnknownImport" if named == "nest.math.tan" else "UnsupportedError"  # NEST lacks that too.
    assert result.stderr.endswith(f"    {line}\n{kind}: spikemux.nest does not support {named}\n")


@pytest.mark.parametrize("code, ending", [("None", (0, "")), ("7", (7, "")), ("'why'", (1, "why\n"))])
def test_sys_exit_ends_a_script_as_in_python(code, ending, tmp_path):
    result = run_text(f"import sys\nsys.exit({code})", folder=tmp_path)
    assert (result.returncode, result.stderr) == ending


def swallowing(call, then=""):
    return f"import nest\ntry:\n    {call}\nexcept Exception:\n    print('caught')\n{then}"


@pytest.mark.parametrize(
    "call, then, named",
    [
        ("nest.Create('hh_cond_exp_traub')", "", "the model hh_cond_exp_traub"),
        ("nest.Create('iaf_psc_exp').model_id", "raise SystemExit(0)", "reading model_id of iaf_psc_exp"),
        (
            "nest.Create('hh_cond_exp_traub')",
            "print(end='', flush=True); __import__('os')._exit(0)",
            "the model hh_cond_exp_traub",
        ),
        ("import nest.visualization", "raise SystemExit(7)", "nest.visualization"),
        ("assert hasattr(nest, 'TripartiteConnect')", "1 / 0", "nest.TripartiteConnect"),
        ("nest.Install('script.py')", "nest.ResetKernel()", "the extension module script.py"),
    ],
)
def test_a_swallowed_refusal_is_listed_at_the_end(call, then, named, tmp_path):
    result = run_text(swallowing(call, then), folder=tmp_path)
    assert (result.returncode, result.stdout) == (2, "caught\n")
    assert result.stderr.endswith(f"\n  script.py:3: spikemux.nest does not support {named}\n")


@pytest.mark.parametrize("later", ["atexit.register(create)", "threading.Timer(0.2, create).start()"])
def test_a_refusal_after_the_scripts_last_line_is_listed(later, tmp_path):
    create = "create = lambda create=nest.Create: create('hh_cond_exp_traub')"
    result = run_text(f"import atexit, threading, nest\n{create}\n{later}", folder=tmp_path)
    assert result.returncode == 2
    assert result.stderr.endswith(": spikemux.nest does not support the model hh_cond_exp_traub\n")


@pytest.mark.parametrize(
    "call",
    [
        "nest.Create('no_model')",
        "nest.Create('iaf_psc_exp').set(I_syn_ex=0.0)",
        "nest.Create('iaf_psc_exp').no_key",
        "nest.Install('no_module')",
        "nest.ll_api.sr('clear')",
        "import nest.topology",
        "nest.Simulate(0.05)",
    ],
)
def test_a_script_may_catch_what_nest_raises_too(call, tmp_path):
    result = run_text(swallowing(call), folder=tmp_path)
    assert (result.returncode, result.stdout, result.stderr) == (0, "caught\n", "")


def test_the_functions_can_be_pickled(tmp_path):
    text = """import pickle, nest
for function in nest.Create, nest.Simulate, nest.CreateMask, nest.random.uniform, nest.math.exp:
    assert pickle.loads(pickle.dumps(function)) is function
with open("saved", "wb") as file:
    pickle.dump(nest.Create, file)"""
    result = run_text(text, folder=tmp_path)
    assert (result.returncode, result.stderr) == (0, "")
    notebook = "import pathlib, pickle; print(pickle.loads(pathlib.Path('saved').read_bytes()).__module__)"
    assert python("-c", notebook, folder=tmp_path).stdout == "spikemux.nest\n"


@pytest.mark.parametrize("method", ["spawn", "forkserver"])
def test_a_pickled_function_acts_on_the_kernel_that_its_worker_imports_later(method, tmp_path):
    text = f"""
import multiprocessing
def resolution(draw):
    import nest
    return nest.resolution, draw is nest.random.uniform
if __name__ == "__main__":
    import nest
    context = multiprocessing.get_context("{method}")
    with context.Pool(1, nest.SetKernelStatus, [dict(resolution=1.0)]) as pool:
        print(pool.map(resolution, [nest.random.uniform]))
"""
    result = run_text(text, folder=tmp_path)
    assert (result.returncode, result.stdout) == (0, "[(1.0, True)]\n")


def test_a_worker_has_one_kernel_with_the_options_under_both_names(tmp_path):
    text = """
import multiprocessing
import spikemux.nest
def prepare():
    spikemux.nest.resolution = 1.0
def trial(create):
    import nest
    create("iaf_psc_exp")
    nest.Simulate(2)
    print(nest.resolution, flush=True)
    nest.ResetKernel()
if __name__ == "__main__":
    with multiprocessing.get_context("spawn").Pool(1, prepare) as pool:
        pool.map(trial, [spikemux.nest.Create])
"""
    result = run_text(text, "--out", "kept", folder=tmp_path)
    assert (result.returncode, result.stdout) == (0, "1.0\n")
    assert spikemux.Run(tmp_path / "kept/run-1").report()["last_step"] == 2


def test_a_kernel_that_a_fork_server_has_preloaded_has_the_options(tmp_path):
    (tmp_path / "early.py").write_text("import spikemux.nest\nspikemux.nest.resolution = 1.0")
    text = """
import multiprocessing
def trial():
    import nest
    nest.Create("iaf_psc_exp")
    nest.Simulate(2)
    nest.ResetKernel()
if __name__ == "__main__":
    multiprocessing.set_forkserver_preload(["early"])
    with multiprocessing.get_context("forkserver").Pool(1) as pool:
        pool.apply(trial)
"""
    assert run_text(text, "--out", "kept", folder=tmp_path).returncode == 0
    assert spikemux.Run(tmp_path / "kept/run-1").report()["last_step"] == 2


def test_a_pickled_function_reaches_a_worker_beside_a_namesake_of_pythons_modules(tmp_path):
    (tmp_path / "numbers.py").write_text("SIZES = [1, 2]")
    text = """
import multiprocessing
if __name__ == "__main__":
    import nest
    worker = multiprocessing.get_context("spawn").Process(target=nest.Create, args=["iaf_psc_exp"])
    worker.start()
    worker.join()
    print(worker.exitcode)
"""
    result = run_text(text, folder=tmp_path)
    assert result.stdout == "0\n", result.stderr


@pytest.mark.parametrize("namesake", ["numpy", "spikemux"])
@pytest.mark.parametrize("target", ["create", "nest.Create"])
def test_a_worker_gets_nest_beside_a_namesake_of_a_package(namesake, target, tmp_path):
    script = tmp_path / "study/script.py"
    script.parent.mkdir()
    script.with_stem(namesake).write_text("SIZES = [1, 2]")
    script.write_text(f"""
import multiprocessing, subprocess, sys
def create(model):
    import nest
    nest.Create(model)
if __name__ == "__main__":
    import nest
    worker = multiprocessing.get_context("spawn").Process(target={target}, args=["iaf_psc_exp"])
    worker.start()
    worker.join()
    as_other_pools = "import sys; sys.path[:] = sys.argv[1:]; import nest"
    print(worker.exitcode, subprocess.call([sys.executable, "-c", as_other_pools, *sys.path]))
""")
    result = python("-m", "spikemux.nest", script, folder=tmp_path)
    assert result.stdout == "0 0\n", result.stderr


def test_a_script_beside_the_package_is_not_taken_for_a_part_of_it(tmp_path):
    shutil.copytree(Path(spikemux.__file__).parent, tmp_path / "spikemux")
    script = tmp_path / "spikemux_study.py"
    script.write_text(swallowing("nest.Create('hh_cond_exp_traub')"))
    result = python("-m", "spikemux.nest", script, folder=tmp_path)
    assert (result.returncode, result.stdout) == (2, "caught\n")
    assert "spikemux_study.py:3" in result.stderr


@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_a_refusal_that_a_worker_swallows_is_listed_too(method, tmp_path):
    text = f"""
import multiprocessing, nest
def has(name):
    return hasattr(nest, name)
if __name__ == "__main__":
    with multiprocessing.get_context("{method}").Pool(1) as pool:
        print(pool.map(has, ["TripartiteConnect"]))
"""
    result = run_text(text, folder=tmp_path)
    assert (result.returncode, result.stdout) == (2, "[False]\n")
    assert "script.py:4: spikemux.nest does not support nest.TripartiteConnect" in result.stderr


def test_an_option_accepts_any_order_of_connections(tmp_path):
    text = "import nest\na = nest.Create('iaf_psc_exp', 2)\nnest.Connect(a, a)\n"
    text += "nest.GetConnections().weight = [1, 2, 3, 4]\nprint(nest.GetConnections(a[0]).weight)"
    refused = run_text(text, folder=tmp_path)
    assert (refused.returncode, refused.stdout) == (2, "")
    assert "--any-connection-order" in refused.stderr
    assert run_text(text, "--any-connection-order", folder=tmp_path).stdout == "[1.0, 2.0]\n"


def test_what_only_the_program_refuses_leads_to_the_line_that_asked_for_it(tmp_path):
    text = "import nest\na = nest.Create('iaf_psc_exp')\nnest.Connect(a, a, syn_spec={'weight': 1e60})"
    result = run_text(text + "\nnest.Simulate(1)", folder=tmp_path)
    assert result.returncode == 2
    assert "script.py:3: a weight of 1e+60 does not fit" in result.stderr


def test_the_written_models_give_the_spikes_of_the_script(tmp_path):
    direct = run_text(NETWORK, "--out", "kept", arguments=["800"], folder=tmp_path)
    written = run_text(NETWORK, "--write-model", "m.toml", arguments=["800"], folder=tmp_path)
    assert (written.returncode, written.stdout) == (0, "")
    assert "stops at script.py:16" in written.stderr
    first = spikemux.run(tmp_path / "m.toml", tmp_path / "first", progress=False)
    second = spikemux.branch(first, tmp_path / "second", model=tmp_path / "m-2.toml", progress=False)
    assert first.status().done_step == 300
    assert len(second.spikes()) == int(direct.stdout.split()[-1]) > 100
    assert spikemux.compare(second, tmp_path / "kept" / "run-1")


@pytest.mark.parametrize("change", ["synapse.weight = 0.0", "nest.SetDefaults(model, {'alpha': 1e3})"])
def test_a_written_change_reaches_the_last_spikes(change, tmp_path):
    text = f"""
import nest
model = "stdp_pl_synapse_hom"
pre, post = nest.Create("parrot_neuron"), nest.Create("iaf_psc_delta")
nest.Connect(nest.Create("spike_generator", params={{"spike_times": [8.0, 18.5]}}), pre)
nest.Connect(pre, post, syn_spec={{"synapse_model": model, "weight": 20.0}})
nest.Connect(post, nest.Create("spike_recorder"))
synapse = nest.GetConnections(pre, post)
nest.Simulate(20)
{change}
nest.Simulate(10)
"""
    commands = run_text(text, "--write-model", "m.toml", folder=tmp_path).stderr.splitlines()[1:]
    for command in commands:
        subprocess.run([program_path(), *shlex.split(command)[1:]], cwd=tmp_path, check=True)
    assert spikemux.Run(tmp_path / f"run-{len(commands)}").spikes().steps.tolist() == [100]  # As in NEST.


def test_a_loop_of_trials_keeps_no_past_stimuli(tmp_path):
    text = """
import nest
inputs = nest.Create("poisson_generator", 5)
nest.Connect(inputs, nest.Create("iaf_psc_exp"))
for trial in range(6):
    inputs.rate = [10.0 * trial + each for each in range(5)]
    nest.Simulate(10)
"""
    assert run_text(text, "--out", "kept", folder=tmp_path).returncode == 0
    spikemux.branch(tmp_path / "kept/run-1", tmp_path / "last", progress=False)
    assert len(tomllib.loads((tmp_path / "last/model/model.toml").read_text())["stimulus"]) == 10


def test_a_model_of_any_size_is_written_as_rules(tmp_path):
    result = run_text(NETWORK, "--write-model", "m.toml", arguments=["4000000"], folder=tmp_path)
    assert result.returncode == 0, result.stderr
    assert (tmp_path / "m.toml").stat().st_size < 1500
    document = tomllib.loads((tmp_path / "m.toml").read_text())
    assert "start" not in document["stimulus"][0]["draws"]  # Any other may take twice as long to draw.
    [projection] = document["projection"]
    assert (projection["source"], projection["indegree"]) == ({"first": 1, "last": 2000000}, 10000)


def test_a_branch_restarts_only_initial_values(network, tmp_path):
    origin = spikemux.run(network, tmp_path / "origin", duration=5, progress=False)
    with pytest.raises(spikemux.InputError, match="--restart population.E.params.I_e: name an initial value"):
        spikemux.branch(origin, tmp_path / "branch", restart=["population.E.params.I_e"], progress=False)


POOL = """
import multiprocessing
import nest

def trial(current):
    nest.ResetKernel()
    neuron, recorder = nest.Create("iaf_psc_exp", params={"I_e": current}), nest.Create("spike_recorder")
    nest.Connect(neuron, recorder)
    nest.Simulate(100)
    return recorder.n_events

with multiprocessing.get_context("fork").Pool(2) as pool:
    print(pool.map(trial, [0.0, 400.0, 500.0, 600.0], 1))
"""


@pytest.mark.parametrize("options", [(), ("--out", "kept")])
def test_a_pools_workers_leave_only_the_runs_that_are_to_be_kept(options, tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    assert run_text(POOL, "--threads", "1", *options, folder=tmp_path).stdout == "[0, 3, 6, 8]\n"
    assert not list(tmp_path.glob("spikemux-*"))
    assert len(list(tmp_path.glob("kept/run-*/report.json"))) == (4 if options else 0)


@pytest.mark.parametrize("end", ["nest.Simulate(1e8)", "time.sleep(600)"])
def test_sigterm_leaves_no_runs(end, tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    text = "import os, signal, threading, time, nest\nnest.Create('iaf_psc_exp')\nnest.Simulate(1)\n"
    text += f"threading.Timer(0.5, os.kill, [os.getpid(), signal.SIGTERM]).start()\n{end}"
    assert run_text(text, "--threads", "1", folder=tmp_path).returncode == -signal.SIGTERM
    assert not list(tmp_path.glob("spikemux-*"))


def test_a_pools_workers_read_beside_the_script_and_end_by_sigterm_at_once(tmp_path):
    text = """
import multiprocessing, signal
import nest

def look(at):
    return round(neurons[at].V_m, 3), synapses[at].weight, signal.getsignal(signal.SIGTERM) == signal.SIG_DFL

neurons = nest.Create("iaf_psc_exp", 2, {"I_e": 600.0})
nest.Connect(neurons, neurons, syn_spec="stdp_pl_synapse_hom")
synapses = nest.GetConnections()
nest.Simulate(30)
with multiprocessing.get_context("fork").Pool(2) as pool:
    seen = pool.map(look, [0, 1], 1)
nest.Simulate(0)
print(seen == [look(0), look(1)], seen[0][2])
nest.Simulate(30)
"""
    result = run_text(text, "--threads", "1", folder=tmp_path)
    assert (result.returncode, result.stdout) == (0, "True True\n"), result.stderr
