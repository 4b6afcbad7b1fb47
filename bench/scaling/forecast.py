#!/usr/bin/env python3
"""Forecast a run on a cluster: a rehearsal of one rank here, plus a stated cost for the exchange.

Options after -- go to `spikemux rehearse`.
"""

import argparse
import json
import subprocess
import sys
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]


def exchange_ms(traffic: dict[str, float], args: argparse.Namespace) -> float:
    """As if no message overlapped with another, or with computing."""
    if args.exchange_ms is not None:
        return float(args.exchange_ms)
    messages_ms = traffic["messages_received"] * args.message_us / 1e3
    return float(messages_ms + traffic["bytes_received"] * 8 / args.bandwidth_gbit / 1e6)


def print_forecast(report: dict[str, Any], args: argparse.Namespace) -> None:
    layout, traffic = report["layout"], report["rehearsal"]["per_interval"]
    rehearsed_ms = 1000 * report["simulate_s"] / report["intervals"]
    network_ms = exchange_ms(traffic, args)
    basis = (
        "as stated"
        if args.exchange_ms is not None
        else f"for {traffic['messages_received']:.3g} messages of {args.message_us:g} us each, "
        f"and {traffic['bytes_received'] / 1e3:.3g} kB at {args.bandwidth_gbit:g} Gbit/s"
    )
    factor = (rehearsed_ms + network_ms) / (report["interval_steps"] * report["step_ms"])
    print(
        f"A FORECAST, not a measurement, for {layout['processes']} x {layout['threads']}. An interval takes"
    )
    print(f"  {rehearsed_ms:.3g} ms in the rehearsal, on {layout['workers']} workers of this machine, and")
    print(f"  {network_ms:.3g} ms for the exchange, {basis}.")
    print(
        f"The real-time factor is {factor:.3g}, without saving and without the wait for the slowest machine."
    )


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--model", default=ROOT / "models/cortex_4m.toml", metavar="FILE", help="the full one")
    add("--processes", default="256", metavar="P", help="one on each machine")
    add("--threads", default="48", metavar="T", help="of each process")
    add("--message-us", type=float, default=3, help="a message's latency and handling")
    add("--bandwidth-gbit", type=float, default=100, help="of one machine")
    add("--exchange-ms", type=float, help="in place of those two, say from bench_bare_exchange")
    add("--spikemux", default=ROOT / "build/bin/spikemux", metavar="PROGRAM", help="the one to rehearse")
    add("rehearse_options", nargs="*", help=argparse.SUPPRESS)
    return parser.parse_args()


def main() -> int:
    args = parse_arguments()
    command = [
        args.spikemux,
        "rehearse",
        args.model,
        "--processes",
        args.processes,
        "--threads",
        args.threads,
    ]
    done = subprocess.run([*command, "--json", *args.rehearse_options], stdout=subprocess.PIPE)
    if done.returncode == 0:
        print_forecast(json.loads(done.stdout), args)
    return done.returncode


if __name__ == "__main__":
    sys.exit(main())
