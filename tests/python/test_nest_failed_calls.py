"""A call that fails or is interrupted leaves the script's files, events and noise as they were."""

import contextlib
import errno
import io
import multiprocessing
import os
import random
import signal
import tempfile
from pathlib import Path

import numpy as np
import pytest
import spikemux.nest as nest
from detours import CHANGES, network
from interruptions import (
    ctrl_c_raises,  # noqa: F401
    interrupted,
)
from live_scripts import (
    SEEDS,
    no_program_is_left,  # noqa: F401
    start,
)
from spikemux.nest.boundary import noting_refusals
from spikemux.nest.recording import Recording


@contextlib.contextmanager
def disk_fills():
    """In the middle of the second file."""
    lines, files = Recording.lines, []

    def failing(*given):
        files.append(None)
        for line in lines(*given):
            yield line
            if len(files) == 2:
                raise OSError("no space")

    with pytest.MonkeyPatch.context() as patch, pytest.raises(OSError, match="no space"):
        patch.setattr(Recording, "lines", failing)
        yield


def recorded(folder, may_overwrite):
    """Gives what shows all results."""
    start()
    folder.mkdir()
    nest.set(data_path=str(folder), overwrite_files=may_overwrite)
    neuron = nest.Create("iaf_psc_exp", params={"I_e": 600.0})
    to_files, meter = nest.Create("spike_recorder", 2, {"record_to": "ascii"}), nest.Create("voltmeter")
    nest.Connect(neuron, to_files)
    nest.Connect(meter, neuron)
    return lambda: (
        nest.biological_time,
        to_files.n_events,
        {key: each.tolist() for key, each in meter.events.items()},
        {file.name: file.read_text() for file in folder.iterdir()},
    )


@pytest.mark.parametrize("fault", [interrupted, disk_fills])
@pytest.mark.parametrize("calls", [["Simulate"], ["Simulate"] * 2, ["Run"] * 2], ids=str)
def test_a_failed_call_changes_no_file_and_loses_no_event(calls, fault, tmp_path):
    def play(folder, fails):
        results = recorded(folder, may_overwrite=calls == ["Simulate"] * 2)
        with nest.RunManager() if "Run" in calls else contextlib.nullcontext():
            for call in (getattr(nest, name) for name in calls[:-1]):
                call(50)
            before, call = results(), getattr(nest, calls[-1])
            if fails:
                with fault():
                    call(50)
                assert results() == before
            call(50)
        return results()

    assert play(tmp_path / "failing", True) == play(tmp_path / "plain", False)


def test_a_file_that_cannot_be_begun_leaves_the_others_alone(tmp_path):
    results = recorded(tmp_path / "data", may_overwrite=True)
    nest.Simulate(50)
    before = results()
    nest.Create("spike_recorder", params={"record_to": "ascii", "label": "missing/spikes"})
    for call in (nest.Prepare, lambda: nest.Simulate(50)):
        with pytest.raises(nest.NESTError, match="missing/spikes"):
            call()
        assert results() == before


def test_a_replaced_file_keeps_its_mode_and_its_link(tmp_path):
    results = recorded(tmp_path / "data", may_overwrite=True)
    (target := tmp_path / "elsewhere").touch(0o600)
    (link := tmp_path / "data/spike_recorder-2-0.dat").symlink_to(target)
    nest.Simulate(50)
    assert link.is_symlink() and os.stat(target).st_mode & 0o777 == 0o600
    assert target.read_text() == results()[-1]["spike_recorder-3-0.dat"]


def test_a_file_that_the_script_keeps_open_shows_each_trial(tmp_path):
    results, name = recorded(tmp_path / "data", may_overwrite=True), "spike_recorder-2-0.dat"
    nest.Simulate(50)
    with open(tmp_path / "data" / name) as file:
        for duration in (100_000, 30):  # The first is longer than the old text, and than a buffer.
            began, count = results()[0], results()[1][0]
            nest.Simulate(duration)
            file.seek(0)
            times = [float(line.split()[1]) for line in file.read().splitlines()[3:]]
            assert len(times) == results()[1][0] - count and began < times[0] and times == sorted(set(times))


@pytest.mark.parametrize("nth", [1, 2])
def test_a_disk_without_room_for_a_new_text_keeps_all_files(nth, tmp_path, monkeypatch):
    """The old text may free none, if a copy shares its blocks."""

    def reserve(file, offset, size):
        sizes.append(size)
        reserved.append((file, os.fstat(file).st_ino))
        assert Path(os.readlink(f"/proc/self/fd/{file}")).parent == (tmp_path / "data").resolve()
        # The room for the call's earlier files is still held.
        assert len({*reserved}) == len(reserved) and all(
            os.fstat(each).st_ino == inode for each, inode in reserved
        )
        if len(sizes) == nth:
            raise OSError(errno.ENOSPC, "no space")

    results, sizes, reserved = recorded(tmp_path / "data", may_overwrite=True), [], []
    nest.Simulate(200)
    before = results()
    monkeypatch.setattr(os, "posix_fallocate", reserve)
    with pytest.raises(OSError, match="no space"):
        nest.Simulate(400)
    assert results() == before
    reserved.clear()
    nest.Simulate(400)
    assert sizes[-2:] == [len(text) for text in results()[-1].values()]


def test_a_full_disk_keeps_all_files_in_a_folder_that_cannot_be_written(tmp_path, monkeypatch):
    def refuse(*_, real=tempfile.TemporaryFile, **keys):
        if keys.get("dir") == folder:
            raise PermissionError(errno.EACCES, "not writable")
        return real(*_, **keys)

    class FullDisk(io.FileIO):
        def write(self, data):
            raise OSError(errno.ENOSPC, "no space")

    def opening(path, mode="r", *more, real=Path.open, **keys):
        if path.parent == folder and mode in ("ab", "wb", "r+b"):
            return FullDisk(path, mode)
        return real(path, mode, *more, **keys)

    results = recorded(folder := tmp_path.resolve() / "data", may_overwrite=True)
    nest.Simulate(200)
    before = results()[-1]
    monkeypatch.setattr(tempfile, "TemporaryFile", refuse)  # A folder's mode would not stop root.
    monkeypatch.setattr(Path, "open", opening)
    with pytest.raises(OSError, match="no space"):
        nest.Simulate(400)
    assert results()[-1] == before


def test_a_folder_that_cannot_be_written_gets_the_same_new_texts(tmp_path, monkeypatch):
    def refuse(*_, real=tempfile.TemporaryFile, **keys):
        if keys.get("dir") == tmp_path.resolve() / "closed":
            raise PermissionError(errno.EACCES, "not writable")
        return real(*_, **keys)

    def texts(name):
        results = recorded(tmp_path / name, may_overwrite=True)
        nest.Simulate(200)
        nest.Simulate(50)
        return list(results()[-1].values())

    monkeypatch.setattr(tempfile, "TemporaryFile", refuse)
    assert texts("closed") == texts("open")


@pytest.mark.parametrize("function", ["posix_fallocate", "truncate"])
def test_a_kill_while_a_file_is_overwritten_leaves_one_trial_in_it(function, tmp_path):
    def play(name, durations, kills=False):
        recorded(tmp_path / name, may_overwrite=True)
        for duration in durations:
            if kills and duration == durations[-1]:
                setattr(os, function, lambda *_: os.kill(os.getpid(), signal.SIGKILL))
            nest.Simulate(duration)

    def outcome(name, *more):
        (child := multiprocessing.get_context("fork").Process(target=play, args=(name, *more))).start()
        child.join()
        return child.exitcode, (tmp_path / name / "spike_recorder-2-0.dat").read_text()

    start()
    assert outcome("killed", [200, 50], True) == (-signal.SIGKILL, outcome("plain", [200])[1])


def test_a_sigterm_while_files_are_overwritten_leaves_only_one_trial_in_them(tmp_path):
    def play(name, at_each_file):
        recorded(tmp_path / name, may_overwrite=True)
        nest.Simulate(50)
        Recording.lines = lambda *given, real=Recording.lines: at_each_file.pop()() or real(*given)
        nest.Simulate(50)

    def outcome(name, at_second_file):
        fork = multiprocessing.get_context("fork")
        (child := fork.Process(target=play, args=(name, [at_second_file, lambda: None]))).start()
        child.join()
        return child.exitcode, {file.name: file.read_text() for file in (tmp_path / name).iterdir()}

    start()
    ended = outcome("ended", lambda: signal.raise_signal(signal.SIGTERM))
    assert ended == (-signal.SIGTERM, outcome("plain", lambda: None)[1])


@pytest.mark.parametrize("end", [nest.Cleanup, nest.ResetKernel])
def test_a_file_that_is_renamed_after_prepare_gets_the_later_events(end, tmp_path):
    results = recorded(tmp_path / "data", may_overwrite=False)
    nest.Prepare()
    moved = (tmp_path / "data/spike_recorder-2-0.dat").rename(tmp_path / "moved")
    nest.Run(50)
    assert results()[-1] == {"spike_recorder-3-0.dat": moved.read_text()}
    end()
    assert str(moved) not in map(os.path.realpath, Path("/proc/self/fd").iterdir())


# Each is mended after the call that it was wrong for.
SLIPS = [("spikes", "rate"), ("noise", "std"), ("drift", "std"), ("shared", "rate")]


@pytest.mark.parametrize("seed", SEEDS)
def test_an_interrupted_call_with_a_wrong_value_changes_no_later_noise(seed):
    def play(slips):
        start()
        script, detours = random.Random(seed), random.Random(-seed)
        names = network() | {"nest": nest, "np": np, "pick": lambda *values: script.choice(values)}
        nest.CopyModel("sinusoidal_poisson_generator", "shared", {"individual_spike_trains": False})
        names["drift"] = nest.Create("ou_noise_generator", params={"std": 100.0, "tau": 5.0})
        names["shared"] = nest.Create("shared", params={"rate": 500.0})
        nest.Connect(names["drift"] + names["shared"], names["neurons"])
        for _ in range(4):
            name, key = detours.choice(SLIPS)
            right = names[name][0].get(key)
            if slips:
                names[name][0].set({key: 777.0})
                with interrupted():
                    nest.Simulate(10)
            names[name][0].set({key: right})
            nest.Simulate(script.choice([0.3, 4.7, 20.0]))
            for change in script.sample(CHANGES, 2):
                exec(change, names)
        nest.Simulate(20)
        return eval("recorder.events, meter.events, neurons.V_m", names)

    np.testing.assert_equal(play(slips=True), play(slips=False))


def test_the_programs_reason_arrives_although_tmpdir_is_full(monkeypatch):
    def temporary_file(*arguments, real=tempfile.TemporaryFile, **keys):
        return real(*arguments, **keys) if keys.get("dir") else open("/dev/full", "w+b", buffering=0)

    start()
    nest.Create("iaf_psc_exp", params={"I_e": np.inf})
    monkeypatch.setattr(tempfile, "TemporaryFile", temporary_file)
    with pytest.raises(ValueError, match="I_e"):
        nest.Simulate(1)


def test_a_refusal_is_given_and_noted_although_all_folders_are_full(monkeypatch):
    start()
    nest.Create("iaf_psc_exp", params={"I_e": np.inf})
    monkeypatch.setattr(tempfile, "TemporaryFile", lambda **_: io.FileIO(os.devnull, "w+"))
    with noting_refusals() as refusals, contextlib.suppress(Exception):
        nest.Simulate(1)
    assert "I_e" in str(list(refusals))
