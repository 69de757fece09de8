"""What a process has heard and emitted outside any flow, where nothing says which unit of work did.

Work with no flow counts as one, and follows the replies. Any flow that may go on from that work is unsure of them.
"""

from collections import OrderedDict
from collections.abc import Callable

from ._filter import DropFilter, mark_of
from ._flow import NO_ORIGIN, Flow, Origin
from ._gains import MAX_FLOW_KEYS, Spill
from ._notes import Notes, OpenNote, Part
from ._token import EMPTY, UNREAD, Clock, Name, Token, forget, join_clocks

_MAX_NAMED_KEYS = 16
"""A token names so many keys of work with no flow. For any more it refers to that work's endless call."""


class Counter:
    """Numbers those things for all clients, since a flow belongs to none of them."""

    value = 0

    def next(self) -> int:
        self.value += 1
        return self.value


COUNT = Counter()


class _History:
    """The clocks of keys, in bounded memory. Those that find no room are known only as having had one."""

    def __init__(self) -> None:
        self.changed_at = 0
        self._entries: dict[Name, tuple[Clock, int]] = {}
        self._latest: OrderedDict[Name, int] = OrderedDict()  # the keys that changed last, and one more
        self._others: DropFilter | None = None

    def add(self, name: Name, clock: Clock) -> None:
        self._latest[name] = self.changed_at = COUNT.next()
        self._latest.move_to_end(name)
        if len(self._latest) > _MAX_NAMED_KEYS + 1:
            self._latest.popitem(last=False)
        if name in self._entries or len(self._entries) < MAX_FLOW_KEYS:
            self._entries[name] = self.join(name, clock, 0), self.changed_at
        else:
            self._others = self._others or DropFilter()
            self._others.add(mark_of(name))

    def latest_since(self, count: int) -> list[Name]:
        return [name for name, at in self._latest.items() if at > count]

    def join(self, name: Name, clock: Clock, count: int) -> Clock:
        """A clock that also follows what its key has had, if that has changed since a count."""
        if self.changed_at <= count:
            return clock
        if name in self._entries:
            known, at = self._entries[name]
            return join_clocks(clock, known) if at > count else clock
        return forget(clock) if self._others and mark_of(name) in self._others else clock

    def mark(self, name: Name, clock: Clock, count: int) -> Clock:
        """Marks a clock if `join` has news for it. To follow that might invent an edge, and to ignore it lose one."""
        return clock if self.join(name, clock, count) is clock else forget(clock)

    def token(self) -> Token:
        return Token.of({name: clock for name, (clock, _) in self._entries.items()}, bool(self._others))


class Strays:
    def __init__(self, notes: Callable[[], Notes], spill: Spill) -> None:
        self.events = _History()
        self.rest = Flow(NO_ORIGIN, spill)
        """What the replies said of all keys."""
        self.rest.followers.append(self._note_growth)
        self._replies = _History()
        self._rest_at = 0
        self._notes = notes
        self._endless: OpenNote | None = None

    def absorb(self, token: Token) -> None:
        for name, clock in token.clocks.items():
            self._replies.add(name, clock)
        self.rest.absorb(token.rest)

    def inherit(self) -> None:
        """Follows a fork, after which the parent's events are another process's."""
        if self._replies.changed_at:
            self.absorb(self.events.token())
        else:
            self._replies = self.events
        self.events, self._endless = _History(), None

    def _note_growth(self, _: Token) -> None:
        self._rest_at = COUNT.next()

    def _rest_for(self, origin: Origin) -> Token:
        """What a unit of work adds to all its keys. That grows all the time while a body arrives."""
        if not self.rest.arriving() and self._rest_at <= origin.since:
            return EMPTY
        return self.rest.token() if origin.follows else self._reference()

    def _reference(self) -> Token:
        self._endless = self._endless or self._notes().open(self._describe, if_cut=())
        return Token.refer({self._endless.source: UNREAD})

    def _describe(self, name: Name | None) -> list[Part]:
        if name:
            clock = self.events.join(name, self._replies.join(name, self.rest.clock(name), 0), 0)
            return [(0, Token.of({name: clock}))]
        self._endless = None
        return [(0, self._replies.token().join(self.events.token()).join(self.rest.token()))]

    def _with_replies(self, name: Name, clock: Clock, origin: Origin) -> Clock:
        return (self._replies.join if origin.follows else self._replies.mark)(name, clock, origin.since)

    def add_to_clock(self, name: Name, clock: Clock, origin: Origin) -> Clock:
        """What an event of a unit of work follows. It follows the process's own events anyway."""
        if self._rest_at > origin.since or self.rest.bodies:
            clock = join_clocks(clock, self._rest_for(origin).clock(name))
        return self._with_replies(name, clock, origin) if self._replies.changed_at else clock

    def add_to_token(self, given: Token, origin: Origin) -> Token:
        """What another process follows if a unit of work calls it."""
        token = given.join(self._rest_for(origin))
        replied, emitted = self._replies.latest_since(origin.since), self.events.latest_since(origin.since)
        if not replied and not emitted:
            return token
        clocks = {
            name: self.events.mark(name, self._with_replies(name, token.clock(name), origin), origin.since)
            for name in (*token.clocks, *replied, *emitted)
        }
        rest = token.rest.join(self._reference()) if max(len(replied), len(emitted)) > _MAX_NAMED_KEYS else token
        return Token.of(clocks, rest.lossy, rest.refs)
