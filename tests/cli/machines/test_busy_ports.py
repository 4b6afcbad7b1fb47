"""A port that is still held, as by a process that was killed a moment ago."""

import socket
import time

from cluster import Cluster


def occupy(port):
    listener = socket.create_server(("127.0.0.1", port))
    listener.listen()
    return listener


def test_a_start_waits_a_moment_for_its_port(lab):
    cluster = Cluster(lab, 2)
    with occupy(cluster.ports_seen_by[0][0]):
        commands = [cluster.run(0)]
        commands[0].when_logged("machine 0 of 2")
        time.sleep(0.3)
    assert commands[0].process.poll() is None
    commands.append(cluster.run(1))
    assert [each.end() for each in commands] == [0, 0]
    lab.check()


def test_a_port_that_stays_in_use_is_named(lab):
    cluster = Cluster(lab, 2)
    with occupy(port := cluster.ports_seen_by[0][0]):
        command = cluster.run(0)
        assert command.end() == 3
    assert f"cannot listen on port {port} of 127.0.0.1: Address already in use" in command.log
