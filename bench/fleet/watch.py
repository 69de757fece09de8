"""Records where one machine's time goes, as a line of JSON every few seconds, until it is ended.

Start it beside each node, and give the files to table.py. It needs Linux, and ROVE_TOKEN if the node has one.
"""

import argparse
import json
import os
import socket
import time
import urllib.request
from pathlib import Path
from urllib.parse import urlsplit

TICK = 1 / os.sysconf("SC_CLK_TCK")
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
PROBES = 3

Counts = dict[str, float]


def machine() -> Counts:
    """Returns the cores' seconds in each state, and the work of the network and the disks."""
    ticks = Path("/proc/stat").read_text().split()[1:]
    counts = {state: int(n) * TICK for state, n in zip(CPU_STATES, ticks, strict=False)}
    names, values = (
        line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:")
    )
    tcp = dict(zip(names, values, strict=True))
    counts |= {
        "segments_in": int(tcp["InSegs"]),
        "segments_out": int(tcp["OutSegs"]),
        "resent": int(tcp["RetransSegs"]),
    }
    disks = [
        path.read_text().split() for path in Path("/sys/block").glob("*/stat") if (path.parent / "device").exists()
    ]
    counts["disk_read"] = sum(int(d[2]) for d in disks) * 512
    counts["disk_written"] = sum(int(d[6]) for d in disks) * 512
    counts["disk_busy"] = max((int(d[9]) for d in disks), default=0) / 1000
    return counts


def processes() -> Counts:
    """Returns the CPU seconds of `rove node` and `rove load`, their threads' waits for a core, and their memory."""
    counts: Counts = {}
    for folder in Path("/proc").glob("[0-9]*"):
        try:
            words = (folder / "cmdline").read_bytes().split(b"\0")
            if len(words) < 2 or b"rove" not in words[0] or words[1] not in (b"node", b"load"):
                continue
            stat = (folder / "stat").read_text().rpartition(")")[2].split()
            waited = sum(int(task.read_text().split()[1]) for task in folder.glob("task/*/schedstat")) / 1e9
        except OSError:  # the process has ended
            continue
        own = {"user": int(stat[11]) * TICK, "system": int(stat[12]) * TICK, "runnable": waited}
        own["mib"] = int(stat[21]) * os.sysconf("SC_PAGE_SIZE") / 2**20
        for name, value in own.items():
            key = f"{words[1].decode()}_{name}"
            counts[key] = counts.get(key, 0) + value
    return counts


def metrics(url: str) -> Counts:
    """Returns the node's metrics that are not zero and have no label but a bucket's, or none if it does not answer."""
    request = urllib.request.Request(
        url + "/metrics", headers={"Authorization": f"Bearer {os.getenv('ROVE_TOKEN', '')}"}
    )
    try:
        with urllib.request.urlopen(request, timeout=2) as response:
            lines = response.read().decode().splitlines()
    except OSError:
        return {}
    pairs = (line.rsplit(" ", 1) for line in lines if line.startswith("rove_") and ("{" not in line or "{le=" in line))
    return {name: float(value) for name, value in pairs if float(value)}


def round_trip(url: str) -> float | None:
    """Returns the seconds that it takes to open a connection, which the other machine's kernel answers."""
    peer = urlsplit(url)
    address = (socket.gethostbyname(peer.hostname or ""), peer.port or 80)
    with socket.socket() as probe:
        probe.settimeout(2)
        began = time.monotonic()
        failed = probe.connect_ex(address)
        return None if failed else round(time.monotonic() - began, 5)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--url", required=True, help="this machine's node")
    parser.add_argument("--peer", required=True, help="another machine's node, to which round trips are timed")
    parser.add_argument("--every", type=float, default=5, help="seconds between lines")
    options = parser.parse_args()
    while True:
        line = {"at": time.time(), "cores": os.cpu_count(), **machine(), **processes(), **metrics(options.url)}
        rounded = {name: round(value or 0, 5) for name, value in line.items()}
        print(json.dumps(rounded | {"round_trips": [round_trip(options.peer) for _ in range(PROBES)]}), flush=True)
        time.sleep(options.every)


if __name__ == "__main__":
    main()
