"""A run's witness as its operator sees it: a folder or an etcd server, which can be read, imaged and harmed.

The record is read as docs/builders/formats.md describes it, without asking the program.
"""

import abc
import base64
import contextlib
import http.client
import io
import json
import random
import shutil
import signal
import struct
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from history import Log, Testimony
from machines import Site
from ports import reserve_ports
from processes import wait_until

LOOKING_S = 0.1


def _varint(data: io.BytesIO) -> int:
    (byte,) = data.read(1)
    return byte if byte < 128 else byte - 128 + (_varint(data) << 7)


def step_in(record: bytes) -> int | None:
    """The last save that it names, or None if it has moved to another place."""
    data = io.BytesIO(record[struct.calcsize("<IQQQ") :])
    data.read(8 * _varint(data))  # The members
    data.read(_varint(data))  # The place
    _varint(data)  # Whether the run has ended
    _, step, _ = struct.unpack("<QIQ", data.read(20))
    return None if _varint(data) else step


class Witness(abc.ABC):
    address: str

    def __init__(self, site: Site, name: str) -> None:
        self._site = site
        self._place = site.root / name
        self._place.mkdir()
        self._image = site.root / f"{name}-image"
        self._log = Log(site.root / "witness.jsonl")
        self._looking = threading.RLock()
        self.is_trusted = False  # Not before the run has it, nor after it was lost or put back.
        over = threading.Event()
        watcher = threading.Thread(target=self._watch, args=(over,), daemon=True)
        watcher.start()
        site.held.callback(watcher.join)
        site.held.callback(over.set)

    def distrust(self) -> None:
        with self._looking:
            self.is_trusted = False

    def testify(self) -> bool:
        """Logs the step that the record names now, if it can be read."""
        with self._looking, contextlib.suppress(OSError, http.client.HTTPException):
            begin = time.time()
            if self.is_trusted and (steps := {*map(step_in, self._records())} - {None}):
                self._log.add(Testimony(-1, begin, time.time(), max(steps)))
                return True
        return False

    def take_image(self) -> None:
        """While the run is down."""
        shutil.rmtree(self._image, ignore_errors=True)
        with self._at_rest():
            shutil.copytree(self._place, self._image)

    def put_back(self) -> None:
        with self._at_rest():
            self._empty()
            shutil.copytree(self._image, self._place, dirs_exist_ok=True)

    def lose(self) -> None:
        with self._at_rest():
            self._empty()

    @abc.abstractmethod
    def outage(self, draws: random.Random) -> contextlib.AbstractContextManager[None]:
        """It takes no swap meanwhile. Where possible, it testifies before the run can reach it again."""

    @abc.abstractmethod
    def _records(self) -> list[bytes]: ...

    def _at_rest(self) -> contextlib.AbstractContextManager[object]:
        return self._looking

    def _empty(self) -> None:
        self.distrust()
        for entry in self._place.iterdir():
            shutil.rmtree(entry)

    def _watch(self, over: threading.Event) -> None:
        while not over.wait(LOOKING_S):
            self.testify()


class Folder(Witness):
    """With the site's disks, it has one of its own, which can hang or lose its power."""

    def __init__(self, site: Site, name: str) -> None:
        super().__init__(site, name)
        if site.disks:
            site.disks.add(self._place, 16)
            site.held.callback(site.disks.unmount, self._place)
        self._disk, self._place = self._place, self._place / "shared"
        self._place.mkdir()
        self._seen_at = self._place
        self.address = str(self._place)

    def outage(self, draws: random.Random) -> contextlib.AbstractContextManager[None]:
        kinds = [self._missing, self._unmounted, *([self._powerless] if self._site.disks else [])]
        return draws.choice(kinds)()

    @contextlib.contextmanager
    def _missing(self) -> Iterator[None]:
        self._seen_at = self._place.rename(self._disk / "away")
        yield
        wait_until(self.testify, "the witness's record")
        self._seen_at = self._seen_at.rename(self._place)  # also over an empty mount point

    @contextlib.contextmanager
    def _unmounted(self) -> Iterator[None]:
        with self._missing():
            self._place.mkdir()
            yield
            self._place.rename(self._disk / f"mount-point-{time.time()}")

    @contextlib.contextmanager
    def _powerless(self) -> Iterator[None]:
        """The server loses what it has not synced. Its answers are errors until it is back."""
        assert self._site.disks is not None
        self._site.disks.lose_power(self._disk)
        yield
        with self._looking:
            self._site.disks.remount(self._disk)
            self.testify()

    def _records(self) -> list[bytes]:
        heads = self._seen_at.glob("spikemux-witness-*/*-*")
        return [(head / head.name).read_bytes() for head in heads]


class Etcd(Witness):
    """One real server on loopback."""

    def __init__(self, site: Site, name: str, program: Path) -> None:
        super().__init__(site, name)
        self._program = program
        self._first_port = self._port = reserve_ports(3, site.held)
        self.address = f"etcd://127.0.0.1:{self._port}/runs"
        self._node = site.network.add_server(self._port) if site.network else None
        self._start(self._port)
        site.held.callback(self._kill)

    def outage(self, draws: random.Random) -> contextlib.AbstractContextManager[None]:
        return draws.choice([self._paused, self._crashed, *([self._cut] if self._site.network else [])])()

    @contextlib.contextmanager
    def _paused(self) -> Iterator[None]:
        """It later carries out requests that their senders have given up."""
        self._server.send_signal(signal.SIGSTOP)
        yield
        self._server.send_signal(signal.SIGCONT)

    @contextlib.contextmanager
    def _crashed(self) -> Iterator[None]:
        with self._at_rest():
            yield
            self._start(self._first_port + 2)  # where the run does not look
            wait_until(self.testify, "the witness's record")
            self._kill()

    @contextlib.contextmanager
    def _cut(self) -> Iterator[None]:
        """Only its answers are lost, so swaps take effect unbeknown to the run."""
        assert self._site.network is not None and self._node is not None
        with self._site.network.cut([(self._node, machine.index) for machine in self._site.machines]):
            yield
            self.testify()

    @contextlib.contextmanager
    def _at_rest(self) -> Iterator[None]:
        with self._looking:
            self._kill()
            yield
            self._start(self._first_port)

    def _start(self, port: int) -> None:
        clients, peers = f"http://127.0.0.1:{port}", f"http://127.0.0.1:{self._first_port + 1}"
        words = f"--listen-client-urls={clients} --advertise-client-urls={clients} --listen-peer-urls={peers}"
        words += f" --initial-advertise-peer-urls={peers} --initial-cluster=default={peers}"
        with (self._site.root / "etcd.log").open("a") as log:
            command = [self._program, *words.split()]
            self._server = subprocess.Popen(command, cwd=self._place, env={}, stdout=log, stderr=log)
        self._port = port

        def answers() -> bool:
            with contextlib.suppress(OSError, http.client.HTTPException):
                return self._records() is not None
            return False

        wait_until(answers, "etcd")

    def _kill(self) -> None:
        self._server.kill()
        self._server.wait()

    def _records(self) -> list[bytes]:
        first, end = (base64.b64encode(key).decode() for key in (b"/runs/", b"/runs0"))
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self._port, timeout=1)) as server:
            server.request("POST", "/v3/kv/range", json.dumps({"key": first, "range_end": end}))
            answer = server.getresponse()
            if answer.status != 200:
                raise OSError(f"etcd answers {answer.status}")
            pairs = json.load(answer).get("kvs", [])
        contents = (pair for pair in pairs if base64.b64decode(pair["key"]).endswith(b"/content"))
        return [base64.b64decode(pair["value"]) for pair in contents]
