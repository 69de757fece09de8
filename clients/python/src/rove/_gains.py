"""Keeps growing pasts within bounds."""

from collections.abc import Callable

from ._token import EMPTY, LOST, NOTHING, Clock, Entries, Name, Token, beyond, join_clocks

MAX_FLOW_KEYS = 10_000
"""Bounds the keys that emitting adds to one flow, and those that are gathered from others."""
_MAX_REFS = 8

Spill = Callable[[Token], Entries]
"""Puts a token in a note, and returns the reference that stands for it."""


def shed(token: Token, spill: Spill) -> Token:
    """The same past, with one reference in place of too many."""
    if len(token.refs) <= _MAX_REFS:
        return token
    spilled = spill(Token.refer(token.refs))

    def replace(entries: Entries) -> Entries:
        others = beyond(entries, token.refs)
        return {**others, **spilled} if len(others) < len(entries) else entries

    return token.map(replace)


class Gains:
    """A join of many tokens, in which each costs only its own size. For that, any token's references go to all keys."""

    def __init__(self, spill: Spill) -> None:
        self._spill = spill
        self._clocks: dict[Name, Clock] = {}
        self._rest = EMPTY

    def add(self, token: Token) -> None:
        self._rest = shed(self._rest.join(token.rest), self._spill)
        for name, (entries, hint) in token.clocks.items():
            if name in self._clocks or len(self._clocks) < MAX_FLOW_KEYS:
                known = self._clocks.get(name, (NOTHING, 0))
                self._clocks[name] = join_clocks(known, (beyond(entries, token.refs), hint))
            else:
                self._rest = self._rest.join(LOST)

    def clock(self, name: Name) -> Clock:
        return join_clocks(self._rest.clock(name), self._clocks.get(name, (NOTHING, 0)))

    def token(self, only: Name | None = None) -> Token:
        return Token.of({only: self.clock(only)}) if only else Token.of(self._clocks).join(self._rest)
