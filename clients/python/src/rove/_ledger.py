"""Stamps events, and puts each in the ring or accounts for its drop. Whoever calls it holds the lock."""

import dataclasses
import math
from collections import deque
from collections.abc import Callable
from time import monotonic

from ._bytes import text, uint
from ._filter import UnnamedDrops
from ._frames import MAX_EVENT_BYTES, NOTICE, RESUMES, Hello, Kind, encode_event
from ._keys import KeyState, KeyTable
from ._notes import Notes
from ._reports import Reports
from ._ring import OVERHEAD, Ring
from ._settings import Settings
from ._token import FORGOTTEN, NOTHING, Clock, Name

_FULL = "the buffer is full"
_RUN_BYTES = 4096
"""Notices that lie so close are counted together."""


@dataclasses.dataclass(slots=True)
class Stats:
    """The counters of one client in one process."""

    emitted: int = 0
    acked: int = 0
    conflicts: int = 0
    dropped: int = 0
    refused: int = 0
    """The dropped events that a node has refused."""
    filtered: int = 0
    """The events that found no room even for a notice."""
    forgotten: int = 0
    """How often causal context was lost."""
    resent: int = 0
    """Counts the times that a drainer has put a record back, since its key had stalled."""
    connects: int = 0
    buffered_bytes: int = 0

    @property
    def buffered(self) -> int:
        return max(self.emitted - self.acked - self.conflicts - self.dropped, 0)


class Ledger:
    def __init__(self, settings: Settings, process: str, reports: Reports, wake: Callable[[], None]) -> None:
        self.ring = Ring(settings, process, reports)
        self.notes = Notes(process, self._store_notes, wake)
        self.counts = Stats()
        """Those that need no drainer."""
        self.hello = Hello()
        self.closed = False
        self._settings, self._reports = settings, reports
        self._notice_limit = settings.buffer_bytes + settings.drop_bytes
        self._apart = 0
        """The bytes of notices and notes that are not free, and that take nothing from the buffer."""
        self._runs: deque[tuple[int, int]] = deque()
        """Where each run of those ends, and its size."""
        self._keys = KeyTable(process, settings.keys)
        self._unnamed = UnnamedDrops()
        self._unnamed_to = 0  # the ring's tail at the last drop that went into the filter
        self._reported = 0
        self._end = 0, -1  # where the latest end begins, and where the ring ended with it
        self._complained_at = -math.inf

    def stats(self) -> Stats:
        self.ring.look()
        own, told = self.counts, self.ring.progress
        return dataclasses.replace(
            own,
            acked=told.acked,
            conflicts=told.conflicts,
            dropped=own.dropped + told.dropped,
            refused=told.refused,
            buffered_bytes=0 if self.closed else self.ring.used,
        )

    def emit(self, name: Name, past: Clock, type: str, attrs: str | Exception) -> Clock:
        """Stamps and stores an event, and returns the clock that follows it. `attrs` is JSON, or why there is none."""
        hello = self.hello
        state = self._keys.use(name, monotonic(), hello.retention(name[0]))
        seq = state.seq = state.seq + 1
        after, hint, flags = {**past[0]}, past[1], 0
        after.pop(state.source, None)
        if seq == 1 and name in self._keys.retired:
            flags = RESUMES
            if name in self._unnamed:
                after.update(FORGOTTEN)
        if seq == 1 or (after and after != state.followed):
            state.followed = after or NOTHING
        else:
            hint = hello.node
        data = encode_event(flags, state.subject, seq, type, hint, after, attrs if isinstance(attrs, str) else "")
        self.counts.emitted += 1
        if self.closed:
            self._drop(state, seq, "the client is closed")
        elif not isinstance(attrs, str):
            self._drop(state, seq, f"the attributes of {type!r} are not JSON: {attrs}")
        elif len(data) > MAX_EVENT_BYTES:
            self._drop(state, seq, f"an event passes the limit of {MAX_EVENT_BYTES} bytes")
        elif not self._store(Kind.EVENTS, data):
            self._drop(state, seq, _FULL)
        return {state.source: seq}, hello.node

    def _store(self, kind: Kind, payload: bytes) -> bool:
        """Appends a record if the buffer has room."""
        if not self._apart:
            return self.ring.append(kind, payload, self._settings.buffer_bytes)
        return self.ring.append(kind, payload, self._settings.buffer_bytes + self._count_apart())

    def _store_apart(self, kind: Kind, payload: bytes) -> bool:
        """Uses the room for notices. If they could use the buffer, they would take all that is freed in an overload."""
        size = OVERHEAD + len(payload)
        if self._count_apart() + size > self._settings.drop_bytes:
            return False
        self.ring.append(kind, payload)
        self._apart += size
        if self._runs and self._runs[-1][0] // _RUN_BYTES == self.ring.tail // _RUN_BYTES:
            size += self._runs.pop()[1]
        self._runs.append((self.ring.tail, size))
        return True

    def _count_apart(self) -> int:
        self.ring.look()
        while self._runs and self._runs[0][0] <= self.ring.progress.free:
            self._apart -= self._runs.popleft()[1]
        return self._apart

    def _drop(self, state: KeyState, seq: int, cause: str) -> None:
        """Stores a notice in an event's place, or failing that puts its key in the filter.

        A notice costs the cluster more than its event. So once they have filled their room, an overflow gets no more.
        """
        self.counts.dropped += 1
        if monotonic() - self._complained_at > 1:
            self._complained_at = monotonic()
            self._reports.add("dropped", f"events were dropped: {cause}")
        notice = encode_event(NOTICE, state.subject, seq, "", 0, NOTHING, "")
        if self.closed or len(notice) > MAX_EVENT_BYTES or not all(state.name):  # no monitor can have such a name
            return
        lasts = cause == _FULL and self.ring.progress.free < self._unnamed_to
        if lasts or not self._store_apart(Kind.EVENTS, notice):
            self._unnamed_to = self.ring.tail
            self.counts.filtered += 1
            self._unnamed.add(state.name)
            self.ring.list_entities(self._unnamed.unreported)

    def _store_notes(self, payload: bytes) -> None:
        """A note that finds no room makes its readers unsure once this process has forgotten it."""
        if not (self.closed or self._store(Kind.NOTES, payload)):
            self._store_apart(Kind.NOTES, payload)

    def store_drops(self) -> bool:
        """Appends the count and the filters of drops, and returns whether they had room."""
        if self.owes_drops and self.ring.used <= 2 * self._notice_limit:
            total = self.counts.dropped
            for report in self._unnamed.take_reports():
                self.ring.append(Kind.FILTER, report)
            self.ring.list_entities(self._unnamed.unreported)
            self.ring.append(Kind.DROPS, uint(total - self._reported) + uint(total) + text(self.notes.process))
            self._reported = total
        return not self.owes_drops

    @property
    def owes_drops(self) -> bool:
        return self.counts.dropped > self._reported and not self.closed

    @property
    def is_settled(self) -> bool:
        return self.ring.progress.settled >= self.ring.tail and not self.owes_drops

    @property
    def is_over(self) -> bool:
        """Whether the last record is an end, and all before that are settled."""
        return self.ring.tail == self._end[1] and self.ring.progress.settled >= self._end[0]

    def end(self) -> int:
        """Says that the process may vanish now, and returns the position of that record."""
        if (at := self.ring.tail) > self._end[1]:
            self.ring.append(Kind.END)
            self._end = at, self.ring.tail
        return self._end[0]

    def close(self) -> None:
        """Counts all that is unanswered, now and later, as dropped, unless the file has it."""
        if not self.closed and self.ring.in_memory:
            self.counts.dropped += self.stats().buffered
        self.closed = True
        self.ring.close()
