"""Ties flows to a PostgreSQL transaction. It does no I/O: it gives queries, and takes their results.

Only the database knows a transaction's events, because of triggers and savepoints. So flows refer to it, and a relay
answers. internal/tools/outbox/doc.go describes entries, probes, seals and tickets.
"""

from __future__ import annotations

import json
import re
from collections.abc import Callable, Generator, Iterable, Mapping
from typing import Any, Literal, TypeVar

from ._attrs import as_name, to_json
from ._carrier import Carrier
from ._flow import Body, Flow
from ._notes import OpenNote
from ._process import LOCK
from ._scope import current
from ._token import EMPTY, NOTHING, UNREAD, Name, Token, join_all, lost_at

_ENDED, _COMMITTED = 2, 3
"""The marks of a reference to a transaction. One that has ended may have committed."""
_TOKEN_BYTES = 4 << 10
"""Bounds the token that a relay reads with each event from SQL."""
_MAX_KEYS = 100
_MAX_HELD = 8
"""Bounds the transactions that a flow refers to anew at each event."""
_ENDED_INSIDE = "a transaction has ended inside its block; attach to the next one anew"

T = TypeVar("T")
Query = tuple[str, list[str] | None]
Talk = Generator[Query, str, T]
"""Gives queries, and is sent the one value that each selects."""


def _call(function: str, argument: object) -> Talk[Any]:
    return json.loads((yield f"SELECT rove.{function}(%s)", [json.dumps(argument, ensure_ascii=False)]))


def follow_latest(carrier: Carrier, names: Iterable[Name]) -> Talk[None]:
    events = yield from _call("latest", [{"entity": entity, "key": key} for entity, key in names])
    token = Token.of({(event["entity"], event["key"]): ({event["source"]: event["seq"]}, 0) for event in events})
    with LOCK:
        carrier.follow(current(), token)


def ask_name() -> Talk[str]:
    return (yield "SELECT rove.probed_name()", None)


def _with_few_keys(token: Token, carrier: Carrier) -> Token:
    """Each ticket costs time for every key of its flow, so many go into a note. A tree would make them all lossy."""
    return token if len(token.clocks) <= _MAX_KEYS or token.lossy else Token.refer(carrier.spill(token))


class _Held(Body):
    """A probe or a ticket, which flows add to each event and token while its transaction may commit."""

    def __init__(self, source: str) -> None:
        self.source = source
        self._over = False
        super().__init__({source: UNREAD}, lambda: self._over)

    def give_to(self, flow: Flow | None) -> None:
        if flow:
            others = [body for body in flow.bodies if isinstance(body, _Held) and not body.is_over()]
            if len(others) >= _MAX_HELD:
                others[0].end(UNREAD)
            flow.hold(self)

    def end(self, mark: int = 0) -> None:
        """The flows keep it with a mark, or else drop it."""
        if not self._over:
            self._over, self.refs = True, {self.source: mark} if mark else NOTHING


class Transaction:
    def __init__(self, carrier: Carrier) -> None:
        self.carrier = carrier
        self.ended = False
        self._flows = [current()]
        self._caller = self._new_caller()
        self._held: _Held | None = None  # the entry's probe, and then the seal's ticket
        self._attached = self._nested = self._sealed = False
        self._note: OpenNote | None = None
        if flow := current():
            with LOCK:
                flow.arriving()  # an earlier block's transaction shows its end only until the next begins

    def _new_caller(self) -> dict[str, object]:
        with LOCK:
            process, call = next(self.carrier.tickets)
            service = self.carrier.sender.notes.process.rpartition(".")[0]
        return {"process": process, "call": call, "service": re.sub(r"[^A-Za-z0-9_.-]", "_", service)}

    def _known(self) -> str:
        """What the database has while the flows are sure to hear of an event."""
        return self._held.source if self._held else ""

    def _hold(self, source: str) -> None:
        with LOCK:
            if self._held:
                self._held.end(UNREAD)
            self._held = _Held(source)
            for flow in self._flows:
                self._held.give_to(flow)

    def enter_at_start(self, database: str, has_queried: bool) -> Talk[None]:
        """Leaves the transaction with no snapshot, so the program may still choose an isolation level."""
        probe, service = f"?{database}/{self._caller['process']}~?{self._caller['call']}", self._caller["service"]
        entry = f"SET LOCAL rove.entries = '{probe if database else ''}'; SET LOCAL rove.service = '{service}'"
        yield f"COMMIT AND CHAIN; {entry}" if has_queried else entry, None
        if database:
            self._hold(probe)

    def attach(self) -> Talk[None]:
        self._attached = True
        yield from self._enter()

    def _enter(self) -> Talk[None]:
        caller = self._new_caller()
        entry = yield from _call("open", {**caller, "attached": self._attached})
        if entry["probe"]:  # or else it is read-only
            self._caller, self._nested, self._sealed = caller, entry["nested"], False
            self._hold(entry["probe"])

    def include(self) -> None:
        if self.ended:
            raise RuntimeError("rove: the transaction has ended")
        flow = current()
        with LOCK:
            if flow not in self._flows:
                self._flows.append(flow)
                if self._held:
                    self._held.give_to(flow)

    def _without_tickets(self, token: Token) -> Token:
        """An event follows all that its database has for its key. By a ticket it could even come to follow itself."""
        database = re.search(r"[^?/]+/(?=[^/]+$)", self._known())
        return token.without(lambda source: database[0] in source) if database else token

    def write(self, names: Iterable[Name], type: str, attrs: Mapping[str, object]) -> Talk[None]:
        self.include()
        with LOCK:
            past = self.carrier.past(current())
        shared = {"type": as_name(type), "attrs": to_json(attrs)}

        def attempt() -> Talk[Any]:
            afters = {name: self._without_tickets(past.only(name)).clock(name)[0] for name in names}
            events = [{"entity": e, "key": k, "after": after, **shared} for (e, k), after in afters.items()]
            return _call("emit_entered", {"probe": self._known(), "events": events})

        if not (self._held and (yield from attempt())):
            yield from self._enter()  # a reset or a rollback has taken the entry, or the transaction is another one
            if not (yield from attempt()):
                raise RuntimeError("rove: an event needs an open transaction that is not read-only")

    def export(self) -> Talk[str]:
        probe = self._known()
        sealed = yield from _call("seal", {**self._new_caller(), "probe": probe, "before": "export"})
        with LOCK:
            past = self.carrier.past(current())
        if sealed["covered"]:  # the token's reader has seen the commit
            past = past.without(lambda source: source == probe)
        events = self._lost() if sealed.get("missed") else _refer(sealed["ticket"], _COMMITTED)
        return self.carrier.write(None, past.join(events), False)

    def _lost(self) -> Token:
        return lost_at(self.carrier.settings.name, "database")

    def _past(self) -> Token:
        return self._without_tickets(join_all([self.carrier.past(flow) for flow in self._flows]))

    def seal(self, before: Literal["commit", "function"], lent: bool = False) -> Talk[None]:
        """The events exist only from the commit, so they follow all that the flows have by now."""
        with LOCK:
            for flow in self._flows:
                if flow:
                    flow.shorten(lambda own: _with_few_keys(own, self.carrier))
            past, later = self._past(), EMPTY
            if before == "function":  # an ORM's hooks may emit in that, before the commit or after it
                self._note = self.carrier.sender.notes.open(lambda _: [(0, self._past().since(past))], ())
                later = _refer(self._note.source, UNREAD)
            token = self.carrier.write(None, past, False, _TOKEN_BYTES, later)
        given = {"probe": self._known(), "before": "release" if self._nested else before, "token": token, "lent": lent}
        sealed = yield from _call("seal", {**self._caller, **given})
        if self._held and sealed["covered"]:
            with LOCK:
                self._held.end()
        if sealed["ticket"]:
            self._hold(sealed["ticket"])
            self._sealed = True
        elif lent and self._held and not sealed["covered"]:
            with LOCK:
                for flow in self._flows:
                    self.carrier.lose(flow, _ENDED_INSIDE, self._lost())

    def end(self, committed: bool, is_over: Callable[[], bool]) -> None:
        """Until the transaction `is_over`, as after a savepoint, the flows are unsure of it."""
        with LOCK:
            self.ended = True
            if self._note:
                self._note.end()
            if not self._held:
                return
            if not self._sealed:
                self._held.end(UNREAD if committed or not is_over() else _ENDED)
                return
            self._held.end()
            source, mark = self._held.source, _COMMITTED if committed else _ENDED

            def has_ended() -> bool:
                if body.refs[source] == UNREAD and is_over():
                    body.refs = {source: mark}
                return body.refs[source] != UNREAD

            body = Body({source: UNREAD}, has_ended)
            for flow in self._flows:
                if not has_ended():
                    self.carrier.holder(flow).hold(body)
                self.carrier.follow(flow, Token.refer(body.refs))


def _refer(source: str, mark: int) -> Token:
    return Token.refer({source: mark}) if source else EMPTY
