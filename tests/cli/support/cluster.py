"""Several "machines" on loopback, each with its own ports and, unless told otherwise, its own folder."""

import contextlib
import copy
import functools
import re
import shlex
import signal
import socket
import threading

from lab import ENDLESS, MODEL, is_gone, send, until
from ports import reserve_ports

PORTS_PER_MACHINE = 8


def signal_all(run, number):
    send([run.pid, *run.children()], number)


def kill_all(runs):
    pids = [pid for run in runs for pid in (run.pid, *run.children())]
    for run in runs:
        signal_all(run, signal.SIGKILL)
    until(lambda: all(map(is_gone, pids)), "all to die")


def with_shorter_list(run, *options):
    """Gives the command that `run` has printed for leaving machines out."""
    assert run.end() == 3
    _, *words = shlex.split(re.search("to leave out .* there: (.*)", run.log)[1], comments=True)
    for name in {*options[::2]} & {*words}:
        del words[words.index(name) : words.index(name) + 2]
    return run.lab.start(*words, *options, folder=run.folder, **run.surroundings)


def as_printed(run):
    """The words of the command that `run` has printed for going on."""
    assert run.end() == 3
    return shlex.split(run.log.partition("to go on: ")[2], comments=True)[1:]


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


class Cluster:
    def __init__(self, lab, machines, shared_folder=False):
        self.lab = lab
        self.all = range(machines)
        self.ports = [self.new_ports() for _ in self.all]
        self.ports_seen_by = {machine: list(self.ports) for machine in self.all}
        self.folders = ["run" if shared_folder or machine == 0 else f"disk{machine}" for machine in self.all]
        (lab.path / "secret").touch(0o600)
        (lab.path / "secret").write_text("the secret of this test\n")
        self.secret = "secret"

    def only(self, machines):
        """The same machines and folders, with a shorter list."""
        part = copy.copy(self)
        part.all = range(len(machines))
        part.folders = [self.folders[each] for each in machines]
        part.ports = [self.ports[each] for each in machines]
        part.ports_seen_by = dict.fromkeys(part.all, part.ports)
        return part

    def new_ports(self):
        return reserve_ports(PORTS_PER_MACHINE, self.lab)

    def host_options(self, machine):
        hosts = ",".join(f"127.0.0.1:{port}" for port in self.ports_seen_by[machine])
        return "--hosts", hosts, "--host-index", machine, "--secret-file", self.secret

    def start(self, machine, *words):
        return self.lab.start(*words, folder=self.folders[machine])

    def run(self, machine, *options, model=MODEL):
        out = ("--out", self.folders[machine])
        return self.start(machine, "run", model, *out, *self.lab.audit, *self.host_options(machine), *options)

    def resume(self, machine, *options):
        return self.start(machine, "resume", self.folders[machine], *self.host_options(machine), *options)

    def run_until(self, duration, *options):
        runs = [self.run(each, "--duration", duration, *options) for each in self.all]
        assert [run.end() for run in runs] == [0] * len(runs)
        return self

    def resume_until(self, duration, *options):
        runs = [self.resume(each, "--duration", duration, *options) for each in self.all]
        assert [run.end() for run in runs] == [0] * len(runs)

    def start_endless(self, processes, *options):
        layout = ("--processes", processes, "--threads", 2, "--workers", 1, "--checkpoint-every", 30)
        commands = [self.run(machine, *ENDLESS, *layout, *options) for machine in self.all]
        for command in commands:
            command.when_saved_again()
        return commands

    def when_listening(self, machines):
        """Their timeouts run by then, so a fault that is to outlast one is timed from here."""
        for machine in machines:
            until(functools.partial(is_listening, self.ports[machine]), f"machine {machine} to listen")

    def stop(self, commands):
        commands[-1].stop()
        assert [command.end() for command in commands] == [3] * len(commands)

    def finish(self, *options, at_least=0, model=MODEL):
        folders = [folder for folder in self.folders if self.lab.status(folder)]
        saved = max(at_least, *(self.lab.status(folder)["last_saved_step"] for folder in folders))
        duration = self.lab.soon(*folders)
        commands = [self.resume(machine, *duration, *options) for machine in self.all]
        assert [command.end() for command in commands] == [0] * len(commands)
        assert self.lab.report()["first_step"] >= saved
        reports = map(self.lab.report, self.folders)
        assert len({(report["record_digest"], report.get("delivery_digest")) for report in reports}) == 1
        self.lab.check(model=model)


class Cable:
    """Carries all traffic between machines 0 and 1, and can hold up what 0 sends.

    `change(offset, position, data)` gives what to pass on for a connection's bytes from `position` on.
    `offset` is 0 between the launchers.
    """

    piece = 1 << 16  # the most bytes that it passes on at a time

    def __init__(self, cluster, change=lambda offset, position, data: data):
        self.zero_to_one = threading.Event()
        self.zero_to_one.set()
        self.always = threading.Event()
        self.always.set()
        for caller, gates in ((0, (self.zero_to_one, self.always)), (1, (self.always, self.zero_to_one))):
            first = cluster.ports_seen_by[caller][1 - caller] = cluster.new_ports()
            for offset in range(PORTS_PER_MACHINE):
                server = cluster.lab.enter_context(socket.create_server(("127.0.0.1", first + offset)))
                self._in_background(
                    self._accept,
                    server,
                    cluster.ports[1 - caller] + offset,
                    gates,
                    functools.partial(change, offset),
                )

    @staticmethod
    def _in_background(function, *arguments):
        threading.Thread(target=function, args=arguments, daemon=True).start()

    def _accept(self, server, port, gates, change):
        while server.fileno() >= 0:
            with contextlib.suppress(OSError):
                near, _ = server.accept()
                try:
                    far = socket.create_connection(("127.0.0.1", port))
                except OSError:
                    near.close()
                    continue
                self._in_background(self._carry, near, far, gates[0], change)
                self._in_background(self._carry, far, near, gates[1], change)

    def _carry(self, source, sink, gate, change):
        position = 0
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(self.piece):
                gate.wait()
                sink.sendall(change(position, data))
                position += len(data)
        gate.wait()
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


class CableBetween(Cable):
    def __init__(self, cluster, one, other):
        self.works = threading.Event()
        self.works.set()
        for caller, callee in ((one, other), (other, one)):
            first = cluster.ports_seen_by[caller][callee] = cluster.new_ports()
            for offset in range(PORTS_PER_MACHINE):
                server = cluster.lab.enter_context(socket.create_server(("127.0.0.1", first + offset)))
                port, gates = cluster.ports[callee] + offset, (self.works, self.works)
                self._in_background(self._accept, server, port, gates, lambda _, data: data)
