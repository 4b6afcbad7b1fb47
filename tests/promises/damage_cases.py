"""Damage to every kind of file in a finished run's folder, one file at a time; and to a growing record."""

import random
import re
import shutil
import signal
from collections.abc import Callable, Iterator
from pathlib import Path

from client import Claim, Claims, Client, statuses
from processes import send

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


def _prepare_machines(client: Client) -> None:
    """The witness follows the secret, and so is put back with the disks after each harm."""
    _prepare(client)
    (client.root / "disks").mkdir()
    (client.root / client.secret).rename(client.root / "disks/secret")
    client.secret = "disks/secret"


def _run_with_brief_checkpoints(do: Callable[[str], object], folder: str) -> None:
    """The folder gets an anchor, a link and two brief checkpoints."""
    do(f"{RUN.replace('60', '9')} --out {folder} --processes 3")
    do(f"resume {folder} --duration 60 --checkpoint-every 9 --weights-every 600")


def _run_with_slices(do: Callable[[str], object], folder: str) -> None:
    do(f"{RUN.replace('21', '9')} --out {folder} --processes 3 --weights-every 2checkpoints")


def _newest_of_each_kind(client: Client, folder: str) -> list[Path]:
    """Beside slices, the files of each checkpoint and link are a kind of their own."""
    files = filter(Path.is_file, client.stored(folder, "*"))
    is_brief = bool(client.stored(folder, "slices/*"))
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
    _prepare_machines(client)
    client.do_everywhere(f"{RUN} --out disks/run{{}}", 3)
    yield from _harm_each_disk(client)


def each_harm_on_each_disk_with_a_log(client: Client) -> Claims:
    _prepare_machines(client)
    _run_with_brief_checkpoints(lambda line: client.do_everywhere(line, 3), "disks/run{}")
    yield Claim("there is a link", len(client.stored("disks/run0", "slices/*")), slice(1, 2))
    yield from _harm_each_disk(client)


def each_harm_on_each_disk_with_slices(client: Client) -> Claims:
    _prepare_machines(client)
    _run_with_slices(lambda line: client.do_everywhere(line, 3), "disks/run{}")
    yield Claim("there is a chain", len(client.stored("disks/run0", "slices/*")), slice(2, 4))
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
    yield Claim("there is a link", len(client.stored("disks/run", "slices/*")), slice(1, 2))
    yield from _harm_the_only_disk(client)


def each_harm_on_the_only_disk_with_slices(client: Client) -> Claims:
    _prepare(client)
    _run_with_slices(client.do, "disks/run")
    yield Claim("there is a chain", len(client.stored("disks/run", "slices/*")), slice(2, 4))
    yield from _harm_the_only_disk(client)


def _harm_the_only_disk(client: Client) -> Claims:
    """Only the model's files and run.json cannot be computed again."""
    older = int(
        client.stored("disks/run", "checkpoints/step*")[-2].name.removeprefix("step").partition("-")[0]
    )
    right = [client.do(f"{reader} disks/run").output for reader in READERS]
    for damage in _damaged(client, "disks/run"):
        yield from _readers_are_right_or_fail(client, "disks/run", damage, right)
        files = client.stored("disks/run")
        command = client.do("resume disks/run --duration 70")
        if re.search(r"run\.json|model/", damage) and ".spare" not in damage:
            yield Claim(f"{damage}: refused", command.status, 2)
            yield Claim(f"{damage}: nothing is removed", client.stored("disks/run"), files)
        else:
            yield Claim(f"{damage}: the run goes on", command.words if command.status else "", "")
            first_step = client.report("disks/run")["first_step"]
            yield Claim(f"{damage}: from one of the two kept checkpoints", first_step, slice(older, 600))
            yield from client.is_right("disks/run", 70)


def _export(client: Client, reader: str) -> tuple[int, bytes | None]:
    """The exit status, and the file if it has got its name."""
    file = client.root / "export"
    file.unlink(missing_ok=True)
    status = client.do(f"{reader} disks/run --format binary --output {file.name}").status
    return status, file.read_bytes() if file.exists() else None


def binary_exports_of_damaged_folders(client: Client) -> Claims:
    """Rows of bytes have no end mark, so only the exit status and the file's name vouch for them."""
    _prepare(client)
    _run_with_brief_checkpoints(client.do, "disks/run")
    right = {reader: _export(client, reader) for reader in READERS}
    yield Claim("the intact folder is exported", [status for status, _ in right.values()], [0] * len(READERS))
    for damage in _damaged(client, "disks/run"):
        wrong = [r for r in READERS if _export(client, r) not in (right[r], (1, None), (2, None))]
        yield Claim(f"{damage}: each export is right, or fails and leaves no file", wrong, [])


def damage_to_a_growing_record(client: Client) -> Claims:
    """No recovery follows by itself. The first machine is paused meanwhile, so that the run cannot end."""
    client.use("bursting.toml")
    for machines in (1, 3):
        first = f"on{machines}-0"
        line = f"run model.toml --out on{machines}-{{}} --audit --duration 3000 --checkpoint-every 3"
        commands = client.start_everywhere(f"{line} --threads 1", machines)
        client.wait_for_a_save(first, 1000)
        pids = client.wait_for("running", first)
        send(pids, signal.SIGSTOP)
        segments = client.stored(first, "*.spikes")
        for path in segments:
            path.write_bytes(_flip(path.read_bytes() or b"1", random.Random(path.name)))
        send(pids, signal.SIGCONT)
        yield Claim("some of the record was damaged", min(len(segments), 1), 1)
        yield Claim("the run finishes", [c.finish().words for c in commands if c.status], [])
        yield Claim("after a recovery", client.report(first)["recoveries"], slice(1, 10))
        yield from client.is_right(first, 3000)


CASES = (
    damage_to_a_growing_record,
    binary_exports_of_damaged_folders,
    each_harm_on_each_disk,
    each_harm_on_each_disk_with_a_log,
    each_harm_on_each_disk_with_slices,
    each_harm_on_the_only_disk,
    each_harm_on_the_only_disk_with_a_log,
    each_harm_on_the_only_disk_with_slices,
)
