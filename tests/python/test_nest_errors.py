"""A script's handlers catch what they catch in NEST. errors.txt has the class that NEST 3.11 raises."""

import importlib.util
import re
from pathlib import Path

import pytest
import spikemux.nest
from single_calls import (
    fresh_kernel,  # noqa: F401
    result_of,
)
from spikemux.nest.boundary import noting_refusals


def table(name):
    lines = (Path(__file__).parents[1] / "data" / "pynest" / name).read_text().splitlines()
    can_plot = importlib.util.find_spec("matplotlib")
    return dict(line.split("  -> ") for line in lines if can_plot or not re.search("[Pp]lot|_trace", line))


ERRORS = table("errors.txt")


@pytest.fixture(autouse=True)
def without_files_or_windows(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("MPLBACKEND", "agg")


def classes_raised(call, nest):
    try:
        result_of(f"{call}; None", nest)
    except Exception as error:
        names = {each.__name__ for each in type(error).__mro__}
        return names | {"NESTError"} if isinstance(error, nest.NESTError) else names
    return {"nothing"}


@pytest.mark.parametrize("call", ERRORS)
def test_a_mistake_raises_the_class_that_it_raises_in_nest(call):
    with noting_refusals() as refusals:
        raised = classes_raised(call, spikemux.nest)
    assert raised & {ERRORS[call], "ValueError", "NESTError"} == {ERRORS[call]}
    assert not refusals


@pytest.mark.parametrize(
    "call, named",
    [
        ("nest.CopyModel('iaf_psc_exp', 'own', {'V_m': nest.random.uniform()})", "the default of V_m"),
        ("nest.SetKernelStatus({'grng_seed': 1, 'dict_miss_is_error': False})", "dict_miss_is_error"),
        ("nest.NodeCollection(np.array([[1]]))", "shape"),
        ("nest.spatial.pos.n(5)", "dimension 5"),
    ],
)
def test_what_is_no_mistake_in_nest_is_refused(call, named):
    with noting_refusals() as refusals, pytest.raises(spikemux.UnsupportedError, match=named):
        result_of(call, spikemux.nest)
    assert refusals


@pytest.mark.parametrize(
    "call", ["nest.CopyModel('iaf_psc_exp', 'own', {'V_m': M})", "a.set([{'V_m': M}] * 3)", "a.set(no=M)"]
)
def test_a_matrix_that_nest_leaves_to_numpy_is_refused(call):
    with noting_refusals() as refusals, pytest.raises(spikemux.UnsupportedError, match="shape"):
        result_of(f"M = np.ones((3, 2)); {call}", spikemux.nest)
    assert refusals


def test_the_stored_classes_are_those_of_nest():
    nest = pytest.importorskip("nest", minversion="3.11")
    assert [call for call, name in ERRORS.items() if name not in classes_raised(call, nest)] == []
