"""A file system for each "machine", which can lose what was not synced. Needs root and `mkfs.ext4`."""

import contextlib
import fcntl
import os
import shutil
import struct
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

from processes import CLONE_NEWNS, unshare, wait_until

EXT4_IOC_SHUTDOWN = 0x8004587D
FIFREEZE, FITHAW = 0xC0045877, 0xC0045878
WITHOUT_FLUSHING = struct.pack("I", 2)
# Nothing reaches the image early, and no rename syncs its file by courtesy.
MOUNT_OPTIONS = "loop,commit=600,noauto_da_alloc"


class Disks:
    """Mounts that only this process and its later children see, and that end with them."""

    def __init__(self) -> None:
        unshare(CLONE_NEWNS)
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)

    def add(self, place: Path, megabytes: int = 128) -> None:
        command = ["mkfs.ext4", "-q", "-m", "0", str(place.with_suffix(".image")), f"{megabytes}M"]
        subprocess.run(command, check=True, capture_output=True)
        self._mount(place)

    def leave_room(self, place: Path, size: float) -> None:
        """A file takes all that is free but so many bytes."""
        with (place / "ballast").open("wb") as ballast:
            os.posix_fallocate(ballast.fileno(), 0, shutil.disk_usage(place).free - int(size))

    def lose_power(self, place: Path) -> None:
        self._control(place, EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING)

    @contextlib.contextmanager
    def hanging(self, place: Path) -> Iterator[None]:
        self._control(place, FIFREEZE)
        try:
            yield
        finally:
            self._control(place, FITHAW)

    @contextlib.contextmanager
    def full(self, place: Path, until: Callable[[], bool]) -> Iterator[None]:
        """Takes all room, and also what becomes free, until the condition holds."""
        with (place / "filler").open("wb") as filler:

            def fill() -> bool:
                subprocess.run(["cat", "/dev/zero"], stdout=filler, stderr=subprocess.DEVNULL)
                return until()

            wait_until(fill, "a full disk to be noticed", 0.0)
        yield
        (place / "filler").unlink()

    def remount(self, place: Path) -> None:
        self.unmount(place)
        self._mount(place)

    def unmount(self, place: Path) -> None:
        # A killed process keeps its files open for a moment.
        wait_until(
            lambda: subprocess.run(["umount", "-q", place], capture_output=True).returncode == 0, "umount"
        )

    def _mount(self, place: Path) -> None:
        subprocess.run(["mount", "-o", MOUNT_OPTIONS, place.with_suffix(".image"), place], check=True)

    def _control(self, place: Path, request: int, argument: bytes = bytes(4)) -> None:
        assert place.is_mount(), "this would strike the disk that holds the image"
        descriptor = os.open(place, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, request, argument)
        finally:
            os.close(descriptor)
