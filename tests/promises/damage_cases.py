"""Damage to every kind of file in a finished run's folder, one file at a time."""

import random
import re
import shutil
from collections.abc import Callable, Iterator
from pathlib import Path

from client import Claim, Claims, Client, statuses

RUN = "run model.toml --audit --duration 60 --checkpoint-every 21 --threads 1 --timeout 20"
READERS = ("spikes", "traces --recorder V", "traces --recorder W", "weights --synapse-type learning")


def _flip(data: bytes, draws: random.Random) -> bytes:
    """Where the file has digits, one of them changes, so that a text stays well-formed."""
    digits = [found.start() for found in re.finditer(rb"\d", data)] if data.isascii() else []
    at = draws.choice(digits or range(len(data)))
    return data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :]


HARMS: dict[str, Callable[[bytes, random.Random], bytes | None]] = {
    "changed": lambda data, draws: _flip(data or b"1", draws),
    "cut short": lambda data, draws: data[: len(data) // 2],
    "emptied": lambda data, draws: b"",
    "zeroed": lambda data, draws: bytes(len(data)),
    "overwritten": lambda data, draws: draws.randbytes(len(data) + 7),
    "removed": lambda data, draws: None,
}


def _prepare(client: Client) -> None:
    client.use("bursting.toml")
    client.add_edges(distance=400, weight=300.5)


def _run_with_brief_checkpoints(do: Callable[[str], object], folder: str) -> None:
    """The folder gets an anchor, a base and two brief checkpoints."""
    do(f"{RUN.replace('60', '9')} --out {folder} --processes 3")
    do(f"resume {folder} --duration 60 --checkpoint-every 9 --weights-every 30")


def _newest_of_each_kind(client: Client, folder: str) -> list[Path]:
    """Beside bases, the files of each checkpoint and base are a kind of their own."""
    files = filter(Path.is_file, client.stored(folder, "*"))
    is_brief = bool(client.stored(folder, "bases/*"))
    return list({(is_brief and path.parent, re.sub(r"\d+", "", path.name)): path for path in files}.values())


def _damaged(client: Client, folder: str) -> Iterator[str]:
    """Harms one file, says which, and then puts all folders back."""
    draws, disks, backup = random.Random(folder), client.root / "disks", client.root / f"backup-{folder[-1]}"
    shutil.copytree(disks, backup)
    for path in _newest_of_each_kind(client, folder):
        for name, harm in HARMS.items():
            data = harm(path.read_bytes(), draws)
            path.unlink()
            if data is not None:
                path.write_bytes(data)
            yield f"{path.relative_to(disks)} {name}"
            shutil.rmtree(disks)
            shutil.copytree(backup, disks)


def _readers_are_right_or_fail(client: Client, folder: str, damage: str, right: list[str]) -> Claims:
    commands = [client.do(f"{reader} {folder}") for reader in READERS]
    wrong = [
        f"{reader}: {command.status}, {command.words}"
        for reader, command, text in zip(READERS, commands, right, strict=True)
        if command.status not in (1, 2) and (command.status, command.output) != (0, text)
    ]
    yield Claim(f"{damage}: each reader gives the right answer, or fails", wrong, [])


def each_harm_on_each_disk(client: Client) -> Claims:
    _prepare(client)
    client.do_everywhere(f"{RUN} --out disks/run{{}}", 3)
    yield from _harm_each_disk(client)


def each_harm_on_each_disk_with_a_log(client: Client) -> Claims:
    _prepare(client)
    _run_with_brief_checkpoints(lambda line: client.do_everywhere(line, 3), "disks/run{}")
    yield Claim("there is a base", len(client.stored("disks/run0", "bases/*")), slice(1, 2))
    yield from _harm_each_disk(client)


def _harm_each_disk(client: Client) -> Claims:
    right = [client.do(f"{reader} disks/run0").output for reader in READERS]
    for folder in (f"disks/run{machine}" for machine in range(3)):
        for damage in _damaged(client, folder):
            yield from _readers_are_right_or_fail(client, folder, damage, right)
            commands = client.do_everywhere("resume disks/run{} --duration 70 --timeout 5", 3)
            failures = [command.words for command in commands if command.status]
            yield Claim(f"{damage}: the run goes on", failures, [])
            if statuses(commands) == [0, 0, 0]:
                yield Claim(f"{damage}: from the last save", client.report("disks/run0")["first_step"], 600)
                yield from client.is_right("disks/run0", 70)


def each_harm_on_the_only_disk(client: Client) -> Claims:
    _prepare(client)
    client.do(f"{RUN} --out disks/run --processes 2")
    yield from _harm_the_only_disk(client)


def each_harm_on_the_only_disk_with_a_log(client: Client) -> Claims:
    _prepare(client)
    _run_with_brief_checkpoints(client.do, "disks/run")
    yield Claim("there is a base", len(client.stored("disks/run", "bases/*")), slice(1, 2))
    yield from _harm_the_only_disk(client)


def _harm_the_only_disk(client: Client) -> Claims:
    """Only the model's files and run.json cannot be computed again."""
    right = [client.do(f"{reader} disks/run").output for reader in READERS]
    for damage in _damaged(client, "disks/run"):
        yield from _readers_are_right_or_fail(client, "disks/run", damage, right)
        files = client.stored("disks/run")
        command = client.do("resume disks/run --duration 70")
        if re.search(r"run\.json|model/", damage):
            yield Claim(f"{damage}: refused", command.status, 2)
            yield Claim(f"{damage}: nothing is removed", client.stored("disks/run"), files)
        else:
            yield Claim(f"{damage}: the run goes on", command.words if command.status else "", "")
            yield from client.is_right("disks/run", 70)


CASES = (
    each_harm_on_each_disk,
    each_harm_on_each_disk_with_a_log,
    each_harm_on_the_only_disk,
    each_harm_on_the_only_disk_with_a_log,
)
