"""A run on machines that each have a network and a disk of their own. Needs root."""

import re
from collections.abc import Callable
from pathlib import Path

from client import FAR_END, Claim, Claims, Client, statuses
from disks import Disks
from processes import StuckError, wait_until
from subnet import Box, Subnet


def disk_of(box: Box) -> Path:
    return Path(box.folder).parent


class Cluster:
    """The run of the client's model.toml goes on among the `members`."""

    def __init__(self, client: Client, count: int, disk_mb: int = 128) -> None:
        self._client = client
        self.disks = Disks()
        self.everyone = Subnet(client, count).boxes
        self.members = list(self.everyone)
        for box in self.members:
            box.folder += "/run"
            disk_of(box).mkdir()
            self.disks.add(disk_of(box), disk_mb)
            client.callback(self.disks.unmount, disk_of(box))

    def start(self, options: str) -> None:
        for box in self.members:
            box.start(f"run model.toml --out {{}} {FAR_END} {options}")
        self.save_again()

    def saved(self) -> int:
        return max(self._client.saved_step(box.folder) for box in self.members)

    def save_again(self) -> None:
        goal = self.saved() + 120  # Past a save that is under way.

        def has_saved(box: Box) -> bool:
            if box.command.has_ended():
                raise StuckError(f"a machine has left: {box.command.words_so_far()}")
            return self._client.saved_step(box.folder) > goal

        wait_until(lambda: all(map(has_saved, self.members)), f"a save after step {goal}")

    def goes_on_without(self, lost: list[Box]) -> Claims:
        saved = self.saved()
        self.members = [box for box in self.members if box not in lost]
        self.save_again()
        gone = [index for index, box in enumerate(self.everyone) if box not in self.members]
        first = self.members[0]
        yield Claim(
            "only the bad ones are evicted", self._client.status(first.folder).get("evicted", []), gone
        )
        step = int(re.findall(r"going on from step (\d+)", first.command.words_so_far())[-1])
        yield Claim("no saved step is lost", max(saved - step, 0), 0)

    def await_an_eviction(self, lost: Box) -> None:
        """Returns as soon as any machine says that it goes on."""

        def recoveries() -> int:
            return sum(box.command.words_so_far().count("going on from step") for box in self.members)

        self.members.remove(lost)
        before = recoveries()
        lost.crash()
        wait_until(lambda: recoveries() > before, "an eviction", 0.001)

    def black_out(self) -> None:
        for box in self.members:
            box.sleep(silent=False)
        for box in self.members:
            self.disks.lose_power(disk_of(box))
        for box in self.members:
            box.crash()
            self.disks.remount(disk_of(box))

    def stop(self) -> Claims:
        self.members[-1].command.process.terminate()
        yield from self.all_exit_with(3)

    def all_exit_with(self, status: int) -> Claims:
        ends = statuses([box.command.finish() for box in self.members])
        yield Claim(f"all exit with {status}", ends, [status] * len(ends))

    def finish(
        self, boxes: list[Box], judge: Callable[[Client, str, int], Claims] = Client.is_right
    ) -> Claims:
        saved, self.members = self.saved(), boxes
        for box in boxes:
            box.take_list(boxes)
            box.start(f"resume {{}} --duration {saved // 10 + 50} --processes {len(boxes)}")
        yield from self.all_exit_with(0)
        first_step = self._client.report(boxes[0].folder)["first_step"]
        yield Claim("from the last save", first_step, slice(saved, saved + 60))
        yield from judge(self._client, boxes[0].folder, saved // 10 + 50)
