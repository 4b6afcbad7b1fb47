"""Machines that are lost with their disks or links, while the weights go in slices. All need root."""

import contextlib
import re
import shutil
import time

from client import Claim, Claims, Client
from cluster import Cluster, disk_of
from processes import wait_until
from subnet import Box


def _learning(client: Client, count: int, options: str = "--evict-after 4", disks: int = 0) -> Cluster:
    choose = client.draws.choice
    client.use(choose(["areas.toml", "sheet.toml", "bursting.toml"]))
    options += f" --audit --processes {count + choose([0, 2])} --threads 2 --workers 1 --checkpoint-every 6"
    options += f" --sharing {choose(['by-block', 'auto'])} --weights-every {choose([3, 8, 16])}checkpoints"
    cluster = Cluster(client, count)
    if disks:
        mixed = client.draws.sample(cluster.members, count)
        for box in mixed[disks:]:
            box.folder = choose(mixed[:disks]).folder
    cluster.start(options)
    client.wait_for_a_save(cluster.members[0].folder, client.draws.randrange(2000))
    return cluster


def evicting_bad_disks(client: Client) -> Claims:
    """One disk fills up, one fails, and one hangs. Then all three come back as they are."""
    cluster = _learning(client, 6, "--evict-after 4 --progress-timeout 12")
    for harm in client.draws.sample(["full", "failing", "hanging"], 3):
        box = client.draws.choice([cluster.members[0], *cluster.members])
        disk = disk_of(box)
        with contextlib.ExitStack() as fault:
            if harm == "full":
                fault.enter_context(cluster.disks.full(disk, until=box.command.has_ended))
            elif harm == "failing":
                cluster.disks.lose_power(disk)
                fault.callback(cluster.disks.remount, disk)
            else:
                fault.enter_context(cluster.disks.hanging(disk))
            yield from cluster.goes_on_without([box])
        yield Claim(f"a machine with a {harm} disk exits", box.command.finish().status, 3)
        yield Claim("and names the file", box.command.words, re.compile(f"{box.folder}/(checkpoints|record)"))
    yield from cluster.stop()
    yield from cluster.finish(cluster.everyone)


def evicting_an_end_of_a_cut_link(client: Client) -> Claims:
    cluster = _learning(client, 6, "--evict-after 4 --routing direct")
    for links in client.draws.sample([1, 2], 2):
        near, *far = client.draws.sample(cluster.members, 1 + links)
        for box in far:
            near.cut_link_to(box)
        goes = near if links > 1 else max(near, *far, key=cluster.members.index)
        yield from cluster.goes_on_without([goes])
        yield Claim("the evicted end leaves", goes.command.finish().words, re.compile("was evicted"))
    yield from cluster.stop()
    yield from cluster.finish(cluster.members)


def _destroy_neighbours(client: Client, boxes: list[Box], count: int) -> list[Box]:
    first = client.draws.randrange(len(boxes))
    lost = (2 * boxes)[first : first + count]
    for box in lost:
        box.sleep()
    for box in lost:
        box.crash()
        shutil.rmtree(box.folder)
    return lost


def evicting_neighbours(client: Client) -> Claims:
    """As many in a row as may go are destroyed at once, and then one more."""
    cluster = _learning(client, client.draws.randint(6, 10))
    for count in (len(cluster.members) // 2 - 1, 1):
        yield from cluster.goes_on_without(_destroy_neighbours(client, cluster.members, count))
    yield from cluster.stop()
    yield from cluster.finish(cluster.members)


def resuming_without_neighbours(client: Client) -> Claims:
    """Likewise, but the others lose their power then, and are resumed in another order."""
    cluster = _learning(client, client.draws.randint(6, 10), "")
    lost = _destroy_neighbours(client, cluster.members, len(cluster.members) // 2 - 1)
    cluster.members = left = [box for box in cluster.members if box not in lost]
    saved = cluster.saved()
    cluster.black_out()
    yield Claim("a power loss takes no saved step back", max(saved - cluster.saved(), 0), 0)
    yield from cluster.finish(client.draws.sample(left, len(left)))


def losing_both_holders(client: Client) -> Claims:
    """Two machines that are half a list apart go down. One of them comes back."""
    cluster = _learning(client, 6, "--evict-after 4 --timeout 10")
    lost = cluster.members[client.draws.randrange(3) :: 3]
    for box in lost:
        box.crash()
    cluster.members = left = [box for box in cluster.members if box not in lost]
    saved = cluster.saved()
    yield from cluster.all_exit_with(3)
    for box in left:
        box.take_list(left)
        box.start("resume {}")
    yield from cluster.all_exit_with(2)
    yield Claim("the refusal names the way out", left[0].command.words, re.compile("--accept-lost-steps"))
    yield Claim("the saved step is not given up", max(saved - cluster.saved(), 0), 0)
    yield from cluster.finish([*left, client.draws.choice(lost)])


def next_disk_after_an_eviction(client: Client) -> Claims:
    """The moment that the recovery has ended, all lose their power, and one its disk."""
    cluster = _learning(client, client.draws.randint(3, 7))
    cluster.await_an_eviction(client.draws.choice(cluster.members))
    cluster.black_out()
    shutil.rmtree(client.draws.choice(cluster.members).folder)
    yield from cluster.finish(cluster.members)


def faults_in_an_eviction(client: Client) -> Claims:
    """Other machines fail briefly at about the time of each vote. Only one restarts, and so has no vote."""
    cluster = _learning(client, client.draws.randint(6, 7), "--evict-after 6")
    for _ in range(2):
        lost, *others = client.draws.sample(cluster.members, 4)
        client.callback(lost.crash)
        client.draws.choice([lost.crash, lost.sleep, lost.cut_off])()
        time.sleep(5.5)
        faults = client.draws.sample([Box.crash, Box.sleep, Box.cut_off, Box.kill_a_rank], 3)
        for box, fault in zip(others, faults, strict=True):
            time.sleep(client.draws.uniform(0, 0.6))
            fault(box)
            time.sleep(client.draws.uniform(0, 0.6))
            box.wake()
            if fault is Box.crash:
                box.start("resume {}")
        yield from cluster.goes_on_without([lost])
    yield from cluster.stop()
    yield from cluster.finish(cluster.members)


def restart_in_an_eviction(client: Client) -> Claims:
    """A machine crashes just after the vote, and is resumed."""
    cluster = _learning(client, 5, "--evict-after 4 --timeout 20")
    lost, restarted = client.draws.sample(cluster.members, 2)
    lost.crash()
    wait_until(lambda: "trying to go on" in restarted.command.words_so_far(), "the vote", 0.001)
    restarted.crash()
    restarted.start("resume {}")
    yield from cluster.goes_on_without([lost])
    yield from cluster.stop()
    yield from cluster.finish(cluster.everyone)


def branch_after_an_eviction(client: Client) -> Claims:
    """The origin then lacks a further disk, and the branch loses its origin and a machine."""
    cluster = _learning(client, client.draws.randint(4, 6))
    yield from cluster.goes_on_without(_destroy_neighbours(client, cluster.members, 1))
    yield from cluster.stop()
    shutil.rmtree(client.draws.choice(cluster.members).folder)
    cluster.everyone, origin_ms = cluster.members, cluster.saved() / 10
    changes = "--set population.E.params.I_e=380 --set projection.0.gain=0.7"
    changes += " --set synapse_type.learning.params.lambda=0.03"

    def is_undisturbed(client: Client, folder: str, duration_ms: int) -> Claims:
        client.compute(f"run model.toml --out warm --duration {origin_ms} --threads 1")
        client.compute(f"branch warm --out calm --duration {duration_ms} {changes}")
        yield from client.has_the_weights_of(folder, "calm")
        yield from client.has_the_record_of(folder, "calm")

    for box in cluster.members:
        origin, box.folder = box.folder, f"{box.folder}-branch"
        box.take_list(cluster.members)
        box.start(f"branch {origin} --out {{}} {changes} --processes 5 --sharing by-block")
    cluster.save_again()
    for box in cluster.members:
        shutil.rmtree(box.folder.removesuffix("-branch"), ignore_errors=True)
    yield from cluster.goes_on_without(_destroy_neighbours(client, cluster.members, 1))
    yield from cluster.stop()
    yield from cluster.finish(cluster.members, is_undisturbed)


def machines_that_share_disks(client: Client) -> Claims:
    """Six machines have three disks between them, which are lost one after another."""
    cluster = _learning(client, 6, "", disks=3)
    for folder in client.draws.sample(sorted({box.folder for box in cluster.members}), 3):
        group = [box for box in cluster.members if box.folder == folder]
        for box in group:
            box.crash()
        shutil.rmtree(folder)
        for box in group:
            box.start("resume {}")
        yield from cluster.goes_on_without([])
    yield from cluster.stop()
    yield from cluster.finish(cluster.members)


CASES = (
    machines_that_share_disks,
    next_disk_after_an_eviction,
    faults_in_an_eviction,
    restart_in_an_eviction,
    branch_after_an_eviction,
    evicting_bad_disks,
    evicting_an_end_of_a_cut_link,
    evicting_neighbours,
    resuming_without_neighbours,
    losing_both_holders,
)
