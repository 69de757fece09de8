"""Stamps events, and accounts for each until it is acknowledged or the cluster knows of its drop. It does no I/O."""

import math
from collections import deque
from dataclasses import dataclass
from time import monotonic

from ._bytes import text, uint
from ._filter import UnnamedDrops
from ._frames import MAX_EVENT_BYTES, NOTICE, RESUMES, Hello, Kind, Result, encode_event
from ._keys import KeyState, KeyTable
from ._notes import Notes
from ._reports import Reports
from ._settings import Settings
from ._stall import Stall
from ._token import FORGOTTEN, NOTHING, Clock, Name

_ITEM_OVERHEAD = 400
"""About what an item's objects take on the heap, beside its data."""
_RESERVED_SHARE = 8
"""Stalled events leave one of so many parts of the buffer to the keys that are being acknowledged."""
_MAX_UNSTORED_BYTES = 16 << 20
"""Bounds the notes that wait to be stored. A reference to any further one is unsure once this process forgets it."""


@dataclass(slots=True)
class Stats:
    """The counters of one client in one process."""

    emitted: int = 0
    acked: int = 0
    conflicts: int = 0
    dropped: int = 0
    refused: int = 0
    """The dropped events that a node has refused."""
    filtered: int = 0
    """The dropped events that no notice names."""
    forgotten: int = 0
    """How often causal context was lost."""
    resent: int = 0
    connects: int = 0
    buffered_bytes: int = 0

    @property
    def buffered(self) -> int:
        return self.emitted - self.acked - self.conflicts - self.dropped


@dataclass(slots=True)
class Event:
    """An event, or with no type the notice of a dropped one."""

    data: bytes
    state: KeyState
    seq: int
    type: str | None
    order: int
    """Its place among the items that a flush waits for."""
    expiry: float
    sent_at: float = 0
    """When it was first sent on the current link."""


@dataclass(slots=True)
class Report:
    """A frame of notes, or a count or a filter of drops."""

    data: bytes
    kind: Kind
    order: int
    """For notes it is as an event's. Otherwise it says how many drops are accounted for."""
    sent_at: float = 0


Item = Event | Report


@dataclass(eq=False)
class Flush:
    up_to: int
    open: int
    drops: tuple[int, int] | None = None
    """The dropped and the filtered events that must be reported too, known once `open` is 0."""


class Ledger:
    def __init__(self, settings: Settings, notes: Notes, reports: Reports) -> None:
        self.notes = notes
        self.counts = Stats()
        self.hello = Hello()
        self.closed = False
        self.queue: deque[Item] = deque()
        """Items to send, oldest first."""
        self.stalled: deque[Item] = deque()
        """The same for items that a node did not answer in time, perhaps because of their keys."""
        self.stall = Stall()
        self.flushes: list[Flush] = []
        self._settings = settings
        self._reports = reports
        self._keys = KeyTable(notes.process, settings.keys)
        self._unnamed = UnnamedDrops()
        self._reported = {Kind.DROPS: 0, Kind.FILTER: 0}
        self._reporting = {Kind.DROPS: 0, Kind.FILTER: 0}  # the frames that are not acknowledged
        self._notice_bytes = 0
        self._unstored_bytes = 0
        self._order = 0
        self._open = 0
        self._complained_at = -math.inf

    def emit(self, name: Name, past: Clock, type: str, attrs: str | Exception) -> Clock:
        """Stamps and queues an event, and returns the clock that follows it. `attrs` is JSON, or why there is none."""
        now, counts, hello = monotonic(), self.counts, self.hello
        state = self._keys.hold(name, now - hello.retention(name[0]))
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
        self._order += 1
        event = Event(data, state, seq, type, self._order, now + self._settings.give_up)
        cost = _ITEM_OVERHEAD + len(data)
        counts.emitted += 1
        self._open += 1
        if self.closed:
            self._drop(event, "the client is closed")
        elif not isinstance(attrs, str):
            self._drop(event, f"the attributes of {type!r} are not JSON: {attrs}")
        elif len(data) > MAX_EVENT_BYTES:
            self._drop(event, f"an event passes the limit of {MAX_EVENT_BYTES} bytes")
        elif counts.buffered_bytes + cost > self._settings.buffer_bytes:
            self._drop(event, "the buffer is full")
        else:
            counts.buffered_bytes += cost
            self.queue.append(event)
        return {state.source: seq}, hello.node

    def _drop(self, event: Event, cause: str = "") -> None:
        """Replaces an event with a notice, or failing that with an entry in the filter."""
        self.counts.dropped += 1
        if cause and monotonic() - self._complained_at > 1:
            self._complained_at = monotonic()
            self._reports.add("dropped", f"events were dropped: {cause}")
        data = encode_event(NOTICE, event.state.subject, event.seq, "", 0, NOTHING, "")
        if self.closed or len(data) > MAX_EVENT_BYTES:  # no monitor can have so long a name
            self._finish(event)
        elif self._notice_bytes + _ITEM_OVERHEAD + len(data) > self._settings.drop_bytes:
            self._filter(event.state.name)
            self._finish(event)
        else:
            self._notice_bytes += _ITEM_OVERHEAD + len(data)
            self.queue.append(Event(data, event.state, event.seq, None, event.order, math.inf))

    def _filter(self, name: Name) -> None:
        if all(name):
            self.counts.filtered += 1
            self._unnamed.add(name)

    def _unbuffer(self, event: Event) -> None:
        if event.type is None:
            self._notice_bytes -= _ITEM_OVERHEAD + len(event.data)
        else:
            self.counts.buffered_bytes -= _ITEM_OVERHEAD + len(event.data)

    def _finish(self, item: Item) -> None:
        if isinstance(item, Event):
            self._keys.release(item.state, monotonic())
        else:
            self._unstored_bytes -= _ITEM_OVERHEAD + len(item.data)
        self._open -= 1
        for flush in self.flushes:
            flush.open -= item.order <= flush.up_to

    def may_send(self, event: Event, now: float) -> bool:
        """Drops an event that is too old. A late repeat might start a new monitor, and get a second verdict."""
        if now > event.expiry:
            self._give_up(event)
            return False
        if event.type is not None:
            event.expiry = min(event.expiry, now + self.hello.retention(event.state.name[0]) / 2)
        return True

    def _give_up(self, event: Event) -> None:
        self._unbuffer(event)
        self._drop(event, "no node acknowledged them in time")

    def expire_one(self, now: float) -> bool:
        """Makes room while there is no node, and returns whether there may be more to do."""
        if not self.queue:
            return False
        oldest = self.queue[0]
        if isinstance(oldest, Report) or oldest.type is None:
            self.stalled.append(oldest)
        elif now > oldest.expiry:
            self._give_up(oldest)
        else:
            return False
        self.queue.popleft()
        return True

    def shed(self, stalled: deque[Item]) -> None:
        """Drops stalled events to keep a part of the buffer free for other keys."""
        for _ in range(len(stalled)):
            if self.counts.buffered_bytes <= self._settings.buffer_bytes * (1 - 1 / _RESERVED_SHARE):
                return
            item = stalled.popleft()
            if isinstance(item, Event) and item.type is not None:
                self._unbuffer(item)
                self._drop(item, "the buffer is full")
            else:
                stalled.append(item)

    def acknowledge(self, item: Item) -> None:
        if isinstance(item, Event):
            self._unbuffer(item)
            self.counts.acked += item.type is not None
        elif item.kind != Kind.NOTES:
            self._reporting[item.kind] -= 1
            if not self._reporting[item.kind]:
                self._reported[item.kind] = item.order
            return
        self._finish(item)

    def reject(self, item: Item, result: Result, cause: str) -> None:
        """Takes a refusal or a conflict, of anything but a report of drops."""
        if isinstance(item, Event):
            self._unbuffer(item)
            entity, key = item.state.name
            if item.type is None:  # its entity has no rules now, but the key may have a monitor or get one
                self._filter(item.state.name)
            else:
                event = f"{item.type[:100]!r} of {entity[:100]!r} {key[:100]!r}"
                cause = cause or "its identity was used with other content"
                self._reports.add("refused", f"the node refused an event: {event}: {cause}")
                if result == Result.REFUSED:
                    self.counts.refused += 1
                    self._drop(item)
                    return
                self.counts.conflicts += 1
        self._finish(item)

    def queue_notes(self, frames: list[bytes], awaited: bool = False) -> None:
        """With `awaited`, the flushes that are under way wait for these too."""
        for data in frames:
            if not self.closed and self._unstored_bytes + len(data) <= _MAX_UNSTORED_BYTES:
                self._unstored_bytes += _ITEM_OVERHEAD + len(data)
                self._order += 1
                self._open += 1
                self.queue.append(Report(data, Kind.NOTES, 0 if awaited else self._order))
                for flush in self.flushes:
                    flush.open += awaited

    def queue_count(self) -> None:
        """Reports the drops that no node has counted, unless an earlier count is on its way."""
        total, told = self.counts.dropped, self._reported[Kind.DROPS]
        if total > told and not self._reporting[Kind.DROPS]:
            self._report(Kind.DROPS, total, [uint(total - told) + uint(total) + text(self.notes.process)])

    def queue_filters(self) -> None:
        if not self._reporting[Kind.FILTER]:
            self._report(Kind.FILTER, self.counts.filtered, self._unnamed.take_reports())

    def _report(self, kind: Kind, up_to: int, frames: list[bytes]) -> None:
        self._reporting[kind] = len(frames)
        self.queue.extendleft(Report(data, kind, up_to) for data in frames)

    @property
    def unsent(self) -> int:
        return len(self.queue) + len(self.stalled)

    @property
    def busy(self) -> bool:
        """Whether there is anything to send."""
        return self.unsent > 0 or not self._has_reported(self.counts.dropped, self.counts.filtered)

    @property
    def settled(self) -> bool:
        """Whether all is accounted for."""
        return not (self._open or self.busy)

    @property
    def urgent(self) -> bool:
        """Whether anything waits for answers: a flush, further items or a buffer that is filling."""
        filling = self.counts.buffered_bytes > self._settings.buffer_bytes / _RESERVED_SHARE
        return bool(self.flushes or self.unsent or filling)

    def _has_reported(self, dropped: int, filtered: int) -> bool:
        return self._reported[Kind.DROPS] >= dropped and self._reported[Kind.FILTER] >= filtered

    def begin_flush(self) -> Flush:
        """The caller must take the flush out of `flushes`."""
        self.notes.end_frame()
        self.queue_notes(self.notes.take_frames())
        self.flushes.append(flush := Flush(self._order, self._open))
        return flush

    def is_flushed(self, flush: Flush) -> bool:
        if flush.open > 0:
            return False
        flush.drops = flush.drops or (self.counts.dropped, self.counts.filtered)
        return self._has_reported(*flush.drops)

    def describe_unanswered(self) -> str:
        return f"{self.counts.buffered} events, and any notes and reports of drops, are not acknowledged"

    def close(self) -> None:
        """Counts all that is unanswered, now and later, as dropped."""
        self.closed = True
        self.queue.clear()
        self.stalled.clear()
        self.counts.dropped += self.counts.buffered
        self.counts.buffered_bytes = 0
