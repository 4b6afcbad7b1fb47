"""A script runs as it does under plain Python."""

import os

import pytest
from script_commands import python, run_text

NETWORK = """
import spikemux.nest as nest
def count():
    recorder = nest.Create("spike_recorder")
    nest.Connect(nest.Create("iaf_psc_exp", params={"I_e": 500.0}), recorder)
    nest.Simulate(100)
    return recorder.n_events
"""


@pytest.mark.parametrize(
    "writing", ["json.dump(spikes, file)", "print(spikes, file=file)", "csv.writer(file).writerow([spikes])"]
)
def test_a_file_that_the_script_leaves_open_gets_its_text(writing, tmp_path):
    text = f"import csv, json\n{NETWORK}\nspikes = count()\nfile = open('result', 'w')\n{writing}"
    assert run_text(text, folder=tmp_path).returncode == 0
    assert (tmp_path / "result").read_text().strip() == "6"


def test_an_exit_handler_can_pickle_the_scripts_classes(tmp_path):
    text = """
import atexit, collections, pickle
Result = collections.namedtuple("Result", "spikes")
atexit.register(lambda: print(pickle.loads(pickle.dumps(Result(count())))))
"""
    result = run_text(NETWORK + text, folder=tmp_path)
    assert (result.stdout, result.stderr) == ("Result(spikes=6)\n", "")


def test_a_spawned_worker_can_return_the_scripts_classes(tmp_path):
    text = """
import collections, multiprocessing
from concurrent.futures import ProcessPoolExecutor
Result = collections.namedtuple("Result", "spikes")
def trial():
    return Result(count())
if __name__ == "__main__":
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        print(pool.submit(trial).result())
"""
    assert run_text(NETWORK + text, folder=tmp_path).stdout == "Result(spikes=6)\n"


def test_a_script_has_the_names_that_python_gives_it(tmp_path):
    text = """
print(sorted((name, type(value).__name__) for name, value in globals().items()))
import sys
print(__file__, __name__, sys.argv, sys.path[0], vars(sys.modules["__main__"]) is globals())
"""
    result = run_text(text, folder=tmp_path)
    assert (result.returncode, result.stdout) == (0, python("script.py", folder=tmp_path).stdout)


@pytest.mark.parametrize("working_folder", [".", "project"])
def test_a_script_gets_its_own_modules_whatever_their_names(working_folder, tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", os.environ.get("PYTHONPATH") or os.devnull)  # An empty one means ".".
    names = ("statistics", "resource", "filecmp", "tomllib")
    (project := tmp_path / "project").mkdir()
    for name in names:
        (project / f"{name}.py").write_text("print(__name__)")
    (project / "run.py").write_text(f"import {', '.join(names)}\n{NETWORK}\nprint(count())")
    result = python("-m", "spikemux.nest", project / "run.py", folder=tmp_path / working_folder)
    assert (result.stdout.split(), result.stderr) == ([*names, "6"], "")


@pytest.mark.parametrize("method", ["spawn", "forkserver"])
def test_a_worker_gets_the_scripts_own_modules_whatever_their_names(method, tmp_path):
    (project := tmp_path / "project").mkdir()
    for name in ("uuid", "tomllib", "resource"):
        (project / f"{name}.py").write_text("own = 1")
    (project / "run.py").write_text(f"""import uuid, nest, tomllib, resource, multiprocessing
from concurrent.futures import ProcessPoolExecutor
{NETWORK}
def trial():
    return count(), nest.memory_size > 0, uuid.own + tomllib.own + resource.own, __import__("uuid") is uuid
if __name__ == "__main__":
    with ProcessPoolExecutor(1, multiprocessing.get_context("{method}")) as pool:
        print(*pool.submit(trial).result())
""")
    result = python("-m", "spikemux.nest", project / "run.py", folder=tmp_path)
    assert (result.stdout, result.stderr) == ("6 True 3 True\n", "")
