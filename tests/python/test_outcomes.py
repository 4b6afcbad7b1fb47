"""The package passes on how a command ended, and what it said of its result."""

import shutil
import signal
import warnings
from concurrent.futures import ThreadPoolExecutor

import pytest
import spikemux


@pytest.fixture
def ignored_children():
    before = signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    yield
    signal.signal(signal.SIGCHLD, before)


def test_a_failure_is_one_although_sigchld_is_ignored(network, tmp_path, ignored_children):
    with pytest.raises(spikemux.InputError, match="nonsense"):
        spikemux.run(network, tmp_path / "bad", set={"population.E.model": "nonsense"})
    run = spikemux.run(network, tmp_path / "run")
    with pytest.raises(spikemux.InputError, match="nonsense"):
        run.weights("nonsense")
    assert not spikemux.compare(run, spikemux.run(network, tmp_path / "other", seed=4))
    assert signal.getsignal(signal.SIGCHLD) == signal.SIG_IGN
    with ThreadPoolExecutor() as pool, pytest.raises(spikemux.SpikemuxError, match="SIGCHLD"):
        pool.submit(run.weights, "nonsense").result()


def test_readers_say_that_a_run_has_not_finished(network, tmp_path):
    def stop_once_saved(status):
        if status.last_saved_step > 0:
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        spikemux.run(network, tmp_path / "run", duration=1e8, checkpoint_every=1000, progress=stop_once_saved)
    run = spikemux.Run(tmp_path / "run")
    for read in (
        lambda: run.spikes(to_ms=10),
        lambda: run.weights("learning"),
        lambda: run.export(tmp_path / "spikes", "text", to_ms=10),
        lambda: spikemux.compare(run, run),
    ):
        with pytest.warns(UserWarning, match="the run has not finished"):
            read()
    with warnings.catch_warnings(action="error"):
        assert len(spikemux.run(network, tmp_path / "finished").spikes()) > 0


def test_an_earlier_report_is_not_the_runs(network, tmp_path):
    run = spikemux.run(network, tmp_path / "run")
    shutil.copy(run.folder / "report.json", tmp_path)
    spikemux.resume(run, duration=300)
    shutil.copy(tmp_path / "report.json", run.folder)
    with pytest.raises(spikemux.InputError, match="no report"):
        run.report()
