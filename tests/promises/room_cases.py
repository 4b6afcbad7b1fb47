"""Small disks under a run whose weights go in slices by default. All need root, and some gigabytes."""

import re
import shutil
import signal
import subprocess

from client import Claim, Claims, Client
from cluster import Cluster, disk_of
from processes import send
from subnet import Box

NEURONS, INDEGREE = 4000, 4400  # Of each machine
WEIGHT_BYTES = 8 * NEURONS * INDEGREE
OTHER_BYTES = 8e6  # For six brief checkpoints and the record
NEURON_BYTES = 10e3 * NEURONS  # An open bug: without these, the least room is too little.
MODEL = """
simulation = {{ seed = {seed}, duration_ms = 1 }}
synapse_type = [{{ name = "learning", model = "stdp_synapse", params = {{ Wmax = 0.2 }} }}]

[[population]]
name = "E"
size = {size}
record = 500
model = "iaf_psc_exp"
params = {{ I_e = "uniform(330, 378)", V_m = "uniform(-70, -55)" }}

[[projection]]
source = "E"
target = "E"
rule = "fixed_indegree"
indegree = {indegree}
synapse_type = "learning"
weight = 0.1
delay = 1.5
"""
LACK = re.compile(".* room .*")
SLICES = 64


def _begin(client: Client, count: int, factor: float, options: str = "") -> Cluster:
    """Each disk has room for `factor` times its machine's weights."""
    model = MODEL.format(seed=client.draws.randrange(1000), size=count * NEURONS, indegree=INDEGREE)
    (client.root / "model.toml").write_text(model)
    cluster = Cluster(client, count, 800)
    for box in cluster.members:
        cluster.disks.leave_room(disk_of(box), factor * WEIGHT_BYTES + OTHER_BYTES)
    cluster.start(f"--threads 1 --shares equal {options}")
    return cluster


def _slice_bytes(box: Box) -> int:
    """Files come and go meanwhile, which `du` passes over."""
    total = subprocess.run(["du", "-bcs", f"{box.folder}/checkpoints/slices"], capture_output=True).stdout
    return int(total.split()[-2])


def _complaints(cluster: Cluster) -> list[str]:
    return [line for box in cluster.members for line in LACK.findall(box.command.words_so_far())]


def _store_a_chain(cluster: Cluster) -> Claims:
    said = _complaints(cluster)
    for _ in range(SLICES + 2):
        stored = min(map(_slice_bytes, cluster.members)) / WEIGHT_BYTES
        if stored >= 2 or _complaints(cluster) != said:
            break
        cluster.save_again()
    yield Claim("each disk holds its weights and a copy", stored, slice(2, 6))


def _kill_and_lose_a_disk(client: Client, cluster: Cluster) -> Claims:
    send(client.wait_for("running", client.draws.choice(cluster.members).folder), signal.SIGKILL)
    yield from cluster.goes_on_without([])
    box = client.draws.choice(cluster.members)
    box.crash()
    shutil.rmtree(box.folder)
    box.start("resume {}")
    yield from cluster.goes_on_without([])


def _is_undisturbed(client: Client, folder: str, duration_ms: int) -> Claims:
    """The reference would need too much memory."""
    client.compute(f"run model.toml --out calm --duration {duration_ms} --checkpoint-every never")
    yield from client.has_the_weights_of(folder, "calm")
    yield from client.has_the_record_of(folder, "calm")


def least_room_for_slices(client: Client) -> Claims:
    cluster = _begin(client, 3, 2.3 + NEURON_BYTES / WEIGHT_BYTES)
    yield from _store_a_chain(cluster)
    yield from _kill_and_lose_a_disk(client, cluster)
    cluster.save_again()
    yield from cluster.stop()
    yield Claim("the room that the manual asks for is enough", _complaints(cluster), [])
    yield from cluster.finish(cluster.members, _is_undisturbed)


def no_room_for_slices(client: Client) -> Claims:
    cluster = _begin(client, 3, client.draws.uniform(0.2, 1.9))
    yield Claim("the run says so at once", cluster.members[0].command.words_so_far(), LACK)
    yield from _kill_and_lose_a_disk(client, cluster)
    yield Claim("and stores no slices", max(map(_slice_bytes, cluster.members)) // 10**5, 0)
    for box in cluster.members:
        (disk_of(box) / "ballast").unlink()
    yield from _store_a_chain(cluster)
    yield from cluster.stop()
    yield from cluster.finish(cluster.members, _is_undisturbed)


def least_room_for_an_eviction(client: Client) -> Claims:
    count, factor = client.draws.choice([(3, 4.3), (4, 4.3), (5, 3.7)])
    cluster = _begin(client, count, factor, "--evict-after 10")
    yield from _store_a_chain(cluster)
    lost = client.draws.choice(cluster.members)
    lost.crash()
    yield from cluster.goes_on_without([lost])
    for _ in range(3):
        cluster.save_again()
    yield from cluster.stop()
    yield Claim("the room that the manual asks for is enough", _complaints(cluster), [])
    yield from cluster.finish(cluster.members, _is_undisturbed)


def next_disk_after_a_tight_eviction(client: Client) -> Claims:
    """The new copies fit only once the replay has freed its files."""
    cluster = _begin(client, 4, 3.7, "--evict-after 10")
    yield from _store_a_chain(cluster)
    cluster.await_an_eviction(client.draws.choice(cluster.members))
    cluster.black_out()
    for box in cluster.members:
        (disk_of(box) / "ballast").unlink()
    shutil.rmtree(client.draws.choice(cluster.members).folder)
    yield from cluster.finish(cluster.members, _is_undisturbed)


CASES = (
    least_room_for_slices,
    no_room_for_slices,
    least_room_for_an_eviction,
    next_disk_after_a_tight_eviction,
)
