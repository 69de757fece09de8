"""What a process knows of its parent and its children, when no token passes between them.

A parent can learn that a child's work is done by a result or an exit, which no library sees. So a child marks the keys
of such work in its parent's memory, and the parent is unsure of them. See journal/pools-of-processes.md.
"""

import contextlib
import itertools
import mmap
import os
import struct
import sys
import threading
import time
import traceback
import zlib
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from ._flow import CURRENT, Origin
from ._strays import COUNT
from ._token import Clock, Name, Token, forget

_NAME = "rove-children"
_CLOSE_ON_EXEC = 1
_SLOTS = 1 << 20
_ANY_KEY = 0
"""The slot for what has no name, such as the events behind a reference."""
_STAMP = struct.Struct("QQ")
"""Follows a table's slots, and differs after each mark."""
_MAX_FORKS = 8
_POOLS = {
    "multiprocessing.pool": {"worker", "mapstar", "starmapstar"},
    "concurrent.futures.process": {"_process_worker", "_process_chunk"},
}
"""Each kind of pool's module, and the functions in it that only a worker runs."""
_LIBRARIES = f"{__package__}.", "multiprocessing.", "concurrent."


def _new_table() -> mmap.mmap:
    if sys.platform == "linux":
        with contextlib.suppress(ImportError, AttributeError, OSError, ValueError):
            import ctypes  # since portable builds of Python lack os.memfd_create

            with open(ctypes.CDLL(None).memfd_create(_NAME.encode(), _CLOSE_ON_EXEC), "r+b") as file:
                file.truncate(_SLOTS + _STAMP.size)
                return mmap.mmap(file.fileno(), 0)
    with contextlib.suppress(ImportError, AttributeError, OSError):
        return _Heirloom().table
    return mmap.mmap(-1, _SLOTS + _STAMP.size)


class _Heirloom:
    """A table among the settings that multiprocessing passes to each child that it spawns."""

    def __init__(self) -> None:
        from multiprocessing import current_process, heap

        self._arena = heap.Arena(_SLOTS + _STAMP.size)
        self.table = self._arena.buffer
        current_process()._config[_NAME] = self  # type: ignore[attr-defined]

    def __reduce__(self) -> tuple[object, ...]:
        from multiprocessing.context import get_spawning_popen

        can_pass = type(get_spawning_popen()).__module__.startswith("multiprocessing.")
        return (_inherit, (self._arena,)) if can_pass else (bool, ())


def _inherit(arena: Any) -> None:
    FAMILY._ancestors.append(arena.buffer)


def _parent() -> int | None:
    """The process that has started this one with multiprocessing."""
    find = getattr(sys.modules.get("multiprocessing"), "parent_process", None)
    return parent.pid if find and (parent := find()) else None


def _line_of(pid: int) -> list[int]:
    """A process, and those above it for as long as multiprocessing has started each anew."""
    line = [pid]
    with contextlib.suppress(OSError):
        while b"from multiprocessing." in Path(f"/proc/{pid}/cmdline").read_bytes():
            line.append(pid := int(Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()[1]))
    return line


def _tables_of(pids: list[int]) -> list[mmap.mmap]:
    """On Linux, a child that was not forked from its parent finds its ancestors' tables by itself."""
    tables = {}
    for pid in pids:
        with contextlib.suppress(OSError), os.scandir(f"/proc/{pid}/fd") as files:
            for path in files:
                with contextlib.suppress(OSError, ValueError):
                    if os.readlink(path).startswith(f"/memfd:{_NAME} "):
                        with open(path, "r+b") as file:
                            tables[os.fstat(file.fileno()).st_ino] = mmap.mmap(file.fileno(), _SLOTS + _STAMP.size)
    return list(tables.values())


def _slot(name: Name) -> int:
    return 1 + zlib.crc32("\0".join(name).encode(errors="replace")) % (_SLOTS - 1)


def _calls_of(thread: int | None) -> list[tuple[str, str]]:
    """The module and function of each of a thread's frames, from the innermost on."""
    frames = traceback.walk_stack(sys._current_frames().get(thread or 0))
    return [(frame.f_globals.get("__name__", ""), frame.f_code.co_name) for frame, _ in frames]


class Family:
    """Whoever calls it holds the lock."""

    def __init__(self) -> None:
        self.in_pool = False
        """This process is a pool's worker, so any of its work may be for a flow of its parent."""
        self.spawned = False
        """It has inherited nothing of the flow that started it."""
        self._table = _new_table()
        # These are never closed, since a daemon may have closed their descriptors and used the numbers again.
        self._ancestors: list[mmap.mmap] = []
        self._stamp = bytes(_STAMP.size)
        self._changed_at = self._forks = 0
        self._knows_parent = False

    def forked(self, forks_again: bool) -> None:
        """The callers tell what has made this process, unless they are about to make another."""
        inherited = self._table
        callers = [] if forks_again else [module for module, _ in _calls_of(threading.get_ident())]
        modules = set(itertools.takewhile(lambda name: name.startswith(_LIBRARIES), callers))
        is_process = "multiprocessing.popen_fork" in modules
        self._knows_parent |= is_process
        if modules & _POOLS.keys():
            self.in_pool = True
            CURRENT.set(None)  # whichever flow made the pool grow is not that of its tasks
        if self._forks < _MAX_FORKS:
            self._forks += 1
            self._ancestors.append(inherited)
            self._table = _new_table()
            # A child may go on from an earlier one's work, unless it is the worker of a server.
            if any(inherited[_SLOTS:]) and (CURRENT.get() or is_process):
                self._table[:] = inherited[:]
        self._stamp, self._changed_at = bytes(_STAMP.size), 0

    def look_around(self) -> None:
        if (stamp := self._table[_SLOTS:]) != self._stamp:
            self._stamp, self._changed_at = stamp, COUNT.next()
        # A spawned child imports the program, and so may use its client, before it knows its parent.
        if not self._knows_parent and (parent := _parent()):
            self._knows_parent = self.spawned = True
            self._ancestors += _tables_of(_line_of(parent))
            calls = _calls_of(threading.main_thread().ident)
            self.in_pool = any(function in _POOLS.get(module, ()) for module, function in calls)

    def mark(self, name: Name, origin: Origin) -> None:
        """Tells of an event, unless its work began with a message to this process, whose answer can have a token."""
        self._mark(map(_slot, [name]), origin)

    def mark_all(self, token: Token, origin: Origin) -> None:
        """The same for what a call or a transaction has brought."""
        if token:
            self._mark(itertools.chain(map(_slot, token.clocks), [_ANY_KEY] if token.rest else []), origin)

    def _mark(self, slots: Iterable[int], origin: Origin) -> None:
        if self._ancestors and origin.received_by != os.getpid():
            for slot, table in itertools.product(slots, self._ancestors):
                table[slot] = 1
            stamp = _STAMP.pack(os.getpid(), time.monotonic_ns())
            for table in self._ancestors:
                table[_SLOTS:] = stamp

    def add_to_clock(self, name: Name, clock: Clock, origin: Origin) -> Clock:
        is_marked = self._changed_at > origin.since and (self._table[_ANY_KEY] or self._table[_slot(name)])
        return forget(clock) if is_marked else clock

    def add_to_token(self, token: Token, origin: Origin) -> Token:
        if self._changed_at <= origin.since:
            return token
        return Token({n: self.add_to_clock(n, clock, origin) for n, clock in token.clocks.items()}, True, token.refs)


FAMILY = Family()
