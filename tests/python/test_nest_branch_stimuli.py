"""A branch of a kept run reaches each generator by its name, and gives each stimulus noise of its own."""

import shutil
from pathlib import Path

import pytest
import spikemux
import spikemux.nest as nest
from live_scripts import (
    no_program_is_left,  # noqa: F401
    start,
)
from spikemux.program import attempt, call

FIRST, SECOND = "stimulus.poisson_generator_1", "stimulus.poisson_generator_2"


def keep(folder, *trials):
    """Each of two generators drives five parrots, with its rate of each trial."""
    start(folder / "kept")
    parrots = nest.Create("parrot_neuron", 10)
    nest.Connect(parrots, nest.Create("spike_recorder"))
    generators = [nest.Create("poisson_generator") for _ in range(2)]
    nest.Connect(generators[0], parrots[:5])
    nest.Connect(generators[1], parrots[5:])
    for rates in trials:
        generators[0].rate, generators[1].rate = rates
        nest.Simulate(100)
    nest.ResetKernel()
    return folder / "kept/run-1"


def trains(origin, out, *options, until=1000):
    """Of both groups in the branch's last 500 ms, as pairs of a step and a parrot's place."""
    call("branch", origin, "--out", out, "--duration", str(until), *options)
    text = call("spikes", out, "--format", "gdf", "--from", str(until - 500))
    groups = set(), set()
    for neuron, time in map(str.split, text.splitlines()):
        group, place = divmod(int(neuron) - 1, 5)
        groups[group].add((round(float(time) * 10), place))
    return groups


def assert_unrelated(first, second, lag=0):
    common = first & {(step - lag, place) for step, place in second}
    assert min(len(first), len(second)) > 50 and len(common) < 10


def test_another_stream_gives_a_generator_other_noise(tmp_path):
    origin = keep(tmp_path, (50, 50))
    plain = trains(origin, tmp_path / "plain")
    one, other = (trains(origin, tmp_path / n, "--set", f"{FIRST}.stream={n}") for n in ("1001", "1002"))
    assert_unrelated(one[0], other[0])
    assert_unrelated(one[0], plain[0])
    assert one[1] == other[1] == plain[1]

    model = spikemux.Model.load(tmp_path / "plain/model/model.toml")
    model.document["stimulus"][0]["stream"] = 1001
    model.save(tmp_path / "edited.toml")
    assert trains(origin, tmp_path / "edited", "--model", tmp_path / "edited.toml") == one

    again = trains(tmp_path / "1001", tmp_path / "again", "--set", f"{FIRST}.stream=1002", until=2000)
    assert again == trains(tmp_path / "1002", tmp_path / "on", until=2000)


def test_the_kept_runs_own_file_undoes_no_change_of_the_script(tmp_path):
    origin = keep(tmp_path, (50, 50), (60, 50))
    done = attempt("branch", origin, "--out", tmp_path / "b", "--model", origin / "model/model.toml")
    assert done.returncode == 2 and "what the script changed" in done.stderr


def test_the_stream_of_another_generator_is_refused(tmp_path):
    origin = keep(tmp_path, (50, 50), (60, 60), (70, 70))
    done = attempt(
        "branch", origin, "--out", tmp_path / "b", "--duration", "400", "--set", f"{FIRST}.stream=5"
    )
    assert done.returncode == 2 and "stream 5 already" in done.stderr


def test_an_added_stimulus_copies_no_generator(tmp_path):
    origin = keep(tmp_path, (0, 50), (0, 60), (0, 70), (0, 50))
    trains(origin, tmp_path / "plain")
    model = spikemux.Model.load(tmp_path / "plain/model/model.toml")
    draws = model.document["stimulus"][-1]["draws"]
    assert draws["stream"] == len(model.document["stimulus"])
    model.add_stimulus("poisson_generator", "parrot_neuron_1", neurons=[1, 2, 3, 4, 5], rate=50.0, delay=1.0)
    model.save(tmp_path / "more.toml")
    added, own = trains(origin, tmp_path / "more", "--model", tmp_path / "more.toml")
    assert_unrelated(added, own, lag=round(draws["start"] * 10))
    done = attempt("plan", tmp_path / "more.toml")
    assert done.returncode == 2 and "the same random numbers" in done.stderr


def test_a_silent_generator_that_is_turned_on_copies_no_other(tmp_path):
    assert_unrelated(*trains(keep(tmp_path, (0, 50)), tmp_path / "on", "--set", f"{FIRST}.rate=50"))


@pytest.mark.parametrize("trials", [2, 3, 4])
def test_a_generator_keeps_its_name_through_changes(tmp_path, trials):
    origin = keep(tmp_path, *((50 + nth, 50 + nth) for nth in range(trials)))
    for silent, name in enumerate((FIRST, SECOND)):
        groups = trains(origin, tmp_path / name, "--set", f"{name}.rate=0")
        assert not groups[silent] and groups[1 - silent]


@pytest.mark.parametrize(
    ("name", "reason"),
    [("new-stream", "no new random numbers from its stream"), ("turned-on", "another one's draws")],
)
def test_a_stored_branch_with_unasked_noise_goes_on_only_when_accepted(tmp_path, name, reason):
    run = shutil.copytree(Path(__file__).parents[1] / "data/branches-0.7.1" / name, tmp_path / "run")
    call("spikes", run)
    for command in ("branch", run, "--out", tmp_path / "branch"), ("resume", run):
        done = attempt(*command, "--duration", "300")
        assert done.returncode == 2 and reason in done.stderr
    for command in ("branch", run, "--out", tmp_path / "branch"), ("resume", run):
        call(*command, "--duration", "300", "--accept-earlier-results")
    call("compare", run, tmp_path / "branch")


@pytest.mark.parametrize("changed", [0, 1])
def test_equal_generators_that_part_have_a_name_each(tmp_path, changed):
    start(tmp_path)
    parrots, generators = (
        nest.Create("parrot_neuron", 10),
        nest.Create("poisson_generator", 2, {"rate": 50.0}),
    )
    nest.Connect(parrots, nest.Create("spike_recorder"))
    nest.Connect(generators, parrots[::5], "one_to_one")
    nest.Simulate(100)
    generators[changed].rate = 60.0
    nest.ResetKernel()
    for silent, name in enumerate((FIRST, SECOND)):
        groups = trains(tmp_path / "run-1", tmp_path / name, "--set", f"{name}.rate=0")
        assert not groups[silent] and groups[1 - silent]


def test_a_generator_that_is_armed_again_keeps_its_name(tmp_path):
    start(tmp_path)
    parrots = nest.Create("parrot_neuron", 10)
    nest.Connect(parrots, nest.Create("spike_recorder"))
    generators = [nest.Create("poisson_generator", params={"rate": 50.0, "stop": 20.0}) for _ in range(2)]
    nest.Connect(generators[0], parrots[:5])
    nest.Connect(generators[1], parrots[5:])
    for trial in range(4):
        nest.Simulate(50)
        generators[1 - trial % 2].origin = nest.biological_time
    nest.ResetKernel()
    first, second = trains(tmp_path / "run-1", tmp_path / "b", "--set", f"{FIRST}.stop=1000")
    assert first and not second
