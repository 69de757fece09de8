"""Times `emit` against a running cluster that has rules for `parcel`: ROVE_URL=... python bench.py"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import rove

TYPES = "registered", "cleared", "paid", "released"


def emit_parcels(client: rove.Client, prefix: str, parcels: int, rate: float) -> list[int]:
    """Gives each parcel a flow and four events, and returns the nanoseconds that each event took."""
    times, began = [], time.monotonic()
    for number in range(parcels):
        key = f"{prefix}-{number}"
        with client.flow():
            for type in TYPES:
                before = time.perf_counter_ns()
                client.emit("parcel", key, type, route="import", grams=number)
                times.append(time.perf_counter_ns() - before)
        if (ahead := began + len(times) / rate - time.monotonic()) > 0:
            time.sleep(ahead)
    return times


def compute() -> None:
    while True:
        sum(range(100))


def measure(threads: int, rate: int, seconds: int = 10) -> None:
    client, run, cpu = rove.Client("bench"), time.time_ns(), time.process_time()
    parcels = rate * seconds // len(TYPES) // threads
    with ThreadPoolExecutor(threads) as pool:
        lists = pool.map(lambda i: emit_parcels(client, f"{run}-{i}", parcels, rate / threads), range(threads))
    client.close()
    cpu = time.process_time() - cpu
    times = sorted(took / 1000 for some in lists for took in some)
    median, p99, p9999 = (times[int(share * len(times))] for share in (0.5, 0.99, 0.9999))
    print(
        f"{rate:6} events/s from {threads} threads: median {median:.1f} µs, p99 {p99:.0f}, p99.99 {p9999:.0f},"
        f" {sum(took > 1000 for took in times)} over 1 ms;"
        f" {1e6 * cpu / len(times):.0f} µs of CPU in all for each of {client.stats().acked} acknowledged events"
    )


if __name__ == "__main__":
    for load in (1, 200), (1, 5000), (1, 20_000), (8, 20_000):
        measure(*load)
    print("beside a thread that computes, whose CPU counts too:")
    threading.Thread(target=compute, daemon=True).start()
    measure(1, 5000)
