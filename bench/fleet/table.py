"""Prints where the time of a run on many machines went, as tables in Markdown.

It takes a folder with a subfolder for each machine, and the run's name. A subfolder has watch.py's lines as
watch.jsonl.gz, and the machine's own report of `rove load` as NAME.json. The conductor's has the sum as NAME.sum.json.
"""

import argparse
import gzip
import json
import re
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

Json = dict[str, Any]


@dataclass
class Machine:
    """What one machine did between its first and last line in the measured window."""

    name: str
    lines: list[Json]
    report: Json

    @property
    def holds_shards(self) -> bool:
        return any("rove_shard_seats" in line for line in self.lines)

    def rate(self, *names: str) -> float:
        """Returns how much some counts grew in a second."""
        first, last = self.lines[0], self.lines[-1]
        return float(sum(last.get(name, 0) - first.get(name, 0) for name in names) / (last["at"] - first["at"]))

    def percent(self, *names: str) -> float:
        """Returns some seconds as a share of all the cores' time."""
        return float(100 * self.rate(*names) / self.lines[0]["cores"])

    def round_trips(self) -> list[float]:
        return [1000 * (trip or 2) for line in self.lines for trip in line["round_trips"]]

    def acknowledged_in(self, figure: str) -> float:
        return float(self.report["to_ack"][figure])


NODE, LOAD = ("node_user", "node_system"), ("load_user", "load_system")
BUSY = ("user", "nice", "system", "irq", "softirq")
FIGURES: dict[str, Callable[[Machine], float]] = {
    "the node computes, %": lambda m: m.percent("node_user"),
    "the node is in the kernel, %": lambda m: m.percent("node_system"),
    "the load generator, %": lambda m: m.percent(*LOAD),
    "the network and all else, %": lambda m: m.percent(*BUSY) - m.percent(*NODE, *LOAD),
    "taken by the machine's host, %": lambda m: m.percent("steal"),
    "idle with the disk busy, %": lambda m: m.percent("iowait"),
    "idle, %": lambda m: m.percent("idle"),
    "the node's threads that wait for a core": lambda m: m.rate("node_runnable"),
    "the node's cores": lambda m: m.rate(*NODE),
    "the node's memory, MiB": lambda m: max(line.get("node_mib", 0) for line in m.lines),
    "events/s": lambda m: m.rate("rove_events_acked_total"),
    "commits/s": lambda m: m.rate("rove_commits_total"),
    "frames sent/s": lambda m: m.rate("rove_peer_frames_sent_total"),
    "TCP segments/s, in and out": lambda m: m.rate("segments_in", "segments_out"),
    "segments sent again/s": lambda m: m.rate("resent"),
    "syncs/s": lambda m: m.rate("rove_syncs_total"),
    "a sync, ms": lambda m: 1000 * m.rate("rove_sync_seconds_total") / (m.rate("rove_syncs_total") or 1),
    "the disk is busy, %": lambda m: 100 * m.rate("disk_busy"),
    "disk reads and writes, MB/s": lambda m: m.rate("disk_read", "disk_written") / 1e6,
    "takeovers/s": lambda m: m.rate("rove_takeovers_total"),
    "the median bare round trip, ms": lambda m: quantile(m.round_trips(), 0.5),
}
STAGES = {
    "its turn at the host": "rove_verdict_queue_seconds",
    "its monitor, and the fold": "rove_verdict_monitor_seconds",
    "its commit": "rove_verdict_commit_seconds",
}


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[min(int(share * len(ordered)), len(ordered) - 1)]


def spread(values: list[float]) -> tuple[float, float, float]:
    return quantile(values, 0.5), quantile(values, 0.9), max(values)


def read(folder: Path, run: str, start: float, end: float) -> Machine | None:
    """Returns None for a machine whose node answered its watch less than twice in the window."""
    watch, report = folder / "watch.jsonl.gz", folder / f"{run}.json"
    if not watch.exists():
        return None
    lines = [json.loads(line) for line in gzip.decompress(watch.read_bytes()).splitlines()]
    lines = [line for line in lines if start <= line["at"] <= end and "rove_core_responding" in line]
    own = json.loads(report.read_text() or "{}") if report.exists() else {}
    return Machine(folder.name, lines, own) if len(lines) > 1 else None


def show(heading: Sequence[str], rows: Iterable[Sequence[str | float]]) -> None:
    def cell(value: str | float) -> str:
        return value if isinstance(value, str) else f"{value:,.0f}" if abs(value) >= 100 else f"{value:.3g}"

    print(f"| {' | '.join(heading)} |\n|{'---|' * len(heading)}")
    print("".join(f"| {' | '.join(map(cell, row))} |\n" for row in rows))


def stage(machines: list[Machine], metric: str) -> tuple[float, float]:
    """Returns a histogram's median and p99 over all machines in ms, by a straight line within a bucket."""
    counts: Counter[float] = Counter()
    for m in machines:
        for name in m.lines[-1]:
            if bucket := re.fullmatch(metric + r'_bucket\{le="(.*)"\}', name):
                counts[1000 * float(bucket[1])] += round(m.rate(name) * 1000)

    def at(share: float) -> float:
        wanted, lower, below = share * counts[float("inf")], 0.0, 0
        for bound, count in sorted(counts.items()):
            if count >= wanted > 0:
                return lower + (bound - lower) * (wanted - below) / (count - below)
            lower, below = bound, count
        return 0

    return at(0.5), at(0.99)


def show_waits(total: Json, machines: list[Machine]) -> None:
    def whole(name: str) -> tuple[float, float]:
        return total[name]["p50_ms"], total[name]["p99_ms"]

    trips = [trip for m in machines for trip in m.round_trips()]
    rows = [("the verdict", *whole("to_verdict")), ("of which the generator's lateness", *whole("pacing"))]
    rows += [(name, *stage(machines, metric)) for name, metric in STAGES.items()]
    rows += [("any event's acknowledgement", *whole("to_ack"))]
    rows += [("a bare round trip", quantile(trips, 0.5), quantile(trips, 0.99))]
    show(("an event waits for", "median, ms", "p99, ms"), rows)


def show_machines(role: str, machines: list[Machine], events: float) -> None:
    if machines:
        rows = ((name, *spread(list(map(figure, machines)))) for name, figure in FIGURES.items())
        show((f"{len(machines)} {role}", "half", "90%", "the most"), rows)
        print(f"Their nodes took {sum(m.rate(*NODE) for m in machines) / events * 1e6:.0f} µs an event.\n")


def show_tail(machines: list[Machine]) -> None:
    """Compares the tenth of the senders whose acknowledgements took longest with the others."""
    senders = sorted((m for m in machines if m.report.get("to_ack")), key=lambda m: m.acknowledged_in("p99_ms"))
    if len(senders) < 10:
        return
    figures = ("p50_ms", "p99_ms", "max_ms")
    rows = ((f, *spread([m.acknowledged_in(f) for m in senders])) for f in figures)
    show(("a machine's acknowledgements", "half", "90%", "the last"), rows)
    first, last = senders[: -(len(senders) // 10)], senders[-(len(senders) // 10) :]
    medians = (
        (name, quantile(map(f, first), 0.5), quantile(map(f, last), 0.5), f(last[-1])) for name, f in FIGURES.items()
    )
    show(("the median machine", "of the first 90%", "of the last 10%", "the last"), medians)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("run")
    options = parser.parse_args()
    (summed,) = options.folder.glob(f"*/{options.run}.sum.json")
    total = json.loads(summed.read_text())
    start = datetime.fromisoformat(total["opened_at"]).timestamp()
    found = (read(folder, options.run, start, start + total["seconds"]) for folder in options.folder.iterdir())
    machines = [m for m in found if m]
    print(f"{total['events_per_s']:,} events/s for {total['seconds']:.0f} s. Verdicts: {total['verdicts']}\n")
    show_waits(total, machines)
    show_machines("machines with shards", [m for m in machines if m.holds_shards], total["events_per_s"])
    show_machines("machines without", [m for m in machines if not m.holds_shards], total["events_per_s"])
    show_tail(machines)


if __name__ == "__main__":
    main()
