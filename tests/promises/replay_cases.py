"""Brief checkpoints, whose learned weights are replayed from slices or an anchor."""

import re
import shutil
import signal

from client import FAR_END, Claim, Claims, Client, statuses
from processes import send, wait_until

RUN = "run model.toml --audit --threads 2 --workers 1 --checkpoint-every 15"
ANCHOR_STEP = 1042  # A burst is in flight.


def _begin_with_an_anchor(client: Client, machines: int) -> None:
    """The run is at 200 ms, with a whole checkpoint at the anchor, and later links that lack some slices."""
    for line in (
        f"{RUN} --out run{{}} --duration {ANCHOR_STEP / 10} --processes 3 --weights-every checkpoint",
        "resume run{} --duration 200 --weights-every 160",
    ):
        client.do_everywhere(line, machines)


def _remove(client: Client, folder: str, pattern: str) -> None:
    paths = client.stored(folder, pattern)
    assert paths, f"{folder} has no {pattern}"
    for path in paths:
        shutil.rmtree(path)


def _replayed_from(client: Client, folder: str) -> int:
    report = client.report(folder)
    return report["first_step"] - report["saving"]["replayed_steps"]


def replays_on_other_layouts(client: Client) -> Claims:
    client.use("bursting.toml")
    _begin_with_an_anchor(client, 3)
    client.do_everywhere("resume run{} --duration 205 --processes 4 --workers 2 --sharing by-source", 3)
    yield Claim("the replay starts at the anchor", _replayed_from(client, "run0"), ANCHOR_STEP)
    shutil.rmtree(client.root / "run0")
    client.do_everywhere("resume run{} --duration 250 --processes 5 --shares 1,3,0.1,1,2", 4)
    yield Claim("a lost disk costs no step", client.report("run0")["first_step"], 2050)
    yield from client.is_right("run0", 250)


def one_disk_after_another(client: Client) -> Claims:
    """A recovery ends only when the anchor is back on two disks."""
    _begin_with_an_anchor(client, 3)
    _remove(client, "run1", f"step{ANCHOR_STEP:010}-*")
    client.do_everywhere("resume run{} --duration 210", 3)
    for number, lost in enumerate((2, 1, 0, 2)):
        shutil.rmtree(client.root / f"run{lost}")
        commands = client.do_everywhere(f"resume run{{}} --duration {220 + 10 * number}", 3)
        yield Claim(f"the run goes on without disk {lost}", [c.words for c in commands if c.status], [])
        yield Claim("from the last save", client.report("run0")["first_step"], 2100 + 100 * number)
    yield from client.is_right("run0", 250)


def lost_anchor(client: Client) -> Claims:
    """On the only disk, either of its files is enough."""
    _begin_with_an_anchor(client, 1)
    anchor = f"step{ANCHOR_STEP:010}-*"
    weights = sorted(client.do("weights run0 --synapse-type learning").output.splitlines())
    for name, pattern in (
        ("single", f"copies/{anchor}"),
        ("adrift", f"checkpoints/{anchor}"),
        ("bare", anchor),
    ):
        shutil.copytree(client.root / "run0", client.root / name)
        _remove(client, name, pattern)
        export = client.do(f"weights {name} --synapse-type learning")
        command = client.do(f"resume {name} --duration 230 --hosts localhost")
        if name == "bare":
            yield Claim("without both, `weights` fails", export.status, slice(1, 2))
            yield Claim("and the run says what is lost", command.words, re.compile("lost|recomput"))
        else:
            yield Claim(f"{name}: `weights` gives the same", sorted(export.output.splitlines()), weights)
            yield Claim(f"{name}: no step is lost", client.report(name)["first_step"], 2000)
        yield from client.is_right(name, 230)


def faults_in_a_long_replay(client: Client) -> Claims:
    """Each fault waits for the line that announces the replay, and must strike before its end."""
    client.use("wide.toml")
    client.do_everywhere(f"{RUN} --out run{{}} --duration 3000 --weights-every 1000000", 3)
    for victim, number in enumerate((signal.SIGKILL, signal.SIGUSR1, signal.SIGSTOP)):
        saved = client.saved_step("run0")
        commands = client.start_everywhere(f"resume run{{}} {FAR_END} --checkpoint-every 15", 3)
        wait_until(lambda: "replaying" in commands[0].words_so_far(), "a replay", 0.001)  # noqa: B023
        pids = client.status(f"run{victim}")["pids"]
        send(pids, number)
        yield Claim("the replay is under way", commands[0].words_so_far().count("going on"), 0)
        if number == signal.SIGSTOP:
            wait_until(lambda: client.status("run0")["waiting_for"] == [2], "the paused rank's name")
            client.crash(commands[victim], f"run{victim}")
            shutil.rmtree(client.root / f"run{victim}")
            commands[victim] = client.start(f"resume run{victim} {client.host_options(victim, 3)}")
        if number != signal.SIGUSR1:
            client.wait_for_a_save("run0", saved)
            commands[0].process.terminate()
        yield Claim(f"after {number.name} all stop", statuses(commands), [3, 3, 3])
        yield Claim("no step is lost", max(saved - client.saved_step("run0"), 0), 0)
    end_ms = client.saved_step("run0") // 10 + 20
    client.do_everywhere(f"resume run{{}} --duration {end_ms}", 3)
    yield from client.is_right("run0", end_ms)


def brief_by_default(client: Client) -> Claims:
    """Each of two machines has 160 MB of learned weights."""
    model = client.root / "model.toml"
    text = (
        model.read_text().replace("size = 809", "size = 20001").replace("indegree = 60", "indegree = 2000", 1)
    )
    model.write_text(text.replace("mean = 30.0, std = 3.0", "mean = 0.9, std = 0.1"))
    client.do_everywhere("run model.toml --out run{} --audit --threads 3 --duration 104.2", 2)
    saving = client.report("run0")["saving"]
    yield Claim(
        "the checkpoint is brief", saving["weight_bytes"] / saving["final_checkpoint_bytes"], slice(10, 1000)
    )
    shutil.rmtree(client.root / "run0")
    client.do_everywhere("resume run{} --duration 130 --processes 3", 2)
    yield Claim("a lost disk costs no step", client.report("run0")["first_step"], 1042)
    yield from client.is_right("run0", 130)


def log_that_outgrows_the_weights(client: Client) -> Claims:
    client.use("tiles.toml", recorders=False)
    client.do(f"{RUN} --out run --duration 1300 --weights-every 1000000")
    yield Claim(
        "a few checkpoints are whole", client.report("run")["saving"]["whole_checkpoints"], slice(1, 3)
    )
    client.do("resume run --duration 1320 --processes 3")
    yield Claim("the replay starts at the last", _replayed_from(client, "run"), slice(5000, 13000))
    yield from client.is_right("run", 1320)


CASES = (
    replays_on_other_layouts,
    one_disk_after_another,
    lost_anchor,
    faults_in_a_long_replay,
    brief_by_default,
    log_that_outgrows_the_weights,
)
