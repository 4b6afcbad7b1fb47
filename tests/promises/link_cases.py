"""Two machines whose TCP links pass a faulty relay, on a private loopback. Needs root, `ip` and `nft`."""

import collections
import contextlib
import random
import re
import select
import socket
import subprocess
import threading

from client import FAR_END, Claim, Claims, Client, statuses
from processes import private_network, wait_until

RELAY_ADDRESS = "127.0.0.2"
MISHAPS = ("changed", "repeated", "moved", "sent back", "lost")
HANDSHAKE_READS = 20


class Relay:
    """Passes on what it reads, which on loopback is whole messages, but mishandles one on request."""

    def __init__(self, ports: list[int]) -> None:
        self.wanted: list[str] = []
        self.links: collections.Counter[int] = collections.Counter()
        self._draws = random.Random(1)
        for port in ports:
            listener = socket.create_server((RELAY_ADDRESS, port))
            threading.Thread(target=self._accept, args=(listener, port), daemon=True).start()
            rule = f"ip daddr 127.0.0.1 tcp dport {port} ip saddr != {RELAY_ADDRESS} dnat to {RELAY_ADDRESS}"
            subprocess.run(["nft", "add", "rule", "ip", "relay", "out", rule], check=True)

    def _accept(self, listener: socket.socket, port: int) -> None:
        while True:
            threading.Thread(target=self._serve, args=(listener.accept()[0], port), daemon=True).start()

    def _serve(self, caller: socket.socket, port: int) -> None:
        with contextlib.suppress(OSError), caller, socket.socket() as called:
            called.bind((RELAY_ADDRESS, 0))
            called.connect(("127.0.0.1", port))
            self.links[port] += 1
            for end in (caller, called):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            held = {caller: b"", called: b""}
            reads = 0
            while True:
                source = self._draws.choice(select.select([caller, called], [], [])[0])
                target = called if source is caller else caller
                if not (data := source.recv(1 << 20)):
                    return
                data, held[source] = data + held[source], b""
                reads += 1
                match self.wanted.pop() if self.wanted and reads > HANDSHAKE_READS else None:
                    case "changed":
                        at = self._draws.randrange(len(data))
                        data = data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :]
                    case "repeated":
                        data *= 2
                    case "moved":
                        held[source], data = data, b""
                    case "sent back":
                        source.sendall(data)
                    case "lost":
                        data = b""
                target.sendall(data)


def faulty_relay(client: Client) -> Claims:
    private_network()
    chain = "add table ip relay; add chain ip relay out { type nat hook output priority -100; }"
    subprocess.run(["nft", chain], check=True)
    ports = [client.port(machine) + 1 for machine in range(2)]
    relay = Relay(ports)
    client.use("delays.toml")
    run = f"run model.toml --out run{{}} --audit --threads 1 --checkpoint-every 3 --timeout 20 {FAR_END}"
    commands = client.start_everywhere(run, 2)
    for mishap in MISHAPS * 4:
        client.wait_for_a_save("run0", client.saved_step("run0") + 60)
        links = relay.links.total()
        relay.wanted.append(mishap)
        wait_until(lambda: not relay.wanted, "a message to mishandle")
        client.wait_for_a_save("run0", client.saved_step("run0") + 60)
        yield Claim(f"a message that was {mishap} ends its link", relay.links.total() - links, slice(1, 2))
    commands[0].process.terminate()
    yield Claim("the run goes on", statuses(commands), [3, 3])
    yield Claim("without a rollback", client.report("run0")["recoveries"], 0)
    yield Claim("and says why", "".join(c.finish().words for c in commands), re.compile("authentic|changed"))
    end_ms = client.saved_step("run0") // 10 + 10
    client.do_everywhere(f"resume run{{}} --duration {end_ms}", 2)
    yield from client.is_right("run0", end_ms)


CASES = (faulty_relay,)
