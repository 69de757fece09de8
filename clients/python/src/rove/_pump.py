"""Keeps a ring's lines. While no drainer reads the ring's file, it copies the bytes to a node."""

import contextlib
import functools
import math
import selectors
from time import monotonic

from ._bell import Bell
from ._bytes import Malformed, text, uint
from ._frames import Kind, decode_hello, decode_questions
from ._ledger import Ledger
from ._line import Line
from ._notes import OpenNote
from ._orphans import Orphan, Orphans, dead_rings
from ._reports import Code, Reports
from ._ring import name_clock, now
from ._rota import MIN_PATIENCE, Rota
from ._settings import Settings
from ._spool import PROGRESS_BYTES, SLOT_BYTES, remove_files
from ._threads import LOCK

TICK = 0.25
_GRACE, _HOPE = 0.1, 2.0
"""How long a drainer gets to find a new ring before the pump dials, and before SIGTERM is made to wait."""
_PROBE_TICKS = 4
_ADOPTION_SECONDS = 30.0
"""How long a line for a dead neighbour's ring may stand still."""
_IN_ORDER = 1
"""Begins such a line, in the place of a poll's `want`."""
_FRAME_BYTES = 16 << 10
"""A poll follows each full frame, so a slow link that carries a backlog is never silent."""
_MAX_UNWRITTEN = 16 << 20
_PROBLEMS: dict[bytes, Code] = {b"\1": "dropped", b"\2": "refused"}

# Unlike epoll, these keep no state in the kernel, which a fork would share.
_Selector = getattr(selectors, "PollSelector", selectors.SelectSelector)


class Pump:
    """One thread at a time takes its steps. With nothing to do, a step does not end."""

    def __init__(self, settings: Settings, ledger: Ledger, reports: Reports) -> None:
        self.unopened: list[OpenNote] = []
        """The notes of sealed tokens that wait for the cluster's secret."""
        self.orphans = Orphans()
        self.will_look = False
        """A new record need not ring the bell."""
        self._settings, self._ledger, self._ring, self._reports = settings, ledger, ledger.ring, reports
        self._rota = Rota(len(settings.nodes))
        self._lines: list[Line] = []
        self._local: Line | None = None
        self._claimed: Line | None = None
        self._hopes_until = math.inf
        self._want = self._ticks = 0
        self._tick_at = math.inf
        self._stride, self._stored = 1, 0

    @functools.cached_property
    def bell(self) -> Bell:
        self._hopes_until = monotonic() + _HOPE
        self._rota.dial_at = monotonic() + _GRACE * self.expects_drainer
        self.orphans.search_within(0 if self._ring.place and self._ring.place.strays else math.inf)
        return Bell()

    @property
    def is_drained(self) -> bool:
        """Whether another process reads all of the ring, or is the only one that can."""
        return bool(self._local or (not self._settings.nodes and self._ring.file)) and not self._ring.in_memory

    @property
    def is_handed_over(self) -> bool:
        """Whether that holds once this process has gone. It takes a system call, which an emit can't afford."""
        return self.is_drained and bool(self._local or (self._ring.file and self._ring.file.is_linked()))

    @property
    def _has_lost_file(self) -> bool:
        return bool((file := self._ring.file) and not file.is_open())

    @property
    def expects_drainer(self) -> bool:
        ring = self._ring
        is_found = ring.file and ring.place and ring.place.expects_drainer
        return bool(is_found) and not ring.in_memory and monotonic() < self._hopes_until

    @property
    def _dialled(self) -> list[Line]:
        """The one in use, and perhaps one that tries the first node again."""
        return [line for line in self._lines if line.index is not None and not line.orphan]

    @property
    def _line(self) -> Line | None:
        return next(iter(self._dialled), self._local)

    @property
    def _may_adopt(self) -> bool:
        return bool(self._settings.nodes and self._line and self._line.is_open)

    def is_through_adopting(self) -> bool:
        has_work = monotonic() >= self.orphans.search_at or self.orphans.waiting or self._adopted
        return not (self._may_adopt and has_work)

    def is_through(self) -> bool:
        """Whether it has delivered all that it has, or has no line and no cause to wait for one."""
        if not (self._line and self._line.is_open):
            return self._rota.failures > 0 or not (self._settings.nodes and any(dead_rings(self._prefixes)))
        return self._ledger.is_settled and self.is_through_adopting()

    def ask_for(self, position: int) -> None:
        """Has the drainer say as soon as the records before it are settled."""
        if position > max(self._want, self._ring.progress.settled):
            self._want = position
            self.bell.ring()

    def start_over(self) -> None:
        self._hang_up(self._dialled)
        self.will_look = False

    def close(self) -> None:
        if "bell" in vars(self) and self.bell.is_lost:
            self._forget_lines()
        self._hang_up(self._lines)
        if "bell" in vars(self):
            self.bell.close()

    def _hang_up(self, lines: list[Line]) -> None:
        self._lines = [line for line in self._lines if line not in lines]
        if self._local in lines:
            self._local, self.will_look = None, False
        for line in lines:
            line.close()

    def step(self, deadline: float) -> None:
        ready = self._wait(deadline)
        if self.bell.is_lost or self._has_lost_file:
            self._replace_descriptors()
            return
        if self.bell.socket in ready:
            self.bell.hush()
        if (file := self._ring.file) and file.listener in ready:
            with contextlib.suppress(BlockingIOError, ConnectionError):
                self._lines.append(Line.accept(file.listener))
                ready.append(self._lines[-1])
        if monotonic() >= self._tick_at:
            self._tick()
        self._dial()
        for line in list(self._lines):
            try:
                if line in self._lines and (line.is_open or self._open(line)):
                    for kind, payload in line.read(line in ready):
                        self._receive(line, kind, payload)
                    self._send(line)
            except (OSError, Malformed) as error:
                self._fail(line, error)
        if self._may_adopt:
            self._adopt()

    def _replace_descriptors(self) -> None:
        """Follows a daemon's closing of them all, which rings the bell."""
        with LOCK:
            self._forget_lines()
            self.bell.replace()
            if self._ring.file and not self._ring.file.reopen():
                self._ring.leave_file()
        self.bell.ring()

    def _forget_lines(self) -> None:
        """Closes nothing, since their numbers may be the program's by now."""
        for line in self._lines:
            if line.socket:
                line.socket.detach()
        self._hang_up(self._lines)

    def _wait(self, deadline: float) -> list[object]:
        """Returns what can be read."""
        began, file = monotonic(), self._ring.file
        with LOCK:
            is_waiting = any(line.waited is not None and line.index is not None for line in self._lines)
            if is_waiting or self._ledger.notes.unended or not self._ledger.is_settled:
                self._tick_at = min(self._tick_at, began + TICK * self._stride)
            self.will_look = self._tick_at < math.inf and self._line is self._local is not None
        with _Selector() as selector:
            for source in self.bell.socket, *([file.listener] if file else []):
                selector.register(source, selectors.EVENT_READ, source)
            for line in self._lines:
                if line.socket and line.events:
                    selector.register(line.socket, line.events, line)
            deadline = min(deadline, self._tick_at, self._rota.dial_at if self._needs_node else math.inf)
            deadline = min(deadline, self.orphans.search_at if self._may_adopt else math.inf)
            found = selector.select(None if deadline == math.inf else deadline - began)
        return [key.data for key, events in found if events & selectors.EVENT_READ]

    def _tick(self) -> None:
        self._tick_at, self._ticks = math.inf, self._ticks % _PROBE_TICKS + self._stride
        if self._ring.file:
            self._ring.file.mend()
        with LOCK:
            if self._ticks >= _PROBE_TICKS:
                self._ledger.notes.probe()
            self._ledger.store_drops()
            if not (self._local or self._ledger.is_over):  # a drainer that has the file needs no name for it
                self._ring.mend()
            if not self._local or self._ledger.is_settled:  # or else that could take a block under way for missing
                self._ring.store_blocks()
            if self._skips_poll():
                return
        for line in list(self._lines):
            if line.waited is not None:
                line.waited += TICK  # and not the time that has passed, so that a pause of this process blames nobody
            if line.index is not None and (line.waited or 0) >= line.patience:
                self._fail(line, "it did not answer in time")
            elif line.is_open and (line is self._local or line in self._dialled):
                self._poll(line)

    def _skips_poll(self) -> bool:
        """A progress that moves in the file is as good as an answer, and the next tick is left out."""
        local, ring, rested = self._local, self._ring, self._stride > 1
        self._stride = 1
        if not local or len(self._lines) > 1 or local.waited is not None or self._want > ring.progress.settled:
            return False
        if self._ring.in_memory:  # only an answer shows that its block may move
            return False
        ring.look()
        before, self._stored = self._stored, ring.progress.free + ring.progress.acked
        if ring.progress.free < ring.tail and self._stored > before:
            self._stride = 2
        elif ring.progress.free < ring.tail and rested:
            local.waited = 2 * TICK
        return self._stride > 1

    def _poll(self, line: Line) -> None:
        line.want, line.waited = self._want, line.waited or 0
        line.write(Kind.POLL, uint(now()) + uint(line.want if line.want > self._ring.progress.settled else 0))

    @property
    def _needs_node(self) -> bool:
        is_served = self._local and (self._local.waited or 0) < MIN_PATIENCE
        return bool(self._settings.nodes) and not (is_served or self._dialled)

    def _dial(self) -> None:
        rota, dialled = self._rota, self._dialled
        if self._needs_node and monotonic() >= rota.dial_at:
            self._lines.append(Line.dial(self._settings, rota.next, rota.patience, self.bell.ring))
        elif len(dialled) == 1 and dialled[0].index and rota.may_return(monotonic()):
            self._lines.append(Line.dial(self._settings, 0, rota.patience, self.bell.ring))

    @property
    def _adopted(self) -> list[str]:
        return [line.orphan.stem for line in self._lines if line.orphan]

    @property
    def _prefixes(self) -> list[str]:
        """Those of the neighbours' stems. A drainer that reads this ring sees to the others beside it."""
        place, is_served = self._ring.place, self._line is self._local is not None
        return list(filter(None, ["" if is_served else place.prefix, place.strays])) if place else []

    def _adopt(self) -> None:
        """Dials one more line for each dead neighbour."""
        if self.orphans.waiting or monotonic() >= self.orphans.search_at:
            index = self._dialled[0].index if self._dialled else None
            for orphan in self.orphans.next(self._prefixes, self._adopted):
                self._lines.append(Line.dial(self._settings, index or 0, _ADOPTION_SECONDS, self.bell.ring))
                self._lines[-1].orphan = orphan
                self.bell.ring()

    def _open(self, line: Line) -> bool:
        if not line.connect():
            return False
        if line.orphan:
            line.write(Kind.POLL, uint(now()) + uint(_IN_ORDER) + text(name_clock()))
        else:
            self._hang_up([other for other in self._dialled if other is not line])
            line.write(Kind.OPEN, self._ring.header + (self._ring.place.neighbourhood if self._ring.place else b""))
            line.waited = None
            self._poll(line)
        return True

    def _fail(self, line: Line, cause: object) -> None:
        if line is self._line and line.index is not None:
            self._reports.add("connection", f"node {line.host}: {cause}")
            self._rota.fail(line.index, monotonic())
            self._hopes_until = 0  # a node's directory outlasts it
        elif line.orphan:
            self.orphans.failed(line.orphan)
        self._hang_up([line])

    def _receive(self, line: Line, kind: int, payload: bytes) -> None:
        if kind == Kind.GOODBYE:
            raise ConnectionError(f"it ended the line: {payload.decode(errors='replace')!r}")
        if kind == Kind.QUESTIONS:
            for question in decode_questions(payload):
                if line.unwritten < _MAX_UNWRITTEN:  # or else the node asks again
                    with LOCK:
                        line.write(Kind.REPLIES, self._ledger.notes.reply(question))
        elif line.orphan:
            self._take_for(line.orphan, line, kind, payload)
        else:
            with LOCK:
                self._take(line, kind, payload)

    def _take_for(self, orphan: Orphan, line: Line, kind: int, payload: bytes) -> None:
        line.waited = 0
        if kind == Kind.PROGRESS and len(payload) == PROGRESS_BYTES:
            orphan.store(payload)
        elif kind == Kind.ROLL:
            line.write(Kind.TAIL, payload + uint(0) + uint(now()))
        elif kind == Kind.DELIVERED:
            remove_files(orphan.stem)
            self.orphans.delivered()
            raise ConnectionError("it has served its purpose")

    def _take(self, line: Line, kind: int, payload: bytes) -> None:
        ledger = self._ledger
        if kind == Kind.PROGRESS:
            self._advance(line, payload)
        elif kind == Kind.HELLO:
            if (hello := decode_hello(payload)).node:
                ledger.hello = hello
                ledger.counts.connects += 1
            if line.index is None:
                self._local, self._rota.next = line, 0
                self._poll(line)
        elif kind == Kind.SECRET:
            self._settings.sealer.take_cluster_secret(payload.decode(errors="replace"))
            while self.unopened:
                self.unopened.pop().end()
        elif kind == Kind.AGAIN:
            ledger.counts.resent += self._ring.append_body(payload)
        elif kind == Kind.PROBLEM:
            self._reports.add(_PROBLEMS.get(payload[:1], "connection"), payload[1:].decode(errors="replace"))
        elif kind == Kind.LOOK:
            self.orphans.search_within(0)
            line.write(Kind.LOOK)  # if this process ends before it has looked, so does the line
        elif kind == Kind.ROLL and ledger.store_drops():
            line.write(Kind.TAIL, payload + uint(self._ring.tail) + uint(now()))

    def _advance(self, line: Line, payload: bytes) -> None:
        if len(payload) != PROGRESS_BYTES:
            raise Malformed
        settled = self._ring.progress.settled
        progress = self._ring.take(payload)
        line.waited, line.sent, line.room = None, max(line.sent, progress.read), progress.room
        if progress.settled > settled or self._ledger.is_settled:
            self._rota.failures = 0
        if self._ledger.is_settled:  # by the next tick, a steady writer has emitted again
            self._ring.store_blocks()
        if line is self._local:
            self._hang_up(self._dialled)

    def _send(self, line: Line) -> None:
        if line is self._line:
            if self._ledger.notes.calls and self._claimed is not line:
                self._claimed = line
                line.write(Kind.WRITER, self._ledger.notes.process.encode())
            while (line.index is not None or self._ring.in_memory) and self._copy(line):
                pass
            if self._want > max(line.want, self._ring.progress.settled):
                self._poll(line)
        unwritten = line.unwritten
        line.flush()
        if line.orphan:
            line.waited = 0 if line.unwritten < unwritten else line.waited
            while line.unwritten < 2 * SLOT_BYTES and (piece := next(line.orphan.pieces, None)) is not None:
                line.write(Kind.FILE, piece)

    def _copy(self, line: Line) -> bool:
        """Sends one frame of the ring's bytes, and returns whether it had any."""
        with LOCK:
            start = max(line.sent, self._ring.progress.free)
            line.sent = max(start, min(self._ring.tail, line.room, start + _FRAME_BYTES))
            if line.sent > start:
                line.write(Kind.BYTES, uint(now()) + uint(start) + self._ring.read(start, line.sent))
            if line.sent == start + _FRAME_BYTES:
                self._poll(line)
            return line.sent > start
