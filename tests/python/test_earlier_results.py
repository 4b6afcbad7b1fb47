"""Python's readers warn of an earlier release's doubtful results, and going on takes a keyword."""

import shutil
import warnings
from pathlib import Path

import pytest
import spikemux

STORED = Path(__file__).parents[1] / "data/release-0.4.0"
DOUBT = "results of an earlier release that may be wrong"


def readers_of(run, folder):
    return [
        run.status,
        run.report,
        run.spikes,
        lambda: list(run.iter_spikes()),
        lambda: next(run.iter_spikes(batch_size=1)),
        lambda: run.weights("static_synapse"),
        lambda: run.export(folder / "spikes.gdf", "gdf"),
        lambda: run.plot(folder / "plot.svg"),
        lambda: spikemux.compare(run, run),
    ]


def test_every_reader_of_a_doubtful_run_and_of_its_branch_warns(tmp_path):
    old = spikemux.Run(shutil.copytree(STORED / "resampled", tmp_path / "old"))
    with pytest.raises(spikemux.InputError, match=DOUBT):
        spikemux.branch(old, tmp_path / "new", duration=300)
    new = spikemux.branch(old, tmp_path / "new", duration=300, accept_earlier_results=True)
    for run in old, new:
        for read in [*readers_of(run, tmp_path), lambda run=run: run.traces("W")]:
            with pytest.warns(UserWarning, match=DOUBT):
                read()
        with pytest.warns(UserWarning, match=DOUBT):
            assert run.report()["earlier_results"] == run.status().earlier_results != ""


def test_a_doubtful_run_is_resumed_with_the_keyword(tmp_path):
    folder = shutil.copytree(STORED / "trained", tmp_path / "run")
    with pytest.raises(spikemux.InputError, match=DOUBT):
        spikemux.resume(folder, duration=50)
    run = spikemux.resume(folder, duration=50, accept_earlier_results=True)
    with pytest.warns(UserWarning, match=DOUBT):
        assert run.report()["last_step"] == 500


def test_no_reader_of_a_safe_run_warns(tmp_path):
    with warnings.catch_warnings():
        warnings.simplefilter("error")
        for read in readers_of(spikemux.Run(STORED / "static"), tmp_path):
            read()
