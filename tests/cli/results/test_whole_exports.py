"""An export replaces a file only when it is whole, and is right whenever the run ends."""

import errno
import fcntl
import os
import resource
import signal
import subprocess
import time
from contextlib import ExitStack, contextmanager, suppress

from gates import Gates, needs_gates
from lab import MODEL, PATIENCE_S, PROGRAM, until


def without_room():
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (100, 100))


def test_a_failed_export_through_links_keeps_the_earlier_one(lab):
    lab.call("run", MODEL, "--out", "run", "--duration", 100)
    whole = lab.call("spikes", "run").stdout
    (lab.path / "scratch").mkdir()
    (lab.path / "link").symlink_to("scratch/next")
    (lab.path / "scratch/next").symlink_to("spikes")
    for earlier in None, whole:
        lab.call("spikes", "run", "--output", "link", expect=1, preexec_fn=without_room)
        files = {file.name: file.read_text() for file in lab.path.glob("scratch/spikes*")}
        assert files == ({"spikes": earlier} if earlier else {})
        lab.call("spikes", "run", "--output", "link")
    assert (lab.path / "link").is_symlink() and (lab.path / "link").read_text() == whole


def test_an_export_to_a_descriptor_reaches_the_open_file(lab):
    lab.call("run", MODEL, "--out", "run", "--duration", 100)
    with (lab.path / "open").open("w+") as file:
        subprocess.run(
            [PROGRAM, "spikes", lab.path / "run", "--output", "/dev/stdout"], stdout=file, check=True
        )
        file.seek(0)
        assert file.read() == lab.call("spikes", "run").stdout


def test_what_the_caller_writes_next_follows_an_export_to_its_descriptor(lab):
    lab.call("run", MODEL, "--out", "run", "--duration", 100)
    with (lab.path / "all").open("wb", buffering=0) as file:
        for name in "/dev/stdout", "/dev/fd/1", "/proc/self/fd/1":
            subprocess.run([PROGRAM, "spikes", lab.path / "run", "--output", name], stdout=file, check=True)
            file.write(b"next\n")
    assert (lab.path / "all").read_bytes() == 3 * (lab.call("spikes", "run").stdout + "next\n").encode()


def test_a_sonata_export_does_not_empty_a_descriptors_file(lab):
    lab.call("run", MODEL, "--out", "run", "--duration", 100)
    (lab.path / "all").write_text("earlier\n")
    words = [PROGRAM, "spikes", lab.path / "run", "--format", "sonata", "--output", "/dev/stdout"]
    with (lab.path / "all").open("a") as file:
        assert subprocess.run(words, stdout=file, check=False).returncode == 2
    assert (lab.path / "all").read_bytes() == b"earlier\n"


def test_an_export_to_a_descriptor_keeps_what_its_file_has(lab):
    lab.call("run", MODEL, "--out", "run", "--duration", 100)
    (lab.path / "all").write_text("earlier\n")
    with (lab.path / "all").open("a") as file:
        subprocess.run(
            [PROGRAM, "spikes", lab.path / "run", "--output", "/dev/stdout"], stdout=file, check=True
        )
    assert (lab.path / "all").read_text() == "earlier\n" + lab.call("spikes", "run").stdout


def test_an_export_may_have_the_longest_name(lab):
    lab.call("run", MODEL, "--out", "run", "--duration", 100)
    name = "x" * os.pathconf(lab.path, "PC_NAME_MAX")
    lab.call("spikes", "run", "--output", name)
    assert (lab.path / name).read_text() == lab.call("spikes", "run").stdout


@needs_gates
def test_an_export_fails_unless_its_name_is_durable(lab, monkeypatch):
    lab.call("run", MODEL, "--out", "run", "--duration", 100)
    (lab.path / "results").mkdir()
    # The first sync is that of the content.
    with Gates(lab, monkeypatch).closed("sync", "/results", passes=1, error=errno.EIO):
        assert "cannot sync" in lab.call("spikes", "run", "--output", "results/spikes", expect=1).stderr


@contextmanager
def held_at(files, start):
    """Starts a command, and holds it where it first opens one of the files."""
    leases = [os.open(file, os.O_RDONLY) for file in files]
    try:
        for lease in leases:
            fcntl.fcntl(lease, fcntl.F_SETSIG, signal.SIGURG)  # which is ignored
            fcntl.fcntl(lease, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        command = start()
        until(lambda: any(fcntl.fcntl(lease, fcntl.F_GETLEASE) != fcntl.F_WRLCK for lease in leases))
        yield command
    finally:
        for lease in leases:
            os.close(lease)


def test_a_reader_that_overlaps_the_end_of_a_run_gives_its_record(lab):
    run = lab.start_endless(1)
    run.when_saved_again()
    run.crash()
    duration = lab.soon()
    marks = lab.path.glob("run/record/saved*")
    with held_at(marks, lambda: lab.start("spikes", "run", "--to", 20, "--output", "spikes")) as reader:
        reader.process.send_signal(signal.SIGSTOP)
    lab.call("resume", "run", *duration)
    reader.process.send_signal(signal.SIGCONT)
    assert reader.process.wait(PATIENCE_S) == 0
    assert "damaged" not in reader.log
    assert (lab.path / "spikes").read_text() == lab.call("spikes", "run", "--to", 20).stdout


def test_a_reader_calls_no_report_damaged_that_a_live_run_has_removed(lab):
    lab.call("run", MODEL, "--out", "run", "--duration", 50)
    parts = lab.path.glob("run/checkpoints/*/part0.state")
    with held_at(parts, lambda: lab.start("resume", "run", "--duration", 100)):
        assert "damaged" not in lab.call("spikes", "run").stderr


def test_an_export_writes_through_no_link_that_lies_in_wait_for_its_draft(lab):
    def plant():
        os.symlink("victim", lab.path / f"spikes.{os.getpid()}.part")

    lab.call("run", MODEL, "--out", "run", "--duration", 30)
    (lab.path / "victim").write_text("mine")
    lab.call("spikes", "run", "--output", "spikes", preexec_fn=plant)
    assert (lab.path / "victim").read_text() == "mine"
    assert (lab.path / "spikes").read_text() == lab.call("spikes", "run").stdout


def test_every_answer_waits_for_a_full_pipe_that_does_not_block(lab):
    lab.call("run", MODEL, "--out", run := lab.path / "run", "--duration", 30)
    commands = [
        ("compare", run, run),
        ("verify", run),
        ("models",),
        ("--help",),
        ("--version",),
        ("stats", run),
    ]
    commands += [
        (*words, *form) for words in (("status", run), ("plan", MODEL)) for form in ((), ("--json",))
    ]
    with ExitStack() as stack:
        waiting = []
        for words in commands:
            out, into = os.pipe()
            os.set_blocking(into, False)
            filled = os.write(into, bytes(fcntl.fcntl(into, fcntl.F_GETPIPE_SZ)))
            command = stack.enter_context(subprocess.Popen([PROGRAM, *words], stdout=into))
            os.close(into)
            waiting.append((command, stack.enter_context(open(out)), filled))
        expected = [lab.call(*words).stdout for words in commands]
        time.sleep(1)  # for each to meet its full pipe
        got = [(pipe.read()[filled:], command.wait()) for command, pipe, filled in waiting]
    assert got == [(text, 0) for text in expected]


def test_an_export_waits_for_a_full_pipe_that_does_not_block(lab):
    lab.call("run", MODEL, "--out", "run", "--duration", 100)
    out, into = os.pipe()
    os.set_blocking(into, False)
    filled = os.write(into, bytes(fcntl.fcntl(into, fcntl.F_GETPIPE_SZ)))
    words = [PROGRAM, "spikes", lab.path / "run", "--output", "/dev/stdout"]
    with subprocess.Popen(words, stdout=into) as export, open(out) as pipe:
        os.close(into)
        with suppress(subprocess.TimeoutExpired):
            export.wait(5)
        assert pipe.read()[filled:] == lab.call("spikes", "run").stdout
