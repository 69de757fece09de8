"""Tells when a worker of `multiprocessing.Pool` takes and ends a task. See journal/pools-of-processes.md."""

import multiprocessing.pool
import pickle
from collections.abc import Callable
from typing import Any

_NO_MORE = {pickle.dumps(None, protocol) for protocol in range(pickle.HIGHEST_PROTOCOL + 1)}


def around_each_task(before: Callable[[], None], after: Callable[[], None]) -> bool:
    """Returns False unless this is such a worker. It changes only the worker's own ends of the pool's queues."""
    process: Any = multiprocessing.current_process()
    if process._target is not multiprocessing.pool.worker:  # type: ignore[attr-defined]
        return False
    reader, writer = process._args[0]._reader, process._args[1]._writer
    receive, send = reader.recv_bytes, writer.send_bytes

    def receive_task() -> bytes:
        task: bytes = receive()
        if not any(task == last for last in _NO_MORE):
            before()
        return task

    def send_result(result: bytes) -> None:
        after()
        send(result)

    reader.recv_bytes, writer.send_bytes = receive_task, send_result
    return True
