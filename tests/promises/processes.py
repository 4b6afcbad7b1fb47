"""What Linux tells any user about their own processes."""

import contextlib
import ipaddress
import os
import sys
from pathlib import Path


def processes_of(folder: Path, program: Path) -> list[int]:
    """The living launcher and ranks of the run in `folder`, found without asking the program."""
    found = []
    for entry in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            arguments = set(os.fsdecode((entry / "cmdline").read_bytes()).split("\0"))
            ours = str(folder) in arguments and not arguments & {"status", "spikes"}
            if ours and (entry / "exe").readlink() == program:
                found.append(int(entry.name))
    return found


def _address(text: str) -> str:
    host, port = text.split(":")
    words = (int(host[i : i + 8], 16).to_bytes(4, sys.byteorder) for i in range(0, len(host), 8))
    return f"{ipaddress.ip_address(b''.join(words))}:{int(port, 16)}"


def listening_addresses(pids: list[int]) -> list[str]:
    """HOST:PORT for each TCP socket on which one of the processes listens."""
    sockets = set()
    for pid in pids:
        with contextlib.suppress(OSError):
            for descriptor in Path(f"/proc/{pid}/fd").iterdir():
                with contextlib.suppress(OSError):
                    sockets.add(str(descriptor.readlink()))
    tables = (path.read_text().splitlines()[1:] for path in Path("/proc/net").glob("tcp*"))
    rows = (line.split() for table in tables for line in table)
    return sorted(_address(row[1]) for row in rows if row[3] == "0A" and f"socket:[{row[9]}]" in sockets)
