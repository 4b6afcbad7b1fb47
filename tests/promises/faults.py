"""The faults, aimed at the processes, folders and network of one `Site`."""

import contextlib
import itertools
import random
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from history import Fault, Log, Refusal
from machines import PORTS_PER_MACHINE, Machine, Site, new_secret
from ports import reserve_ports
from processes import PATIENCE_S, listening_addresses, send, stalled, threads_of, wait_until


def _remove(folder: Path) -> None:
    shutil.rmtree(folder, ignore_errors=True)


class Faults:
    """Each public method causes one fault, ends it, and logs it under its own name."""

    def __init__(self, site: Site, seed: int, hold_s: float, timeout_s: float, clock: int = -1) -> None:
        """`clock` is the machine whose clock this is, if each has its own."""
        self._clock = clock
        self._site = site
        self._random = random.Random(seed)
        self._hold_s = hold_s
        self._timeout_s = timeout_s
        self._log = Log(site.root / "faults.jsonl")
        # In turn, since a machine that is slowed again may have the smallest share already.
        first = seed % len(site.machines)
        self._to_slow_down = itertools.cycle(site.machines[first:] + site.machines[:first])

    def kill(self) -> None:
        self._kill(1)

    def kill_several(self) -> None:
        self._kill(self._random.choice([2, len(self._site.ranks())]))

    def kill_twice(self) -> None:
        """The second crash falls into the recovery from the first."""
        self._kill(1)
        time.sleep(self._random.uniform(0.0, 0.3))
        self._kill(1)

    def storm(self) -> None:
        """One fault of any kind, and then others that do not wait for the recovery."""
        several = self._site.count > 1
        self._random.choice([self.empty_disk, self.damaged_disk] if several else [self.crash])()
        for _ in range(4):
            time.sleep(self._random.uniform(0.0, 0.4))
            self._random.choice([self.kill, self.crash, self.pause])()

    def crash_at_the_end(self, step: int) -> None:
        """One machine goes down during the final save, the others a little later, and then all resume."""
        first = self._any_machine()
        wait_until(lambda: any(first.folder.glob(f"checkpoints/step{step:010}-*")), "the last save", 0.001)
        for machine in [first, *self._site.machines]:
            time.sleep(self._random.choice([0.0, 0.003, 0.03, 0.1]))
            with self._logged("crash", machines=[machine.index]):
                machine.crash()
        self._site.boot_all()

    def kill_launcher(self) -> None:
        machine = self._any_machine()
        with self._logged("kill_launcher", machines=[machine.index]):
            ranks = machine.ranks()
            send([pid for pid in machine.processes() if pid not in ranks], signal.SIGKILL)

    def pause(self) -> None:
        self._pause_ranks(self._random.choice([1, 1, 2]), self._hold_s)

    def long_pause(self) -> None:
        self._pause_ranks(1, self._timeout_s + 2 * self._hold_s)

    def stutter(self) -> None:
        """Ranks take turns at being late by milliseconds, and one of them is killed amid that."""
        pids = self._site.ranks()
        with self._logged("stutter"):
            deadline = time.monotonic() + self._hold_s
            while time.monotonic() < deadline:
                late = [self._random.choice(pids)]
                send(late, signal.SIGSTOP)
                time.sleep(self._random.uniform(0.001, 0.02))
                send(late, signal.SIGCONT)
        self._kill(1)

    def kill_in_a_wait(self) -> None:
        """The others have used the wait for work that the recovery must undo."""
        with self._paused_briefly():
            self._kill(1)

    def stop_in_a_wait(self) -> None:
        """The others have used the wait for work that the checkpoint must not hold twice."""
        with self._logged("stop"):
            with self._paused_briefly() as others:
                send([self._random.choice(others)], signal.SIGUSR1)
            self._site.wait_for_the_end()
        self._resume_otherwise()

    def stall_threads(self) -> None:
        """Single threads lose their core for milliseconds, wherever they are, while the others go on."""
        with self._logged("stall_threads"):
            self._stall_in_turns()

    def kill_in_a_stall(self) -> None:
        self.stall_threads()
        ranks, pids = self._some_ranks(1)
        with stalled(self._random.choice(threads_of(self._site.ranks()))):
            time.sleep(self._random.uniform(0.0, 0.05))
            with self._logged("kill", ranks=ranks):
                send(pids, signal.SIGKILL)

    def stop_in_a_stall(self) -> None:
        """The checkpoint is taken while threads are late."""
        with self._logged("stop"):
            send([self._random.choice(self._site.ranks())], signal.SIGUSR1)
            self._stall_in_turns()
            self._site.wait_for_the_end()
        self._resume_otherwise()

    def damaged_log(self) -> None:
        """One machine loses its slices and every checkpoint, its copies too, but keeps its record."""
        self._crash("damaged_disk", lambda machine: self._damage_all(machine.folder / "checkpoints"))

    def fault_in_a_replay(self) -> None:
        """The second fault strikes once the replay is announced."""
        self._crash_until_a_replay("crash", self._any_machine(), "checkpoints/bases")
        self._random.choice([self.kill, self.crash, self.pause])()

    def damaged_slices(self) -> None:
        self._crash("damaged_disk", lambda machine: self._damage(machine.folder / "checkpoints" / "slices"))

    def lost_disk_in_a_replay(self) -> None:
        """A machine loses its disk, and again once it has begun to fetch its share."""
        machine = self._any_machine()
        self._crash_until_a_replay("empty_disk", machine, "")
        self._crash("empty_disk", lambda _: _remove(machine.folder), machine)

    def crash_all(self) -> None:
        """Like `stop`, this leaves the run down."""
        with self._logged("crash", machines=[machine.index for machine in self._site.machines]):
            for machine in self._site.machines:
                machine.crash()

    def crash_and_change(self) -> None:
        """All go down, and come back with another layout."""
        self.crash_all()
        self._resume_otherwise()

    def slow_machine(self) -> None:
        """One machine computes for a quarter of the time, until neurons move. A fault may strike the move."""
        self._slow_down(next(self._to_slow_down), ("moving neurons",))
        self._random.choice([self.kill, self.crash, self.pause, self.empty_disk, lambda: None])()

    def pause_machine(self) -> None:
        machine = self._any_machine()
        self._pause(machine.processes(), self._hold_s, machines=[machine.index])

    def cut(self) -> None:
        self._partition("cut", self._hold_s)

    def long_cut(self) -> None:
        self._partition(self._random.choice(["cut", "one_way_cut"]), self._timeout_s + 2 * self._hold_s)

    def one_way_cut(self) -> None:
        self._partition("one_way_cut", self._hold_s)

    def scattered_cut(self) -> None:
        """So few machines are cut off together that they are seldom neighbours."""
        count = min(self._random.choice([2, 3]), len(self._site.machines) - 1)
        self._partition(self._random.choice(["cut", "one_way_cut"]), self._hold_s, count=count)

    def resetting_cut(self) -> None:
        self._partition("cut", self._hold_s, reset=True)

    def link_cut(self) -> None:
        """Two machines cannot talk, but both reach all others."""
        a, b = self._random.sample(range(len(self._site.machines)), 2)
        self._cut("link_cut", [a, b], self._random.choice([[(a, b)], [(a, b), (b, a)]]), self._hold_s, False)

    def crash(self) -> None:
        self._crash("crash", lambda _: None)

    def power_loss(self) -> None:
        """A machine falls silent without closing its connections, and loses what it had not synced."""
        assert self._site.network is not None, "this fault needs --privileged"
        machine = self._any_machine()
        links = [(machine.index, other.index) for other in self._site.machines if other is not machine]
        with self._site.network.cut(links + [(b, a) for a, b in links]):
            self._lose_power([machine], self._hold_s)
        self._site.boot(machine)

    def blackout(self) -> None:
        """All machines lose power within a moment, so no copy can hide a missing sync."""
        self._lose_power(self._site.machines, 0.0)
        self._site.boot_all()

    def empty_disk(self) -> None:
        self._crash("empty_disk", lambda machine: _remove(machine.folder))

    def damaged_disk(self) -> None:
        self._crash("damaged_disk", lambda machine: self._damage(machine.folder))

    def old_disk(self) -> None:
        machine = self._any_machine()
        backup = self._site.root / "backup"
        self._crash("crash", lambda _: shutil.copytree(machine.folder, backup), machine)
        self._site.wait_for_a_new_save()
        self._site.wait_for_a_new_save()

        def restore(_: Machine) -> None:
            shutil.rmtree(machine.folder)
            shutil.move(backup, machine.folder)

        self._crash("old_disk", restore, machine)

    def garbage(self) -> None:
        """Random bytes to each port that the run's own processes listen on."""
        with self._logged("garbage"):
            for address in listening_addresses(self._any_machine().processes()):
                port = int(address.rpartition(":")[2])
                with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port), 5) as peer:
                    peer.sendall(self._random.randbytes(self._random.choice([3, 100, 100_000])))

    def second_command(self) -> None:
        machine = self._any_machine()
        folder, options = str(machine.folder), [*self._site.options(), *machine.host_options]
        with self._logged("second_command"):
            for command in (["run", str(self._site.model), "--out", folder], ["resume", folder]):
                self._attempt(machine, command[0], [*command, *options])

    def stranger(self) -> None:
        """A machine with the wrong secret asks to take the last one's place."""
        last = self._site.machines[-1]
        port = reserve_ports(PORTS_PER_MACHINE, self._site.held)
        hosts = ",".join([*self._site.hosts[:-1], f"127.0.0.1:{port}"])
        folder, secret = self._site.root / "stranger", new_secret(self._site.root / "wrong-secret")
        options = ["--hosts", hosts, "--host-index", str(last.index), "--secret-file", str(secret)]
        with self._logged("stranger"):
            self._attempt(last, "stranger", ["resume", str(folder), "--timeout", "1", *options])
            self._attempt(last, "stranger", ["spikes", str(folder)])

    def stop(self) -> None:
        pid = self._random.choice(self._site.ranks())
        with self._logged("stop"):
            send([pid], self._random.choice([signal.SIGINT, signal.SIGTERM, signal.SIGUSR1]))
            self._site.wait_for_the_end()
        for machine in self._site.outside:  # Its recorder would repeat its command.
            machine.crash()

    @contextlib.contextmanager
    def _logged(self, kind: str, **targets: list[int]) -> Iterator[None]:
        begin = time.time()
        try:
            yield
        finally:
            self._log.add(Fault(self._clock, begin, time.time(), kind, **targets))

    @contextlib.contextmanager
    def _paused_briefly(self) -> Iterator[list[int]]:
        """Pauses one rank, and gives the pids of the others."""
        ranks, late = self._some_ranks(1)
        others = [pid for pid in self._site.ranks() if pid not in late]
        with self._paused(late, ranks=ranks):
            time.sleep(self._random.uniform(0.05, 0.4))
            yield others

    @contextlib.contextmanager
    def _paused(self, pids: list[int], **targets: list[int]) -> Iterator[None]:
        send(pids, signal.SIGSTOP)
        with self._logged("pause", **targets):
            yield
        alive = {pid for machine in self._site.machines for pid in machine.processes()}
        send([pid for pid in pids if pid in alive], signal.SIGCONT)

    def _slow_down(self, machine: Machine, until_said: tuple[str, ...]) -> None:
        pids, said = machine.ranks(), sum(map(machine.times_said, until_said))

        def has_moved() -> bool:
            send(pids, signal.SIGSTOP)
            time.sleep(0.03)
            send(pids, signal.SIGCONT)
            return sum(map(machine.times_said, until_said)) > said

        with self._logged("slow_machine", machines=[machine.index]):
            wait_until(has_moved, "a rebalancing", 0.01)

    def _resume_otherwise(self) -> None:
        self._site.layout = self._site.layout.redrawn(self._random, len(self._site.machines))
        self._site.boot_all()

    def _attempt(self, machine: Machine, name: str, arguments: list[str]) -> None:
        begin = time.time()
        command = [str(machine.program), *arguments]
        answer = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S)
        self._log.add(Refusal(machine.index, begin, time.time(), name, answer.returncode, answer.stderr))

    def _any_machine(self) -> Machine:
        """The first machine has more duties than the others, so it is drawn more often."""
        present = [machine for machine in self._site.machines if machine not in self._site.absent]
        return self._random.choice([present[0], *present])

    def _some_ranks(self, count: int) -> tuple[list[int], list[int]]:
        pids = self._site.pids_by_rank()
        ranks = sorted(self._random.sample(sorted(pids), min(count, len(pids))))
        return ranks, [pids[rank] for rank in ranks]

    def _kill(self, count: int) -> None:
        ranks, pids = self._some_ranks(count)
        with self._logged("kill", ranks=ranks):
            send(pids, signal.SIGKILL)

    def _pause_ranks(self, count: int, seconds: float) -> None:
        ranks, pids = self._some_ranks(count)
        self._pause(pids, seconds, ranks=ranks)

    def _pause(self, pids: list[int], seconds: float, **targets: list[int]) -> None:
        with self._paused(pids, **targets):
            time.sleep(seconds)

    def _partition(self, kind: str, seconds: float, reset: bool = False, count: int | None = None) -> None:
        everyone = range(len(self._site.machines))
        side = sorted(self._random.sample(everyone, count or self._random.randrange(1, len(everyone))))
        links = [(a, b) for a in side for b in everyone if b not in side]
        self._cut(kind, side, links + [(b, a) for a, b in links if kind == "cut"], seconds, reset)

    def _cut(
        self, kind: str, side: list[int], links: list[tuple[int, int]], seconds: float, reset: bool
    ) -> None:
        assert self._site.network is not None, "this fault needs --privileged"
        with self._site.network.cut(links, reset), self._logged(kind, machines=side):
            time.sleep(seconds)

    def _crash(self, kind: str, change: Callable[[Machine], object], machine: Machine | None = None) -> None:
        machine = machine or self._any_machine()
        machine.crash()
        with self._logged(kind, machines=[machine.index]):
            change(machine)
            if kind != "crash":
                subprocess.run(["sync", "--file-system", machine.folder.parent], check=True)
            time.sleep(self._random.choice([0.0, self._hold_s]))
        self._site.boot(machine)

    def _lose_power(self, machines: list[Machine], seconds: float) -> None:
        disks = self._site.disks
        assert disks is not None, "this fault needs --privileged"
        for machine in machines:
            machine.crash()
            disks.lose_power(machine.folder.parent)
        with self._logged("power_loss", machines=[machine.index for machine in machines]):
            for machine in machines:
                disks.remount(machine.folder.parent)
            time.sleep(seconds)

    def _crash_until_a_replay(self, kind: str, machine: Machine, lost: str) -> None:
        said = machine.times_said("replaying")
        self._crash(kind, lambda _: _remove(machine.folder / lost), machine)
        saved = self._site.saved_step()

        def has_begun() -> bool:  # After a whole checkpoint there is nothing to replay.
            return machine.times_said("replaying") > said or self._site.saved_step() > saved

        wait_until(has_begun, "a replay", 0.002)

    def _stall_in_turns(self) -> None:
        threads, deadline = threads_of(self._site.ranks()), time.monotonic() + self._hold_s
        while threads and time.monotonic() < deadline:
            with stalled(self._random.choice(threads)):
                time.sleep(self._random.uniform(0.0005, 0.02))

    def _damage_all(self, folder: Path) -> None:
        self._damage(folder, 1.0)

    def _damage(self, folder: Path, share: float = 0.5) -> None:
        """Flips a bit in, or cuts short, about this share of the files."""
        for path in sorted(filter(Path.is_file, folder.rglob("*"))):
            data = bytearray(path.read_bytes())
            if data and self._random.random() < share:
                position = self._random.randrange(len(data))
                data[position] ^= 0x10
                path.write_bytes(data[: self._random.choice([position, len(data)])])
