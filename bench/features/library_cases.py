"""The library's features, through the `bench_*` programs, which check their own answers."""

import re
from functools import partial

from harness import Case, Cost, Figure, Harness, expect

SOURCES = 2_000_000
FAN_OUT = 10  # Synapses for each source and thread.
INDEGREE = 10_000
MPIRUN = ("mpirun", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "-n")


def printed(cost: Cost, pattern: str) -> float:
    """The number that stands in the output where the pattern has a #."""
    found = re.search(pattern.replace("#", r"(\d[\d.e+-]*)"), cost.output, re.MULTILINE)
    expect(found is not None, f"{pattern!r} is not in the output:\n{cost.output}")
    assert found is not None
    return float(found[1])


def delivery(harness: Harness, size: float, options: tuple[object, ...]) -> list[Figure]:
    """One process of 16. The program gives core-ns, which become wall time."""
    sources, threads = round(SOURCES * size), harness.threads
    layout = ("--processes", 16, "--threads", threads, "--workers", threads)
    targets = max(1, sources * FAN_OUT // INDEGREE)
    network = ("--sources", sources, "--fan-out", FAN_OUT, "--targets-per-thread", targets)
    cost = harness.best(harness.bench("exchange"), "process", *layout, *network, *options)

    def figure(unit: str, work: str, core_ns: str) -> Figure:
        count = printed(cost, work)
        return Figure(unit, count, count * printed(cost, core_ns) / threads / 1e9, cost.peak_bytes)

    return [
        figure("synapse built", "# synapses", "a connection: #"),
        figure("delivery", "# deliveries", "deliveries: #"),
    ]


def exchange(harness: Harness, size: float, options: tuple[object, ...]) -> list[Figure]:
    """Four processes, each of which gets all spikes."""
    processes, spikes = 4, max(1, round(10_000 * size))
    launcher = (*MPIRUN, processes) if "--mpi" in options else ()
    load = ("--processes", processes, "--spikes", spikes, "--sources", 133 * spikes)
    cost = harness.best(*launcher, harness.bench("bare_exchange"), *load, *options)
    return [Figure("spike", processes * spikes, printed(cost, "p50 # us") / 1e6, cost.peak_bytes)]


def pull(harness: Harness, size: float) -> list[Figure]:
    """One of 16 processes that have blocks of ten areas. Each area fires at 6 Hz for 15 steps."""
    area_size = max(100, round(SOURCES / 10 * size))
    cortex = ("--processes", 16, "--workers", harness.threads, "--areas", 10, "--area-size", area_size)
    cost = harness.best(harness.bench("pull"), *cortex, "--block-size", max(1, area_size // 700))
    return [Figure("spike", 6e-4 * 15 * 10 * area_size, printed(cost, "read #") / 1e6, cost.peak_bytes)]


def checkpoints(harness: Harness, size: float) -> list[Figure]:
    """Two machines, with items of 200 bytes and sources that fire at 5 Hz."""
    sources, intervals = round(2 * SOURCES * size), 1000
    load = ("--sources", sources, "--spikes", max(1, sources // 266), "--intervals", intervals)
    cost = harness.best(harness.bench("checkpoint"), "--processes", 2, "--machines", 2, *load)
    spikes = printed(cost, "^read # spikes")
    times = {
        "spike recorded": (spikes, printed(cost, "^run .* # us an interval") * intervals / 1e6),
        "item saved": (sources, printed(cost, "^run .* final save #")),
        "item resumed": (sources, printed(cost, "^resume +start #")),
        "item resumed on another layout": (sources, printed(cost, "^resume on one more +start #")),
        "item branched": (sources, printed(cost, "^branch +start #")),
        "spike read": (spikes, printed(cost, "spikes in # s")),
    }
    return [Figure(unit, work, seconds, cost.peak_bytes) for unit, (work, seconds) in times.items()]


DELIVERIES: dict[str, tuple[object, ...]] = {
    "a visitor": (),
    "compression on": ("--compression", "on"),
    "compression off": ("--compression", "off"),
    "shared by target": ("--sharing", "target"),
    "shared by source": ("--sharing", "source"),
    "100 types": ("--types", 100),
    "read_rows and SharedQueues": ("--host", "queues"),
    "Dispatcher::deliver": ("--host", "dispatcher"),
    "Dispatcher::deliver_split": ("--host", "split"),
    "Order::canonical": ("--host", "canonical"),
    "OwnOrderDispatcher": ("--host", "own-order"),
    "SortedDispatcher": ("--host", "sorted"),
    "SortedDispatcher by deadline": ("--host", "deadline"),
    "SortedDispatcher and InputSums": ("--host", "sums"),
}
EXCHANGES: dict[str, tuple[object, ...]] = {
    "shared memory": (),
    "TCP": ("--tcp-only",),
    "TCP, routed": ("--tcp-only", "--machines", 2, "--routing", "routed"),
    "MPI": ("--mpi",),
}

CASES: dict[str, Case] = {
    **{name: partial(delivery, options=options) for name, options in DELIVERIES.items()},
    **{f"exchange over {name}": partial(exchange, options=options) for name, options in EXCHANGES.items()},
    "Placement::blocks, subscribe and pull": pull,
    "run()": checkpoints,
}
