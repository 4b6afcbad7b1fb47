"""Drawn commands, one after the other, on changing lists of hosts. Each leaves a machine that wakes later."""

import re
import signal
import time

from cluster import Cluster, signal_all
from commands import ends, stored_duration
from lab import MODEL
from seeds import seeds


class History:
    """Machines are numbers in a cluster of spares. `members` is the present list."""

    def __init__(self, lab, draw):
        self.lab, self.draw = lab, draw
        self.cluster = Cluster(lab, 8)
        self.spares = list(self.cluster.all)
        self.members = [self.spares.pop(0) for _ in range(draw.choice([3, 3, 4]))]
        self.commands, self.sleepers = {}, []
        self.duration = 100_000_000
        self.saved = 0

    def start(self, machine, *words):
        hosts = ",".join(f"127.0.0.1:{self.cluster.ports[each]}" for each in self.members)
        place = ("--hosts", hosts, "--host-index", self.members.index(machine), "--secret-file", "secret")
        folder = self.cluster.folders[machine]
        first = ("run", MODEL, "--audit", "--out") if self.saved == 0 else ("resume",)
        self.commands[machine] = self.lab.start(*first, folder, *place, *words, folder=folder)

    def perhaps_wake(self, chance):
        for sleeper in [each for each in self.sleepers if self.draw.random() < chance]:
            print(sleeper.folder, "wakes")
            self.sleepers.remove(sleeper)
            signal_all(sleeper, signal.SIGCONT)
            time.sleep(0.5)

    def start_all(self, *options):
        print("starts", self.members, *options)
        self.commands = {}
        self.perhaps_wake(0.3)
        for machine in self.draw.sample(self.members, len(self.members)):
            self.start(machine, *options, "--processes", len(self.members))
            time.sleep(self.draw.choice([0, 0, 0.3]))

    def expect_saves(self):
        for command in self.commands.values():
            command.when_saved_again()
            assert stored_duration(self.lab, command.folder) == str(self.duration)
        for command in self.commands.values():
            assert all(
                int(step) >= self.saved for step in re.findall(r"going on from step (\d+)", command.log)
            )
        assert all(command.process.poll() is None for command in self.commands.values())

    def run_a_command(self):
        draw = self.draw
        ending = draw.choice(["crash", "crash", "eviction"])
        options = (
            "--threads",
            1,
            "--checkpoint-every",
            30,
            "--evict-after",
            4 if ending == "eviction" else "never",
        )
        if self.saved == 0 or draw.random() < 0.6:
            self.duration += 1_000_000
            options += ("--duration", self.duration)
        self.start_all(*options)
        self.expect_saves()
        self.perhaps_wake(0.5)
        self.expect_saves()

        leaver = draw.choice(self.members)
        print(leaver, "falls asleep before the", ending)
        self.sleepers.append(self.commands.pop(leaver))
        signal_all(self.sleepers[-1], signal.SIGSTOP)
        others = list(self.commands.values())
        if ending == "eviction":
            others[0].when_logged("going on without")
            self.expect_saves()
        if ending == "eviction" and draw.random() < 0.5:
            self.cluster.stop(others)
        else:
            for command in others:
                command.crash()
        self.saved = max(self.lab.status(command.folder)["last_saved_step"] for command in others)

        place = self.members.index(leaver)
        self.members[place : place + 1] = [self.spares.pop(0)][: len(self.members) < 4 or draw.random() < 0.5]
        if draw.random() < 0.3:
            draw.shuffle(self.members)


@seeds(3)
def test_old_members_that_wake_disturb_no_later_command(lab, draw):
    history = History(lab, draw)
    for _ in range(2):
        history.run_a_command()
    history.start_all("--evict-after", "never")
    history.expect_saves()
    history.perhaps_wake(1)
    history.expect_saves()
    history.cluster.stop(list(history.commands.values()))
    first = history.cluster.folders[history.members[0]]
    history.saved = lab.status(first)["last_saved_step"]
    history.start_all(*lab.soon(first))
    assert not any(ends(history.commands.values()))
    assert lab.report(first)["first_step"] == history.saved
    lab.check(first)
