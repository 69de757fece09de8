"""Finds the rings of dead neighbours, and reads them for the lines that deliver them."""

import contextlib
import math
import os
from collections.abc import Collection, Iterator
from time import monotonic
from zlib import crc32

from ._spool import DRAINED_AT, HEADER_BYTES, IN_MEMORY_AT, PROGRESS_BYTES, PUMPED_AT, SLOT_BYTES, is_orphan

_NUMBER_BYTES, _CHECK_BYTES = 8, 4
_MAX_ADOPTIONS = 16
_MIN_REST, _MAX_REST = 1.0, 60.0
"""Between a failed adoption and the next search."""
_FORK_GAP, _FORK_SECONDS = 0.1, 2.0
"""How soon and how long it searches after a fork, since a child that does one job may end before it has a line."""


def _number(data: bytes | bytearray) -> int:
    return int.from_bytes(data[:_NUMBER_BYTES], "little")


def _free_of(progress: bytes | bytearray) -> int:
    """A kill may have torn it."""
    return _number(progress) if crc32(progress[:-_CHECK_BYTES]) == _number(progress[-_CHECK_BYTES:]) else 0


class Orphan:
    """A dead writer's ring. It keeps no descriptor, which the program might close. Its calls raise OSError."""

    def __init__(self, stem: str) -> None:
        self.stem = stem
        self.pieces = self._read()
        """The payloads of its `file` frames."""

    def _read(self) -> Iterator[bytes]:
        with open(self.stem + ".ring", "rb", 0) as file:
            header, size = bytearray(file.read(HEADER_BYTES)), os.fstat(file.fileno()).st_size
            offsets = range(HEADER_BYTES, size, SLOT_BYTES)
            slots = {_number(os.pread(file.fileno(), _NUMBER_BYTES, at)): at for at in reversed(offsets)}
        slots.pop(0, None)
        if len(header) == HEADER_BYTES:  # or else a drainer has delivered it, and could not remove it
            header[IN_MEMORY_AT] |= any(at + SLOT_BYTES > size for at in slots.values())
            free = max(_free_of(header[at : at + PROGRESS_BYTES]) for at in (DRAINED_AT, PUMPED_AT))
            yield bytes(header)
            for number, at in sorted(slots.items()):
                if number > free // (SLOT_BYTES - _NUMBER_BYTES):
                    yield self._read_at(at, min(SLOT_BYTES, size - at)).ljust(SLOT_BYTES, b"\0")
        yield b""

    def _read_at(self, offset: int, size: int) -> bytes:
        with open(self.stem + ".ring", "rb", 0) as file:
            if len(data := os.pread(file.fileno(), size, offset)) < size:
                raise OSError("another drainer has delivered the ring")
        return data

    def store(self, progress: bytes) -> None:
        """Lets the next adoption go on from there."""
        if _free_of(progress) > _free_of(self._read_at(PUMPED_AT, PROGRESS_BYTES)):
            with open(self.stem + ".ring", "r+b", 0) as file:
                os.pwrite(file.fileno(), progress, PUMPED_AT)


def dead_rings(prefixes: Collection[str], known: Collection[str] = ()) -> Iterator[str]:
    """The stems of this user's rings whose writers have ended."""
    for folder, start in map(os.path.split, prefixes):
        with contextlib.suppress(OSError):
            for name in os.listdir(folder):
                stem = f"{folder}/{name.removesuffix('.ring')}"
                if name.startswith(start) and name.endswith(".ring") and stem not in known and is_orphan(stem):
                    yield stem


class Orphans:
    """Says when to search, and which rings to deliver next."""

    def __init__(self) -> None:
        self.search_at = math.inf
        self.waiting: list[str] = []
        self._rest = _MIN_REST
        self._most = _MAX_ADOPTIONS
        """It falls to one at a failure, since many lines on a slow link are all too slow."""
        self._forked_at = -math.inf

    def follow_fork(self) -> None:
        self._forked_at = monotonic()
        self.search_within(_FORK_GAP)

    def search_within(self, seconds: float) -> None:
        self.search_at = min(self.search_at, monotonic() + seconds)

    def next(self, prefixes: Collection[str], taken: Collection[str]) -> list[Orphan]:
        """Those to add to the ones whose lines are open."""
        if monotonic() >= self.search_at:
            self.search_at = math.inf
            self.waiting += dead_rings(prefixes, {*taken, *self.waiting})
            if prefixes and (since := monotonic() - self._forked_at) < _FORK_SECONDS:
                self.search_within(max(since, _FORK_GAP))
        room = max(self._most - len(taken), 0)
        stems, self.waiting = self.waiting[:room], self.waiting[room:]
        return list(map(Orphan, stems))

    def delivered(self) -> None:
        self._rest, self._most = _MIN_REST, min(self._most + 1, _MAX_ADOPTIONS)

    def failed(self, orphan: Orphan) -> None:
        """Tries again later, unless another has delivered it."""
        if not os.path.exists(orphan.stem + ".ring"):
            return
        self._most = 1
        if self.search_at == math.inf:
            self.search_within(self._rest)
            self._rest = min(2 * self._rest, _MAX_REST)
