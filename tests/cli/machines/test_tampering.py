"""Bytes that are changed between two machines cost a link, and never a right record."""

import pytest
from cluster import Cable, Cluster
from lab import Lab

HANDSHAKE_BYTES = 128


@pytest.mark.parametrize(
    "between_launchers, flipped", [(True, HANDSHAKE_BYTES + 13), (False, HANDSHAKE_BYTES), (False, 5000)]
)
def test_a_changed_bit_is_noticed_and_mended(lab: Lab, between_launchers: bool, flipped: int) -> None:
    flips_left = [1, 1, 1]

    def flip(offset: int, position: int, data: bytes) -> bytes:
        at = flipped - position
        if (offset == 0) != between_launchers or at not in range(len(data)) or not flips_left:
            return data
        return data[:at] + bytes([data[at] ^ flips_left.pop()]) + data[at + 1 :]

    cluster = Cluster(lab, 2)
    Cable(cluster, flip)
    runs = [cluster.run(machine, "--processes", 2) for machine in cluster.all]
    assert [run.end() for run in runs] == [0, 0]
    assert "a message was changed on its way" in runs[0].log + runs[1].log
    lab.check()
