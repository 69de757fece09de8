"""Sends the ledger's items over one stream, and watches for a stall while any is unanswered."""

from collections import deque
from time import monotonic

from ._connection import Connection
from ._frames import Kind, Result, decode_answers, decode_questions
from ._ledger import Event, Item, Ledger, Report
from ._process import LOCK
from ._settings import Settings

TICK = 0.25
"""How often a link that has work checks on its node, and resends what the node asked for again."""
MIN_TIMEOUT = 1.0
"""What a node gets at first to acknowledge something."""
ANSWER_LIMIT = 5.0
"""The longest that a link waits for its oldest item. Nodes answer within 4 s of reading one."""
_LONE_TIMEOUT = 2.0
"""The least that a client's only URL gets. A new stream may reach another node behind it, or the same busy one."""
_STEP_ITEMS, _STEP_BYTES = 128, 128 << 10
"""Bounds what is done in one hold of the lock."""
_MAX_UNWRITTEN = 16 << 20
_STALLED_SHARE = 4
"""Stalled items may fill one of so many parts of the window, so that other keys still have room."""
_DEFERRABLE_ITEMS = 32
"""A node may gather its answers while fewer items are unanswered."""


class Link:
    def __init__(self, connection: Connection, ledger: Ledger, settings: Settings, timeout: float) -> None:
        self.connection = connection
        self.opened_at = monotonic()
        self.acknowledged = False
        """Whether the node has acknowledged anything."""
        self.failing = False
        """Whether a new stream would do better."""
        self._ledger = ledger
        self._settings = settings
        self._timeout = timeout
        self._sent: dict[int, Item] = {}
        self._repeats: set[int] = set()  # the numbers of those that came from the ledger's stalled items
        self._later: deque[Item] = deque()  # answered with retry
        self._next = 0
        self._answered_up_to = 0
        self._claimed = False
        self._patient = False  # as the node was last told
        self._progressed = False  # since the last tick
        self._heard = False  # an acknowledgement has come since the last batch
        self._behind = False  # the last batch left new items behind
        # These are counted in ticks, so that a process that stood still blames no node.
        self._stalled_for = self._head_age = 0.0
        self._head: int | None = None

    @property
    def busy(self) -> bool:
        return bool(self._sent or self._later or self._ledger.busy)

    def send(self) -> None:
        """Sends all that the window has room for."""
        ledger, first = self._ledger, self._next
        with LOCK:
            # A count that waits in a frozen node's socket would be counted twice once it is resent.
            if self._heard or not (self._sent or self._later or ledger.unsent):
                ledger.queue_count()
            if ledger.stall.take_proof() and not self._behind:
                ledger.shed(ledger.stalled)
                ledger.shed(self._later)
            if ledger.notes.calls and not self._claimed:
                self._claimed = True
                self.connection.write(Kind.WRITER, ledger.notes.process.encode())
        while self._source() is not None:
            with LOCK:
                self._send_batch(monotonic())
        self._tell_patience(writing=self._next > first)
        self._heard, self._behind = False, len(self._sent) >= self._settings.window
        self.connection.flush()

    def _source(self) -> deque[Item] | None:
        """The queue that the next item comes from, if there is one with room in the window."""
        if len(self._sent) >= self._settings.window:
            return None
        if self._ledger.stalled and _STALLED_SHARE * len(self._repeats) < self._settings.window:
            return self._ledger.stalled
        return self._ledger.queue or None

    def _send_batch(self, now: float) -> None:
        events, report = bytearray(), None
        for _ in range(_STEP_ITEMS):
            source = self._source()
            if source is None or report or len(events) >= _STEP_BYTES:
                break
            item = source.popleft()
            if not isinstance(item, Report) and not self._ledger.may_send(item, now):
                continue
            if source is self._ledger.stalled:
                self._repeats.add(self._next)
            item.sent_at = item.sent_at or now
            self._sent[self._next] = item
            self._next += 1
            if isinstance(item, Report):
                report = item
            else:
                events += item.data  # last, so that the item is put back if memory fails
        if events:
            self.connection.write(Kind.EVENTS, bytes(events))
        if report:
            self.connection.write(report.kind, report.data)

    def _tell_patience(self, writing: bool) -> None:
        """Lets the cluster batch commits and answers while nothing waits. That is not worth a write of its own."""
        patient = not self._ledger.urgent and len(self._sent) < min(_DEFERRABLE_ITEMS, self._settings.window / 4)
        if patient != self._patient and (writing or not patient):
            self._patient = patient
            self.connection.write(Kind.PATIENCE, bytes([patient]))

    def receive(self, readable: bool) -> None:
        for kind, payload in self.connection.read(readable):
            if kind == Kind.ANSWERS:
                self._progressed |= not payload  # the node is overloaded, and repeats would only add to that
                for numbers, result, cause in decode_answers(payload):
                    for first in numbers[::_STEP_ITEMS]:
                        with LOCK:
                            self._settle(range(first, min(first + _STEP_ITEMS, numbers.stop)), result, cause)
            elif kind == Kind.QUESTIONS:
                for question in decode_questions(payload):
                    if self.connection.unwritten < _MAX_UNWRITTEN:  # or else the node asks again
                        with LOCK:
                            self.connection.write(Kind.REPLIES, self._ledger.notes.reply(question))
            elif kind == Kind.GOODBYE:
                raise ConnectionError(f"it ended the stream: {payload.decode(errors='replace')!r}")
            else:
                raise ConnectionError(f"it sent a frame of kind {kind}")

    def _settle(self, numbers: range, result: Result, cause: str) -> None:
        ledger, now, acked = self._ledger, monotonic(), result == Result.ACKED
        if ledger.closed:
            return
        self._answered_up_to = max(self._answered_up_to, numbers.stop)
        for number in numbers:
            item = self._sent.pop(number, None)
            if item is None:
                raise ConnectionError(f"it answered item {number}, which is not awaited")
            was_stalled = number in self._repeats or now - item.sent_at >= MIN_TIMEOUT
            self._repeats.discard(number)
            if isinstance(item, Event) and result == Result.RETRY:
                ledger.stall.retried(now)
            elif isinstance(item, Event):
                ledger.stall.taken(was_stalled, now)
            if acked:
                ledger.acknowledge(item)
            elif result == Result.RETRY or (isinstance(item, Report) and item.kind != Kind.NOTES):
                self._later.append(item)
                continue
            else:
                ledger.reject(item, result, cause)
            # Even a node that can store nothing takes a count, or a frame with no notes.
            if isinstance(item, Event) or (item.kind != Kind.DROPS and item.data != ledger.notes.probe):
                self._heard = self._progressed = self.acknowledged = True

    def tick(self, now: float) -> None:
        """The caller holds the lock."""
        self._stalled_for = 0 if self._progressed or not self.busy else self._stalled_for + TICK
        self._progressed = False
        head = next(iter(self._sent), None)
        self._head_age = self._head_age + TICK if head is not None and head == self._head else 0
        self._head = head
        self.failing = self._is_failing(now)
        self._retry()
        self._ledger.queue_filters()

    def _is_failing(self, now: float) -> bool:
        if self._head_age >= ANSWER_LIMIT or any(now - item.sent_at > ANSWER_LIMIT for item in self._later):
            return True
        timeout = MIN_TIMEOUT if self.acknowledged else self._timeout
        if len(self._settings.nodes) == 1:
            return self._stalled_for >= max(timeout, _LONE_TIMEOUT)
        return self._stalled_for >= (TICK if self._later else timeout)

    def _retry(self) -> None:
        self._ledger.counts.resent += len(self._later)
        self._ledger.stalled += self._later
        self._later.clear()

    def put_back(self) -> None:
        """Follows the stream's end. An item that later ones have long overtaken counts as stalled."""
        again, overdue = [], monotonic() - MIN_TIMEOUT
        for number, item in self._sent.items():
            if number in self._repeats or (number < self._answered_up_to and item.sent_at <= overdue):
                self._later.append(item)
            else:
                again.append(item)
        for item in (*again, *self._later, *self._ledger.stalled):
            item.sent_at = 0
        with LOCK:
            self._retry()
            self._ledger.counts.resent += len(again)
            self._ledger.queue.extendleft(reversed(again))
