"""A file system for each "machine", which can lose what was not synced. Needs root and `mkfs.ext4`."""

import fcntl
import os
import struct
import subprocess
from pathlib import Path

from processes import CLONE_NEWNS, unshare, wait_until

EXT4_IOC_SHUTDOWN = 0x8004587D
WITHOUT_FLUSHING = struct.pack("I", 2)
# Nothing reaches the image early, and no rename syncs its file by courtesy.
MOUNT_OPTIONS = "loop,commit=600,noauto_da_alloc"


class Disks:
    """Mounts that only this process and its later children see, and that end with them."""

    def __init__(self) -> None:
        unshare(CLONE_NEWNS)
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)

    def add(self, place: Path) -> None:
        subprocess.run(
            ["mkfs.ext4", "-q", place.with_suffix(".image"), "128M"], check=True, capture_output=True
        )
        self._mount(place)

    def lose_power(self, place: Path) -> None:
        descriptor = os.open(place, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING)
        finally:
            os.close(descriptor)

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
