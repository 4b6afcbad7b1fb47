"""Faults that change who runs: evictions, spares, returns, old images of disks and a failing witness."""

import contextlib
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from faults import Faults
from history import Refusal
from machines import Machine, Site
from processes import send, wait_until
from witness import Witness

GOING_ON = "going on from step"
PHASES = ("trying to go on", "spikemux: going on with", "replaying", GOING_ON)
MOVES = ("moving neurons", "sending learned weights ahead")


class Churn(Faults):
    """Each fault ends with a command on every machine, since a start needs them all."""

    def __init__(
        self, site: Site, seed: int, hold_s: float, timeout_s: float, witnesses: list[Witness]
    ) -> None:
        """The run has the first of the `witnesses`, if there are any."""
        super().__init__(site, seed, hold_s, timeout_s)
        self._witnesses = witnesses

    def eviction(self) -> None:
        """One or two machines sleep or crash until the run goes on without them. Then they all come back.

        They join the live run, or a stop and a resume take them back.
        """
        site = self._site
        for _ in range(self._random.choice([1, 2]) if len(site.members()) > 3 else 1):
            self._random.choice([self._oversleep, self._oversleep, self._lose])(self._any_member())
            self._random.choice([self.kill, self.pause, lambda: None])()
            site.wait_for_a_new_save()
        if self._random.random() < 0.5:
            self.stop()
        self._bring_all_back()

    def replacement(self) -> None:
        """A machine is lost with its disk. Its successor has an empty or a damaged one, or an old image."""
        machine = self._any_member()
        self._lose(machine, self._spoil)
        self._bring_all_back()

    def fault_in_an_eviction(self) -> None:
        """It strikes the vote, the build, the replay or the first steps of those that are left."""
        machine = self._any_member()
        with self._upheaval():
            self._take_down([machine], self._random.choice([self._spoil, self._image]))
            self._strike_in_a_change()
            self._wait_for_a_save_or_an_exit()
            self._bring_all_back()

    def fault_in_a_return(self) -> None:
        self._lose(self._any_member(), self._random.choice([self._spoil, self._image]))
        with self._upheaval():
            self._boot_the_absent()
            if not self._site.layout.spares:  # or no place is free
                self._strike_in_a_change()
            self._bring_all_back()

    def fault_in_a_move(self) -> None:
        """A machine is slowed until neurons begin to leave it. Then any fails. Not with spares."""
        self._slow_down(next(self._to_slow_down), self._random.choice([MOVES[:1], MOVES]))
        time.sleep(self._random.choice([0.0, 0.0, 0.01, 0.03, 0.1, 0.3]))
        if self._random.random() < 0.4:
            return self.replacement()
        self._strike()
        self._bring_all_back()

    def next_disk(self) -> None:
        """The moment that an eviction or a return has ended, all go down, and one more disk is lost."""
        site, machine = self._site, self._any_member()
        said = self._times_said(GOING_ON)
        if self._random.random() < 0.5 or site.layout.spares:
            self._take_down([machine], self._spoil)
        else:
            self._lose(machine, self._spoil)
            said = self._times_said(GOING_ON)
            self._boot_the_absent()
        wait_until(lambda: self._times_said(GOING_ON) > said, "a recovery", 0.002)
        victim = self._any_machine()
        self._black_out()
        self._spoil(victim)
        self._bring_all_back()

    def restart_without_the_evicted(self) -> None:
        """After an eviction all go down, and the others give up on a start that lacks the evicted machine."""
        site = self._site
        self._lose(self._any_member())
        self._black_out()
        self._attempt_on([machine for machine in site.machines if machine not in site.absent], "short_start")
        self._bring_all_back()

    def lost_rack(self) -> None:
        """A named rack, or else either half of the list, is destroyed at once and replaced."""
        machines, half = self._site.machines, self._site.count // 2
        racks = [machines[:half], machines[-half:]]
        if self._site.layout.racks:
            names = self._site.layout.racks.split(",")
            racks = [[machine for machine in machines if names[machine.index] == name] for name in names]
        self._destroy(self._random.choice(racks))

    def two_lost_disks(self) -> None:
        """Or only one, where the run has no third copies."""
        members = self._site.members()
        has_three = len(members) >= 4 and self._site.layout.weights_every == "checkpoint"
        self._destroy(self._random.sample(members, 1 + has_three))

    def long_split(self) -> None:
        """A cut outlasts `--evict-after`. Either side may go on, or none, and a side may lack the witness."""
        site = self._site
        seconds = float(site.layout.evict_after or 0) + self._random.uniform(0.0, 2 * self._hold_s)
        count = self._random.choice([1, site.count // 2, site.count // 2])
        with self._upheaval():
            self._partition(self._random.choice(["cut", "cut", "one_way_cut"]), seconds, count=count)
            self._bring_all_back()

    def witness_outage(self) -> None:
        with self._witnesses[0].outage(self._random), self._logged("witness_outage"):
            time.sleep(self._random.choice([1, 3]) * self._hold_s)

    def fault_without_the_witness(self) -> None:
        """A recovery or an eviction must wait for it."""
        with self._upheaval():
            with self._witnesses[0].outage(self._random), self._logged("witness_outage"):
                time.sleep(self._random.uniform(0.0, 0.5))
                if self._random.random() < 0.5:
                    self._take_down([self._any_member()], self._spoil)
                    time.sleep(float(self._site.layout.evict_after or 0))
                else:
                    self.kill()
                time.sleep(self._hold_s)
            self._wait_for_a_save_or_an_exit()
            self._bring_all_back()

    def all_disks_old(self) -> None:
        """All machines come back from images of one time, and are refused. Then the true disks are found."""
        site = self._site
        self._image_all()
        self._go_on_and_black_out()
        self._swap_disks_and_images()
        self._attempt_on(site.machines, "old_disks")
        self._swap_disks_and_images()
        self._bring_all_back()

    def old_witness(self) -> None:
        """The witness alone comes back from an image. The disks know better."""
        self._black_out()
        self._witnesses[0].take_image()
        self._go_on_and_black_out()
        self._witnesses[0].put_back()
        self._bring_all_back()

    def lost_witness(self) -> None:
        """The start is refused, and the operator adds the flag that it names."""
        self._black_out()
        self._witnesses[0].lose()
        self._attempt_on(self._site.machines, "lost_witness")
        self._bring_all_back("--new-witness")

    def moved_witness(self) -> None:
        """A resume names another witness. Images from before that, which name the first, are refused."""
        site = self._site
        self._image_all()
        self._witnesses[0].distrust()
        self._witnesses.reverse()
        former, site.witness = site.witness, self._witnesses[0].address
        self._go_on_and_black_out()
        self._swap_disks_and_images()
        site.witness = former
        self._attempt_on(site.machines, "old_disks")
        site.witness = self._witnesses[0].address
        self._swap_disks_and_images()
        self._bring_all_back()

    def _any_member(self) -> Machine:
        members = self._site.members()
        return self._random.choice([members[0], *members])

    def _upheaval(self) -> contextlib.AbstractContextManager[None]:
        """More is missing than the run must do without, so commands may exit with 3. They lose nothing."""
        return self._logged("upheaval")

    def _times_said(self, words: str) -> int:
        return sum(machine.times_said(words) for machine in self._site.machines)

    def _oversleep(self, machine: Machine) -> None:
        """The machine sleeps, or has hanging ranks, and wakes once the others have gone on."""
        site = self._site
        sleepers = self._random.choice([machine.processes(), machine.ranks()]) or machine.processes()
        exits = machine.times_said('"Exit"')
        machine.hold()
        with self._logged("eviction", machines=[machine.index]):
            send(sleepers, signal.SIGSTOP)
            site.absent.append(machine)
            site.wait_for_a_new_save()
            send([pid for pid in sleepers if pid in machine.processes()], signal.SIGCONT)
            wait_until(lambda: machine.times_said('"Exit"') > exits, "an evicted machine to leave", 0.01)
            machine.crash()

    def _take_down(self, machines: list[Machine], change: Callable[[Machine], None]) -> None:
        with self._logged("down", machines=[machine.index for machine in machines]):
            for machine in machines:
                machine.crash()
                self._site.absent.append(machine)
        for machine in machines:
            change(machine)

    def _lose(self, machine: Machine, change: Callable[[Machine], None] | None = None) -> None:
        self._take_down([machine], change or self._image)
        self._site.wait_for_a_new_save()

    def _destroy(self, machines: list[Machine]) -> None:
        with self._upheaval():
            self._take_down(machines, self._spoil)
            if self._random.random() < 0.7:
                self._wait_for_a_save_or_an_exit()
            self._bring_all_back()

    def _strike_in_a_change(self) -> None:
        words = self._random.choice(PHASES)
        said = {phase: self._times_said(phase) for phase in (words, GOING_ON)}
        wait_until(lambda: any(self._times_said(p) > count for p, count in said.items()), words, 0.002)
        time.sleep(self._random.choice([0.0, 0.0, 0.02, 0.1, 0.3]))
        self._strike()

    def _strike(self) -> None:
        faults = [self.kill, self.kill, self.crash, self.pause_machine, self.kill_launcher, self._black_out]
        self._random.choice([*faults, *([self.witness_outage] if self._witnesses else [])])()

    def _wait_for_a_save_or_an_exit(self) -> None:
        site, exits = self._site, self._times_said('"Exit"')
        if any(machine.is_up() for machine in site.machines):
            site.wait_for_a_new_save(unless=lambda: self._times_said('"Exit"') > exits)

    def _boot_the_absent(self, *flags: str) -> None:
        self._site.absent.clear()
        for machine in self._site.machines:
            if not machine.is_up():
                self._site.boot(machine, flags=flags)

    def _bring_all_back(self, *flags: str) -> None:
        self._boot_the_absent(*flags)
        self._site.wait_for_a_new_save()
        if self._witnesses:
            self._witnesses[0].is_trusted = True

    def _black_out(self) -> None:
        if self._site.disks:
            self._lose_power(self._site.machines, 0.0)
        else:
            self.crash_all()

    def _go_on_and_black_out(self) -> None:
        self._bring_all_back()
        self._site.wait_for_a_new_save()  # The first may be of a checkpoint that was there before.
        self._black_out()

    def _image_of(self, machine: Machine) -> Path:
        return self._site.root / f"image{machine.index}"

    def _image(self, machine: Machine) -> None:
        _copy(machine.folder, self._image_of(machine))

    def _image_all(self) -> None:
        self._black_out()
        for machine in self._site.machines:
            self._image(machine)

    def _swap_disks_and_images(self) -> None:
        aside = self._site.root / "aside"
        for machine in self._site.machines:
            _copy(machine.folder, aside)
            _copy(self._image_of(machine), machine.folder)
            _copy(aside, self._image_of(machine))
            _sync(machine)

    def _spoil(self, machine: Machine) -> None:
        kind = self._random.choice(["empty_disk", "empty_disk", "old_disk", "old_disk", "damaged_disk"])
        with self._logged(kind, machines=[machine.index]):
            if kind == "old_disk":
                _copy(self._image_of(machine), machine.folder)
            elif kind == "empty_disk":
                shutil.rmtree(machine.folder, ignore_errors=True)
            else:
                self._damage(machine.folder)
            _sync(machine)

    def _attempt_on(self, machines: list[Machine], name: str) -> None:
        """Resumes them all, and logs the first one's answer. One that goes on is ended at once."""
        site, begin = self._site, time.time()
        options = site.options()
        if name == "short_start":
            options[options.index("--timeout") + 1] = "1"
        logs = [site.root / f"attempt{machine.index}.log" for machine in machines]
        with contextlib.ExitStack() as stack:
            commands = []
            for machine, log in zip(machines, logs, strict=True):
                words = [machine.program, "resume", machine.folder, *options, *machine.host_options]
                output = stack.enter_context(log.open("w"))
                commands.append(subprocess.Popen(words, stderr=output, group=machine.group))
                stack.callback(commands[-1].wait)
                stack.callback(machine.crash)
            wait_until(lambda: commands[0].poll() is not None or GOING_ON in logs[0].read_text(), "an answer")
        status, text = commands[0].returncode, logs[0].read_text()
        self._log.add(Refusal(machines[0].index, begin, time.time(), name, status, text))


def _copy(source: Path, target: Path) -> None:
    """A missing source leaves no target."""
    shutil.rmtree(target, ignore_errors=True)
    if source.exists():
        subprocess.run(["cp", "-a", source, target], check=True)


def _sync(machine: Machine) -> None:
    """Only a disk of its own can lose its power."""
    if machine.folder.parent.is_mount():
        subprocess.run(["sync", "--file-system", machine.folder.parent], check=True)
