"""A drawn command meets a kill, a signal or a failing disk at a drawn write or sync, and is given again."""

import errno
import os
import shutil
import signal

from cluster import Cluster
from commands import ends, has_ended, hears_signals
from gates import Gates
from lab import MODEL, is_gone, until
from seeds import seeds

STORED = "@(run.json|model|machine-|checkpoints|record|report.json|trace.json)"


class Job:
    """The same command on each machine, with --resume, as a job script gives it."""

    def __init__(self, lab, draw):
        self.lab, self.draw = lab, draw
        self.cluster = Cluster(lab, draw.choice([1, 2, 2, 3]), shared_folder=draw.random() < 0.2)
        self.words = ("run", MODEL)
        self.saved = 0
        if draw.random() < 0.4:
            self.saved = 200
            self.words = ("branch", "warm")
            lab.call("run", MODEL, "--out", "warm", *lab.audit, "--duration", 20, "--processes", 2)
        if draw.random() < 0.6:
            assert not any(ends(self.start(self.draw_options(50))))
            self.saved = 500
            if len(set(self.cluster.folders)) > 1 and draw.random() < 0.5:
                print("loses", lost := draw.choice(self.cluster.folders))
                shutil.rmtree(lab.path / lost)

    def draw_options(self, duration):
        options = ("--duration", duration, "--processes", self.draw.choice([3, 4]), "--threads", 1)
        options += ("--checkpoint-every", self.draw.choice([20, "auto"]), "--trace", 2)
        return (*options, "--weights-every", self.draw.choice(["checkpoint", 30]))

    def start(self, options):
        words = (*self.words, "--resume", *self.lab.audit, *options)
        return [
            self.lab.start(*words, "--out", folder, *self.cluster.host_options(machine), folder=folder)
            for machine, folder in enumerate(self.cluster.folders)
        ]

    def crash(self, commands):
        pids = [pid for command in commands for pid in command.children()]
        for command in commands:
            command.process.kill()
        ends(commands)
        until(lambda: all(map(is_gone, pids)), "the ranks to die")

    def note_saved(self):
        """Not behind a closed gate, since `status` syncs too."""
        for folder in self.cluster.folders:
            until(lambda folder=folder: not (self.lab.status(folder) or {}).get("pids"), "the last ranks")
            self.saved = max(self.saved, (self.lab.status(folder) or {}).get("last_saved_step", 0))

    def complete(self, options):
        self.note_saved()
        commands = self.start(options)
        until(lambda: any(map(has_ended, commands)), "an end")
        assert not any(command.process.poll() for command in commands) and not any(ends(commands))
        assert self.lab.report()["first_step"] >= self.saved
        self.lab.check()


def draw_place(draw, job):
    machine, call = draw.choice(job.cluster.all), draw.choice(["sync", "sync", "write"])
    passes = draw.randrange(draw.choice([6, 20, 60]))
    return machine, (call, f"/{job.cluster.folders[machine]}/{STORED}", passes)


@seeds(10)
def test_a_command_that_is_killed_anywhere_can_be_given_again(lab, monkeypatch, draw):
    gates, job = Gates(lab, monkeypatch), Job(lab, draw)
    options = job.draw_options(90)
    for _ in range(draw.randint(1, 3)):
        machine, place = draw_place(draw, job)
        with gates.closed(*place):
            commands = job.start(options)
            until(lambda: gates.held(place[0]) or any(map(has_ended, commands)), "the gate")  # noqa: B023
            print("kills at the", place[0], "of", gates.held(place[0]))
            assert not any(command.process.poll() for command in commands)
            job.crash(commands)
        job.note_saved()
    job.complete(options)


@seeds(6)
def test_a_command_that_is_stopped_anywhere_can_be_given_again(lab, monkeypatch, draw):
    gates, job = Gates(lab, monkeypatch), Job(lab, draw)
    options = job.draw_options(90)
    machine, place = draw_place(draw, job)
    with gates.closed(*place):
        commands = job.start(options)
        until(lambda: gates.held(place[0]) or any(map(has_ended, commands)), "the gate")
        number = draw.choice([signal.SIGTERM, signal.SIGINT, signal.SIGUSR1])
        print(number.name, "at the", place[0], "of", gates.held(place[0]))
        if len(set(job.cluster.folders)) < len(commands):  # where any machine may be the one that is held
            until(lambda: all(has_ended(each) or hears_signals(each) for each in commands), "the commands")
        commands[machine].process.send_signal(number)
    assert commands[machine].end() in (0, 3)
    job.crash(commands)
    job.complete(options)


@seeds(10)
def test_a_disk_that_fails_anywhere_is_named_and_loses_nothing(lab, monkeypatch, draw):
    gates, job = Gates(lab, monkeypatch), Job(lab, draw)
    options = job.draw_options(90)
    _, place = draw_place(draw, job)
    error = draw.choice([errno.ENOSPC, errno.EDQUOT, errno.EIO])
    with gates.closed(*place, error=error):
        commands = job.start(options)
        until(lambda: any(map(has_ended, commands)), "an end")
        print("fails the", place[0], "of", gates.held(place[0]))
        for command in filter(has_ended, commands):
            assert command.end() == 0 or (command.end() == 3 and os.strerror(error) in command.log)
        job.crash(commands)
    if commands[0].end() == 0:
        lab.check()
    job.complete(options)
