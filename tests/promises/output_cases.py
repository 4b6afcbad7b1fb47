"""What an undisturbed run gives, and what it costs."""

import json
import os
import re
import struct
from unittest import mock

from client import Claim, Claims, Client
from machines import HERE

RUN = "run model.toml --audit --duration 200 --workers 1"
FANNING_MODEL = """
simulation = { duration_ms = 10 }
synapse_type = [{ name = "copy", copy_of = "static_synapse" }]
population = [
  { name = "A", size = 5, model = "parrot_neuron" },
  { name = "B", size = 60, model = "iaf_psc_exp" },
]
projection = [
  { source = "A", target = "B", rule = "all_to_all" },
  { source = "A", target = "B", rule = "all_to_all", synapse_type = "copy" },
]
stimulus = [{ model = "spike_generator", target = "A", spike_times = [1, 1, 5] }]
"""


def entries(client: Client) -> Claims:
    """Each of 15 spikes has targets of 2 types on all 4 threads of all 3 processes."""
    (client.root / "fan.toml").write_text(FANNING_MODEL)
    for compression, wanted in (("auto", 15 * 3), ("on", 15 * 3), ("off", 15 * 3 * 4 * 2)):
        client.do(f"run fan.toml --out {compression} --processes 3 --threads 4 --compression {compression}")
        yield Claim(f"entries with {compression}", client.report(compression)["entries_sent"], wanted)


def vector_widths(client: Client) -> Claims:
    """The reference is computed with the widest."""
    with mock.patch.dict(os.environ, SPIKEMUX_VECTORS="off"):
        client.do(f"{RUN} --out run --processes 2")
    client.do("resume run --duration 300")
    yield from client.is_right("run", 300)


def exports(client: Client) -> Claims:
    client.do(f"{RUN} --out run --processes 2")
    spikes = [tuple(map(int, line.split())) for line in client.do("spikes run").output.splitlines()]
    yield Claim("spikes are sorted by step and id", spikes, sorted(spikes, key=lambda spike: spike[::-1]))
    yield Claim("the report counts them", client.report("run")["spikes"], len(spikes))
    rows = [f"{neuron}\t{step / 10:.3f}" for neuron, step in spikes]
    yield Claim("`gdf` holds the same", client.do("spikes run --format gdf").output.splitlines(), rows)
    yield Claim("`nest` too", client.do("spikes run --format nest").output.splitlines()[3:], rows)
    chosen = [f"{neuron} {step}" for neuron, step in spikes if neuron <= 809 and 500 <= step <= 1050]
    filtered = client.do("spikes run --population E --from 50 --to 105")
    yield Claim("filters include both ends", filtered.output.splitlines(), chosen)
    client.do(f"{RUN} --out other --seed 8")
    different = client.do("compare run other")
    yield Claim("`compare` tells records apart", different.status, 1)
    yield Claim("and names a spike", different.output + different.words, re.compile(r"step \d+"))
    yield Claim("but not equal ones", client.do("compare run run").status, 0)
    planned = json.loads(client.do("plan model.toml --processes 2 --threads 2 --json").output)
    yield Claim("`plan` counts the synapses", planned["synapses"], client.report("run")["synapses"])


def binary_exports(client: Client) -> Claims:
    """The weights need a replay."""
    client.use("bursting.toml")
    client.do(f"{RUN} --out run --processes 2 --weights-every 1000")
    traces = ("traces --recorder V", "traces --recorder V --from 50 --to 105", "traces --recorder W")
    for reader in (*traces, "weights --synapse-type learning", "weights --synapse-type depressing"):
        names, *lines = client.do(f"{reader} run").output.splitlines()
        header, _, body = client.do(f"{reader} run --format binary").bytes().partition(b"\n")
        ids, reals = (json.loads(header)[key] for key in ("ids", "reals"))
        rows = list(struct.iter_unpack(f"<{len(ids)}I{len(reals)}d", body))
        yield Claim(f"`{reader}` has the same columns in binary", ids + reals, names.split(","))
        yield Claim("and the same numbers", rows, [tuple(map(float, line.split(","))) for line in lines])
        yield Claim("of some rows", min(len(rows), 10), 10)


def silent_sources(client: Client) -> Claims:
    """The weights of sources that have not fired lately are in no delivery, and so in no digest."""
    run = f"run {HERE / 'wide.toml'} --threads 2"
    client.start(f"{run} --out whole --duration 3000", client.earlier).finish()
    client.do(f"{run} --out parts --duration 1000.7 --processes 2 --shares 1,4 --sharing by-source")
    early_bytes = sum(path.stat().st_size for path in client.stored("parts", "step*10007-*/*.state"))
    client.do("resume parts --duration 3000 --processes 3")
    late_bytes = sum(path.stat().st_size for path in client.stored("parts", "step*30000-*/*.state"))
    yield Claim("silent sources do not make the history grow", late_bytes / early_bytes, slice(0.9, 1.1))
    for name in ("learning", "forgetful"):
        whole = client.start(f"weights whole --synapse-type {name}", client.earlier).finish()
        parts = client.do(f"weights parts --synapse-type {name}")
        yield Claim(f"{name} weights are written", len(parts.output.splitlines()), slice(20_000, 210_000))
        yield Claim("whatever the layouts", *(sorted(c.output.splitlines()) for c in (parts, whole)))


CASES = (entries, vector_widths, exports, binary_exports, silent_sources)
