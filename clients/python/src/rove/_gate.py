"""What flows hold while a ticket is open, since the program may commit unseen. Whoever calls it holds the lock."""

import enum
from collections.abc import Callable

from ._flow import Body
from ._notes import Notes, OpenNote
from ._token import EMPTY, NOTHING, UNREAD, Entries, Token

FLAG = "default_transaction_read_only"
"""A ticket turns it on for its transaction, on which it has no effect."""
_UNLOCKED = 2
"""The mark of a probe whose transaction may have yet to take its lock."""
_MAX_WRITER_BYTES = 200


class State(enum.Enum):
    """What the driver shows of a transaction."""

    OPEN = enum.auto()
    HIDDEN = enum.auto()
    OVER = enum.auto()


class Gate:
    """Adds nothing to an event while the transaction is open, and the unread ticket once it is over.

    While that is hidden it adds a note of probes. A relay answers those with nothing until the commit,
    and then with a second note, which has the ticket unless the commit was the library's.
    """

    def __init__(self, notes: Notes, look: Callable[[], State], sources: list[str]) -> None:
        self.body = Body(NOTHING, self._update)
        self.escaped = False
        """The transaction has ended before it was sealed."""
        self._notes = notes
        self._look = look
        self._ticket: Entries = dict.fromkeys(sources, UNREAD)
        self._sealed = self._ended = False
        self._open: list[OpenNote] = []

    def _update(self) -> bool:
        """Runs before each of the flows' events and tokens."""
        state = self.look()
        if state in (State.OPEN, State.HIDDEN) and self._ticket:
            self.body.refs = NOTHING if state is State.OPEN else self._entrance()
        return self._ended

    def look(self) -> State | None:
        """Gives None once the driver has no more to tell."""
        if self._ended or self._sealed or self.escaped:
            return None
        if (state := self._look()) is State.OVER:
            self.escape()
        return state

    def escape(self) -> None:
        self.escaped, self.body.refs = True, self._ticket

    def _entrance(self) -> Entries:
        if not self._open:
            self._open = [self._note(self._probed), self._note(self._probes)]
        return {self._open[1].source: UNREAD}

    def _note(self, doubts: Callable[[], Entries]) -> OpenNote:
        return self._notes.open(lambda _: [(0, EMPTY if self._sealed else Token.refer(doubts()))], ())

    def _probed(self) -> Entries:
        """A relay leads here only once it has seen the commit."""
        if not self._ended:
            self.escape()
        return self._ticket

    def _probes(self) -> Entries:
        def probe(source: str) -> str:
            writer = f"{source[1:].replace('?', '~')}~{self._notes.process}"
            return source if len(writer) > _MAX_WRITER_BYTES else f"?{writer}?{self._open[0].call}"

        return dict.fromkeys(map(probe, self._ticket), UNREAD if self._ended else _UNLOCKED)

    def is_own(self, source: str) -> bool:
        return any(note.source == source for note in self._open)

    def seal(self) -> None:
        """Precedes the commit. An ORM's hooks may emit in the function that commits, before the commit or after it."""
        self._sealed, self.body.refs = True, self._ticket

    def end(self, committed: bool) -> None:
        self._ended, self._sealed = True, self._sealed and committed
        for note in self._open:
            note.end()
