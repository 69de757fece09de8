"""Joins flows to a PostgreSQL transaction. It does no I/O: it gives queries, and takes their results.

Only the database knows a transaction's events, because of triggers and savepoints. So the flows get a ticket,
which is a reference that a relay answers for. In turn, the events that SQL writes refer to a note of the flows.
"""

from __future__ import annotations

import json
from collections.abc import Callable, Iterable, Mapping
from typing import Any

from ._attrs import as_name, to_json
from ._carrier import Carrier
from ._flow import CURRENT, NO_ORIGIN, Body, Flow
from ._gate import FLAG, Gate, State
from ._process import LOCK
from ._text import encode_with
from ._token import LOST, UNREAD, Name, Token, counted, join_all

_ENDED, _COMMITTED = 2, 3
"""The marks of a ticket. A commit can fail and yet take effect."""
_TOKEN_BYTES = 4 << 10
"""Bounds the token that each event from SQL has in its row."""
_MAX_KEYS = 100

Query = tuple[str, list[str] | None]

# A query in a transaction would take its snapshot, and SHOW takes none. So this marks its session with a setting
# that is named after the database. No rollback or reset makes a setting unknown again.
MARK: Query = ("SELECT name, set_config(replace(name, 'db.', 'rove.db_'), '', true) FROM rove.database() name", None)


def _call(function: str, argument: object) -> Query:
    return f"SELECT rove.{function}(%s)", [json.dumps(argument, ensure_ascii=False)]


PENDING = _call("pending", "")
READ_ONLY: Query = ("SHOW transaction_read_only", None)


def ask_latest(names: Iterable[Name]) -> Query:
    return _call("latest", [{"entity": entity, "key": key} for entity, key in names])


def take_latest(carrier: Carrier, result: str) -> None:
    with LOCK:
        carrier.follow(CURRENT.get(), _token_after(json.loads(result)))


def _token_after(events: list[dict[str, Any]]) -> Token:
    """A key's events come in order, and the last stands for the others."""
    return Token.of({(event["entity"], event["key"]): ({event["source"]: event["seq"]}, 0) for event in events})


def _with_few_keys(token: Token, carrier: Carrier) -> Token:
    """Each ticket costs time for every key of its flow, so many go into a note. A tree would make them all lossy."""
    return token if len(token.clocks) <= _MAX_KEYS or token.lossy else Token.refer(carrier.spill(token))


class Ticket:
    def __init__(self, carrier: Carrier, look: Callable[[], State], database: str = "") -> None:
        """Only the wrapper that begins a transaction knows its database's name."""
        self._carrier = carrier
        self._look = look
        self._database = database
        self._flows = [CURRENT.get()]
        self._sources: list[str] = []
        self._ended = False
        self._successor: Ticket | None = None
        self._gate = Gate(carrier.sender.notes, look, [])
        self._gained = Flow(NO_ORIGIN, carrier.spill)
        with LOCK:
            if flow := CURRENT.get():
                flow.shorten(lambda own: _with_few_keys(own, carrier))
            self._note = carrier.open_call(self._gained)
            self._first = self._past()
            reference = Token.refer({self._note.source: counted(1)})
            self._token = carrier.write(None, self._first, False, _TOKEN_BYTES, reference)
            self._process, self._number = next(carrier.tickets)

    def sibling(self, carrier: Carrier, look: Callable[[], State]) -> Ticket:
        """Another ticket in the same database."""
        return Ticket(carrier, look, self._database)

    def successor(self, look: Callable[[], State]) -> Ticket:
        """The ticket for a transaction that has taken the place of this one's. It is sealed and ended with this."""
        self._successor = self.sibling(self._carrier, look)
        self._successor._flows = self._flows
        return self._successor

    def is_open_for(self, carrier: Carrier) -> bool:
        return not self._ended and self._carrier is carrier

    def has_escaped(self) -> bool:
        with LOCK:
            self._gate.look()
            return self._gate.escaped

    def question(self) -> Query | None:
        """Asks whether the database still has the ticket, unless the driver shows that."""
        with LOCK:
            if not self._sources or self._gate.look() is not State.HIDDEN:
                return None
        return "SELECT strpos(coalesce(current_setting('rove.flow', true), ''), %s)::text", self._sources[-1:]

    def answered(self, result: str) -> None:
        if result == "0":
            with LOCK:
                self._gate.escape()

    def lose(self, cause: str) -> None:
        with LOCK:
            for flow in self._flows:
                self._carrier.lose(flow, cause)

    def _references(self, mark: int) -> Token:
        return Token.refer(dict.fromkeys(self._sources, mark))

    def _without_tickets(self, token: Token) -> Token:
        """An event follows all that its database has for its key. By a ticket it could even come to follow itself."""
        if not self._database:
            return token
        return token.without(lambda source: source.startswith(f"?{self._database}/") or self._gate.is_own(source))

    def _past(self) -> Token:
        return self._without_tickets(join_all([self._carrier.past(flow) for flow in self._flows]))

    def announce(self, marked: bool) -> Query:
        """For a new transaction. Unless that has just `marked` its session, this fails in any other database.

        Unlike a query it takes no snapshot, so the program may still choose an isolation level.
        """
        self._name([f"?{self._database}/{self._process}?{self._number}"])
        start = "COMMIT AND CHAIN" if marked else "SHOW " + self._database.replace("db.", "rove.db_")
        return f"{start}; SET LOCAL rove.flow = '{self._token} {self._sources[0]}'; SET LOCAL {FLAG} = on", None

    def may_be_on_standby(self) -> bool:
        """A promotion may have followed the name."""
        return self._database.endswith("_standby")

    def only_reads(self) -> None:
        with LOCK:
            self._gate.end(False)
        self._name([])

    def enter(self) -> Query:
        """For a transaction that is already open."""
        return _call("enter", {"process": self._process, "call": self._number, "token": self._token, "flag": True})

    def entered(self, result: str) -> None:
        if sources := json.loads(result):  # or else it is read-only
            self._database = sources[0][1:].partition("/")[0]
            self._name(sources)
            self.include()

    def _name(self, sources: list[str]) -> None:
        self._sources, self._gate = sources, Gate(self._carrier.sender.notes, self._look, sources)

    def include(self) -> None:
        if self._ended:
            raise RuntimeError("rove: the transaction has ended")
        flow = CURRENT.get()
        with LOCK:
            if flow not in self._flows:
                self._flows.append(flow)
            if flow:
                flow.hold(self._gate.body)

    def write(self, names: Iterable[Name], type: str, attrs: Mapping[str, object]) -> Query:
        self.include()
        with LOCK:
            past = self._carrier.past(CURRENT.get())
        shared = {"type": as_name(type), "attrs": to_json(attrs), "entered": True}
        afters = {name: self._without_tickets(past.only(name)).clock(name)[0] for name in names}
        return _call(
            "emit_all", [{"entity": e, "key": k, "after": after, **shared} for (e, k), after in afters.items()]
        )

    def export(self, pending: str) -> str:
        with LOCK:
            past = self._carrier.past(CURRENT.get()).without(lambda source: source in self._gate.body.refs)
        state = json.loads(pending)
        if self._sources and self._sources[-1] not in state.get("tickets", self._sources):
            past = past.join(LOST)  # no ticket has the later events
        return encode_with(past.join(_token_after(state["events"])), self._references(_COMMITTED).refs)

    def _catch_up(self) -> None:
        self._gained.absorb(self._past().since(self._first))

    def seal(self) -> None:
        """Precedes the commit. The events exist only from then, so they follow all that the flows have by now."""
        with LOCK:
            if self._gate.look() in (State.OPEN, State.HIDDEN):
                self._catch_up()
                self._note.wrote(1)
                self._gate.seal()
        if self._successor:
            self._successor.seal()

    def abort(self) -> None:
        """Precedes a rollback, after which the driver no longer shows whether the program had committed."""
        with LOCK:
            self._gate.look()
            self._gate.end(False)

    def end(self, committed: bool, may_have_committed: bool) -> None:
        """Unless it was sealed first, the commit's place among the flows' events is unknown."""
        if self._successor:
            self._successor.end(committed, may_have_committed)
        with LOCK:
            self._ended = True
            self._gate.end(committed)
            self._catch_up()
            self._note.end()
            if self._gate.escaped:  # it may only have been prepared, or reset
                self._hand_over(UNREAD)
            elif may_have_committed:
                self._hand_over(_COMMITTED if committed else _ENDED)

    def _hand_over(self, mark: int) -> None:
        """While the driver shows that the transaction goes on, as after a savepoint, the flows are unsure of it."""

        def is_over() -> bool:
            if body.refs is unread and self._look() is not State.OPEN:
                body.refs = self._references(mark).refs
            return body.refs is not unread

        body = Body(unread := self._references(UNREAD).refs, is_over)
        for flow in self._flows:
            if not is_over():
                self._carrier.holder(flow).hold(body)
            self._carrier.follow(flow, Token.refer(body.refs))
