"""Resuming after changes to the options, the files and the machines."""

import ctypes
import random
import re
import shutil
import struct
from pathlib import Path

from client import Claim, Claims, Client
from layouts import Layout

RUN = "run model.toml --audit --duration 200 --checkpoint-every 30 --threads 2 --workers 1"
LOSS = re.compile("lost|damaged|recomput")


def flip_a_bit(path: Path, position: int) -> None:
    data = bytearray(path.read_bytes())
    data[position] ^= 2
    path.write_bytes(data)


def extending(client: Client) -> Claims:
    client.do(f"{RUN} --out run --processes 3 --shares 1,5,2")
    before = client.report("run")["options"]
    yield Claim("a larger duration extends a run", client.do("resume run --duration 301.1").status, 0)
    yield Claim("from where it ended", client.report("run")["first_step"], 2000)
    kept = [sorted(options.items()) for options in (client.report("run")["options"], before)]
    yield Claim("with the earlier options", *([o for o in k if o[0] != "duration"] for k in kept))
    client.do("resume run --duration 400 --processes 2")
    yield Claim("other processes drop the shares", client.report("run")["options"]["shares"], "equal")
    client.do(f"resume run --duration 450 --shares {client.report('run')['balanced_shares']}")
    yield Claim("ends are not recoveries", client.report("run")["recoveries"], 0)
    yield from client.is_right("run", 450)


def never_saving(client: Client) -> Claims:
    client.do("run model.toml --audit --out run --duration 100 --processes 2 --checkpoint-every never")
    yield Claim("`never` writes no checkpoint", client.stored("run", "*.state"), [])
    yield Claim("an earlier end is refused", client.do("resume run --duration 50").status, 2)
    client.do("resume run --duration 200")
    yield Claim("a longer run starts from step 0", client.report("run")["first_step"], 0)
    yield from client.is_right("run", 200)


def refusals(client: Client) -> Claims:
    client.do(f"{RUN} --out run --processes 2")
    files = client.stored("run")
    yield Claim("`run` points to `resume`", client.do(f"{RUN} --out run").words, re.compile("resume"))
    for line in (
        f"{RUN} --out run --resume --seed 8",
        "resume run --duration 90",
        "resume run --shares 1,2,3",
    ):
        yield Claim(f"refused: {line}", client.do(line).status, 2)
    copy = client.root / "run/model/model.toml"
    text = copy.read_text()
    copy.write_text(text.replace("indegree = 20", "indegree = 21"))
    yield Claim("an edited model is refused", client.do("resume run --duration 300").status, 2)
    copy.write_text(text)
    yield Claim("nothing is removed", client.stored("run"), files)
    yield Claim("`run --resume` goes on", client.do(f"{RUN} --out run --resume").status, 0)
    yield Claim("a refusal changes no option", client.report("run")["options"]["shares"], "auto")
    yield from client.is_right("run", 200)


def later_format(client: Client) -> Claims:
    """The newest checkpoint gets the header of format 6, with the checksum that belongs to it."""
    client.do(f"{RUN} --out run")
    checksum = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    checksum.restype, checksum.argtypes = ctypes.c_uint64, [ctypes.c_char_p, ctypes.c_size_t]
    header = struct.pack("<8sII", b"spikemux", 6, 1)
    files = client.stored("run")
    with client.stored("run", "*.state")[-1].open("r+b") as part:
        part.write(header + struct.pack("<Q", checksum(header, len(header))))
    yield Claim("a later format is refused", client.do("resume run --duration 300").status, 2)
    yield Claim("nothing is removed", client.stored("run"), files)


def damage_on_the_only_disk(client: Client) -> Claims:
    client.do(f"{RUN} --out run --processes 2")
    flip_a_bit(client.stored("run", "*.state")[-1], 5000)
    yield Claim("the run says what is lost", client.do("resume run --duration 300").words, LOSS)
    yield Claim("and falls back to the older checkpoint", client.report("run")["first_step"], 1800)
    flip_a_bit(client.stored("run", "*.spikes")[0], 100)
    yield Claim("`spikes` prints no damaged record", client.do("spikes run").status, slice(1, 2))
    client.do("resume run")
    yield Claim("a damaged segment comes back from its copy", client.report("run")["first_step"], 3000)
    for pattern in ("*.spikes", "*.spikes.copy"):
        for segment in client.stored("run", pattern):
            flip_a_bit(segment, 30)
    yield Claim("a record that is damaged in both is recomputed", client.do("resume run").words, LOSS)
    yield from client.is_right("run", 300)


def damaged_marks(client: Client) -> Claims:
    client.do_everywhere(f"{RUN} --out run{{}}", 3)
    marks = [client.stored(f"run{index}", "*.ended")[-1] for index in range(3)]
    flip_a_bit(marks[0], 7)
    marks[1].write_bytes(b"")
    marks[2].write_bytes(b"\xff" * 1001)
    commands = client.do_everywhere("resume run{} --duration 300", 3)
    yield Claim("damaged content is ignored", [command.status for command in commands], [0, 0, 0])
    yield Claim("and the marks still count", client.report("run0")["first_step"], 2000)
    yield from client.is_right("run0", 300)


def two_lost_disks(client: Client) -> Claims:
    client.do_everywhere(f"{RUN} --out run{{}}", 4)
    for folder in ("run0", "run2"):
        shutil.rmtree(client.root / folder)
    client.do_everywhere("resume run{} --duration 300 --audit", 4)
    yield Claim("no saved step is lost", client.report("run0")["first_step"], 2000)
    yield from client.is_right("run0", 300)


def three_lost_disks(client: Client) -> Claims:
    client.do_everywhere(f"{RUN} --out run{{}}", 4)
    for folder in ("run0", "run2", "run3"):
        shutil.rmtree(client.root / folder)
    refused = client.do_everywhere("resume run{} --duration 300 --audit", 4)
    yield Claim("no saved step is given up unasked", [command.status for command in refused], [2] * 4)
    commands = client.do_everywhere("resume run{} --duration 300 --audit --accept-lost-steps", 4)
    yield Claim("the run says what is lost", "".join(command.words for command in commands), LOSS)
    yield from client.is_right("run0", 300)


def other_machines(client: Client) -> Claims:
    client.do_everywhere(f"{RUN} --out run{{}} --processes 3 --shares 1,0.1,3", 3)
    client.do_everywhere("resume run{} --duration 300 --processes 7", 5)
    yield Claim("more machines need nothing", client.report("run4")["first_step"], 2000)
    client.do("gather run1 run2 run3 run4")
    client.do_everywhere("resume run{} --duration 400 --processes 2", 2)
    yield Claim("fewer machines need the others' folders", client.report("run0")["first_step"], 3000)
    client.do("gather run0 run1")
    client.do("resume run0 --duration 500 --hosts localhost")
    yield Claim("and so does one alone", client.report("run0")["first_step"], 4000)
    yield from client.is_right("run0", 500)


def fewer_machines(client: Client) -> Claims:
    """Each resume finds spikes in flight, and none is given a departed machine's folder."""
    client.use("delays.toml")
    client.do_everywhere("run model.toml --out run{} --audit --duration 104.2 --threads 1", 5)
    for saved, staying in ((1042, [2, 3, 4]), (1142, [3, 4]), (1242, [4])):
        commands = client.do_everywhere(f"resume run{{}} --duration {saved / 10 + 10}", staying)
        yield Claim(f"machines {staying} go on alone", [c.words for c in commands if c.status], [])
        yield Claim("from the last save", client.report("run4")["first_step"], saved)
    yield from client.is_right("run4", 134.2)


def short_hops(client: Client) -> Claims:
    """Each spike of a burst stays in flight through several checkpoints, and each has another layout.

    An earlier release begins, if there is one: its checkpoints hold sums, and these ones hold spikes.
    """
    client.use("delays.toml", recorders=False)
    client.do("reference model.toml --out reference --duration 150")
    for name, audit in (("audited", "--audit"), ("plain", "")):
        draws, layout = random.Random(name), Layout(4)
        client.do_everywhere(f"run model.toml --out {name}{{}} --duration 102.2 {audit}", 2, client.earlier)
        for end_ms in (102.3, 105, 107.9, 112.5, 116, 150):
            layout = layout.redrawn(draws, 2)
            options = f"--duration {end_ms} --processes {layout.processes} {' '.join(layout.options())}"
            client.do_everywhere(f"resume {name}{{}} {options}", 2)
        yield Claim("the last hop begins at the one before", client.report(f"{name}0")["first_step"], 1160)
    yield from client.has_the_record_of("plain0", "reference")
    yield from client.is_right("audited0", 150)


def shared_folder(client: Client) -> Claims:
    client.do_everywhere(f"{RUN} --out run", 3)
    yield Claim("machines find out that they share the folder", client.stored("run", "copy*"), [])
    client.do("resume run --duration 300")
    yield Claim("without an index, the run goes on alone", client.report("run")["layout"]["hosts"], 1)
    yield from client.is_right("run", 300)


CASES = (
    extending,
    never_saving,
    refusals,
    later_format,
    damage_on_the_only_disk,
    damaged_marks,
    two_lost_disks,
    three_lost_disks,
    other_machines,
    fewer_machines,
    short_hops,
    shared_folder,
)
