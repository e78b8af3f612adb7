#!/usr/bin/env python3
"""Runs the benchmark once for each set of switches, and prints a line for each phase.

Usage: run.py FOREWARN 'BENCH FLAGS' SWITCHES..., where SWITCHES is like A=1,B=2, or - for none.
"""

import json
import os
import subprocess
import sys
from typing import Any

STAGES = ["outbox", "unhinted", "queued", "preparing", "ready", "open", "sealing", "replicating"]


def line(phase: dict[str, Any], blocks: float) -> str:
    budget, costs = phase["budget"], phase["costs"]
    stages = {it["name"]: it["mean_ms"] for it in reversed(budget["stages"])}
    leader, follower = budget["leader_cpu_us"], budget["follower_cpu_us"]
    cpu = [costs["leader_cpu_us_per_payment"], *(leader.get(it, 0) for it in ["preparer", "sealer", "link-in"])]
    cpu += [costs["follower_cpu_us_per_payment"], follower.get("hinter", 0)]
    waits = "/".join(f"{phase[it] or float('inf'):.1f}" for it in ["p50_ms", "p99_ms"])
    times = " ".join(f"{stages.get(it) or 0:.1f}" for it in STAGES)
    micros = " ".join(f"{it:.1f}" for it in cpu)
    return f"{phase['receipts_per_second'] / 1000:.1f}k {waits} | {times} | {micros} | {blocks / phase['seconds']:.0f}"


def main() -> None:
    binary, flags, *variants = sys.argv[1:]
    for variant in variants:
        switches = dict(it.split("=") for it in variant.split(",") if "=" in it)
        command = [binary, "bench", "--budget", *flags.split()]
        done = subprocess.run(command, env=os.environ | switches, capture_output=True, text=True, check=False)
        try:
            result = json.loads(done.stdout.splitlines()[-1])
            print(variant, "wrong", result["checked"]["wrong"]["count"])
            for phase in result["phases"]:
                blocks = phase["costs"]["leader_counters"].get('forewarn_audit_blocks_total{outcome="matched"}', 0)
                print("", line(phase, blocks), flush=True)
        except (ValueError, KeyError, IndexError, TypeError) as error:
            print(variant, "failed:", repr(error), done.stderr[-200:])


if __name__ == "__main__":
    main()
