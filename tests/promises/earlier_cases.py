"""Folders that release 0.2.1 began. It also computes the reference, so all need --earlier."""

import random
import shutil
import time

from client import FAR_END, Claim, Claims, Client, statuses

RUN = "run model.toml --audit --duration 104.2 --threads 2 --workers 1"


def _use_a_model_that_needs_migration(client: Client) -> None:
    client.use("jumps.toml", recorders=False)
    client.add_edges(distance=1000, weight=0.7)


def earlier_folder_alone(client: Client) -> Claims:
    _use_a_model_that_needs_migration(client)
    client.do(f"{RUN} --out run --processes 2", client.earlier)
    client.do(f"{RUN} --out never --checkpoint-every never", client.earlier)
    client.do(f"{RUN} --out new")
    yield Claim("a new run of this model differs", client.do("compare run new").status, 1)
    before = client.fingerprint("run")
    for reader in ("spikes run", "weights run --synapse-type learning", "status run"):
        texts = [sorted(client.do(reader, program).output.splitlines()) for program in (None, client.earlier)]
        yield Claim(f"`{reader}` gives the same", *texts)
    client.do("branch run --out branch --duration 200")
    yield Claim("readers and `branch` change nothing", client.fingerprint("run"), before)
    shutil.copytree(client.root / "run", client.root / "again")
    client.do("resume run --duration 150 --processes 3")
    client.do("resume run --duration 200")
    client.do("resume never --duration 200")
    yield Claim(
        "`run --resume` refuses the file, which means another model now",
        client.do("run model.toml --out again --resume --duration 200").status,
        2,
    )
    client.do("resume again --duration 200")
    for folder in ("run", "never", "again", "branch"):
        yield from client.is_right(folder, 200, program=client.earlier)
    yield Claim(
        "the release refuses it now", client.do("resume run --duration 300", client.earlier).status, 2
    )
    for path in client.stored("run", "*.state"):
        path.unlink()
    client.do("resume run --duration 250")
    yield Claim("with no checkpoint it starts anew", client.report("run")["first_step"], 0)
    yield from client.is_right("run", 250, program=client.earlier)


def earlier_folders_on_machines(client: Client) -> Claims:
    """Each resume is the first by this version, or meets a disk that is still as the release left it."""
    _use_a_model_that_needs_migration(client)
    client.do_everywhere(f"{RUN} --out old/{{}}", 4, client.earlier)
    for name, lost, machines in (("a", 0, 4), ("b", 2, 4), ("c", None, 5), ("d", None, [1, 3])):
        shutil.copytree(client.root / "old", client.root / name)
        if lost is not None:
            shutil.rmtree(client.root / f"{name}/{lost}")
        first = f"{name}/{0 if isinstance(machines, int) else machines[0]}"
        commands = client.do_everywhere(f"resume {name}/{{}} --duration 150 --processes 5", machines)
        yield Claim(f"{machines} go on without disk {lost}", [c.words for c in commands if c.status], [])
        yield Claim("from the last save", client.report(first)["first_step"], 1042)
        yield from client.is_right(first, 150, program=client.earlier)
    shutil.rmtree(client.root / "a/0")
    shutil.copytree(client.root / "old/0", client.root / "a/0")
    client.do_everywhere("resume a/{} --duration 200", 4)
    yield Claim("an old first disk costs no step", client.report("a/0")["first_step"], 1500)
    yield from client.is_right("a/0", 200, program=client.earlier)
    client.do_everywhere("branch old/{0} --out branch{0} --duration 200", 4)
    yield from client.is_right("branch0", 200, program=client.earlier)


def crashes_in_a_migration(client: Client) -> Claims:
    _use_a_model_that_needs_migration(client)
    client.do_everywhere(f"{RUN} --out old/{{}}", 3, client.earlier)
    draws = random.Random(1)
    for attempt in range(12):
        shutil.copytree(client.root / "old", client.root / f"try{attempt}")
        commands = client.start_everywhere(f"resume try{attempt}/{{}} {FAR_END}", 3)
        for machine in draws.sample(range(3), 3):
            time.sleep(draws.uniform(0, 0.005 * attempt))
            client.crash(commands[machine], f"try{attempt}/{machine}")
        end_ms = max(client.saved_step(f"try{attempt}/{machine}") for machine in range(3)) // 10 + 50
        commands = client.do_everywhere(f"resume try{attempt}/{{}} --duration {end_ms}", 3)
        yield Claim("the run goes on", statuses(commands), [0, 0, 0])
        yield from client.is_right(f"try{attempt}/0", end_ms, program=client.earlier)


def earlier_checkpoint_as_an_anchor(client: Client) -> Claims:
    """Brief checkpoints build on the release's last one, which is replayed onto after each loss."""
    client.use("bursting.toml", recorders=False)
    client.do_everywhere(f"{RUN} --out run{{}}", 3, client.earlier)
    for lost, end_ms in ((None, 150), (0, 200), (1, 250)):
        if lost is not None:
            shutil.rmtree(client.root / f"run{lost}")
        client.do_everywhere(f"resume run{{}} --duration {end_ms} --weights-every 1000", 3)
        yield Claim(
            "from the last save",
            client.report("run0")["first_step"],
            1042 if lost is None else end_ms * 10 - 500,
        )
        yield from client.is_right("run0", end_ms)
    client.do("reference model.toml --out released --duration 250", client.earlier)
    yield from client.has_the_record_of("run0", "released")


CASES = (
    earlier_folder_alone,
    earlier_folders_on_machines,
    crashes_in_a_migration,
    earlier_checkpoint_as_an_anchor,
)
