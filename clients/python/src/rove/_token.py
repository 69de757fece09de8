"""Causal pasts as values. Nothing here is changed once it is made."""

from __future__ import annotations

import re
from collections.abc import Callable, Mapping
from dataclasses import dataclass

Name = tuple[str, str]
"""An entity and a key."""
Entries = Mapping[str, int]
"""The `seq` of each source. For a reference, that is its mark."""
Clock = tuple[Entries, int]
"""What a key's next event follows, and the node to which its latest was sent, or 0."""

NOTHING: Entries = {}
FORGOTTEN: Entries = {"lost-context": 1}
"""Stands for forgotten edges. Whatever follows it is unsure."""
UNREAD = 1
"""The mark of a reference whose holder has not seen its call end."""

_REFERENCE = re.compile(r"\?[^?]{1,200}\?(0|[1-9][0-9]{0,18})")


def counted(size: int) -> int:
    """The mark of a reference whose holder saw its call end cleanly, after so many bytes."""
    return 2 + size


def is_reference(source: str) -> bool:
    return _REFERENCE.fullmatch(source) is not None


def unread_of(entries: Entries) -> Entries:
    return {source: seq for source, seq in entries.items() if seq == UNREAD and is_reference(source)}


def events_of(entries: Entries) -> Entries:
    return {source: seq for source, seq in entries.items() if not is_reference(source)}


def beyond(entries: Entries, known: Entries) -> Entries:
    """The entries that `known` does not cover."""
    if not entries or not known:
        return entries
    return {source: seq for source, seq in entries.items() if seq > known.get(source, 0)}


def join_entries(entries: Entries, others: Entries) -> Entries:
    news = beyond(others, entries)
    return {**entries, **news} if news else entries


def join_clocks(clock: Clock, later: Clock) -> Clock:
    """Gives `clock` itself unless the later one brings news, whose hint is then taken to be the fresher."""
    entries = join_entries(clock[0], later[0])
    return clock if entries is clock[0] else (entries, later[1] or clock[1])


def forget(clock: Clock) -> Clock:
    return join_clocks(clock, (FORGOTTEN, 0))


@dataclass(slots=True)
class Token:
    """For each of some keys, what its next event follows. It is false if it follows nothing."""

    clocks: Mapping[Name, Clock]
    lossy: bool
    """Keys that are not listed may have had events that were forgotten."""
    refs: Entries
    """The references of every key that is not listed."""

    @staticmethod
    def of(clocks: Mapping[Name, Clock], lossy: bool = False, refs: Entries = NOTHING) -> Token:
        return Token({name: clock for name, clock in clocks.items() if clock[0]}, lossy, refs)

    @staticmethod
    def refer(refs: Entries) -> Token:
        return Token({}, False, refs)

    def __bool__(self) -> bool:
        return bool(self.clocks or self.lossy or self.refs)

    @property
    def rest(self) -> Token:
        """What the token says of the keys that it does not list."""
        return Token({}, self.lossy, self.refs)

    def clock(self, name: Name) -> Clock:
        return self.clocks.get(name) or ({**self.refs, **FORGOTTEN} if self.lossy else self.refs, 0)

    def only(self, name: Name) -> Token:
        return Token.of({name: self.clock(name)})

    def join(self, later: Token) -> Token:
        if not self or not later:
            return self or later
        clocks = {name: join_clocks(clock, later.clock(name)) for name, clock in self._beside(later).items()}
        return Token(clocks, self.lossy or later.lossy, join_entries(self.refs, later.refs))

    def _beside(self, other: Token) -> dict[Name, Clock]:
        """What this token knows of every key that either lists."""
        clocks = {name: (self.clock(name)[0], hint) for name, (_, hint) in other.clocks.items()}
        clocks.update(self.clocks)
        return clocks

    def map(self, change: Callable[[Entries], Entries]) -> Token:
        clocks = {name: (change(entries), hint) for name, (entries, hint) in self.clocks.items()}
        return Token.of(clocks, self.lossy, change(self.refs))

    def without(self, unwanted: Callable[[str], bool]) -> Token:
        return self.map(lambda entries: {source: seq for source, seq in entries.items() if not unwanted(source)})

    def covers(self, other: Token) -> bool:
        if other.lossy > self.lossy or beyond(other.refs, self.refs):
            return False
        return not any(beyond(other.clock(name)[0], entries) for name, (entries, _) in self._beside(other).items())

    def since(self, earlier: Token) -> Token:
        """What a receiver of an earlier token of the same flow still needs, in order to follow this one.

        That includes every unread reference, since the flow may have heard more from its call meanwhile.
        """
        if self.lossy > earlier.lossy or not earlier:
            return self

        def news(entries: Entries, known: Entries) -> Entries:
            return {**beyond(entries, known), **unread_of(entries)}

        refs = news(self.refs, earlier.refs)
        clocks = {n: (news(entries, earlier.clock(n)[0]), hint) for n, (entries, hint) in self._beside(earlier).items()}
        return Token.of({name: clock for name, clock in clocks.items() if clock[0] != refs}, False, refs)

    def beyond(self, other: Token) -> Token:
        """`since`, but it never repeats the other token's events, even if only this one is lossy."""
        news = Token(self.clocks, False, self.refs).since(other)
        return Token(news.clocks, self.lossy > other.lossy, news.refs)


EMPTY = Token({}, False, NOTHING)
LOST = Token({}, True, NOTHING)
"""Makes whatever follows it unsure."""


def lost_at(service: str, host: str) -> Token:
    """`LOST`, with a reference that tells verdicts which call has caused the doubt."""
    writer = f"lost:{service or 'unnamed'} -> {host}".encode("ascii", "replace").decode().replace("?", "_")[:200]
    return Token({}, True, {f"?{writer}?0": counted(0)})


def join_all(tokens: list[Token]) -> Token:
    if len(tokens) < 2:
        return tokens[0] if tokens else EMPTY
    half = len(tokens) // 2
    return join_all(tokens[:half]).join(join_all(tokens[half:]))
