"""The writer's side of a header that leaves before its body."""

from collections.abc import Callable

from ._flow import Flow
from ._gains import Gains, Spill
from ._notes import Notes, Part
from ._process import LOCK
from ._token import LOST, UNREAD, Name, Token, counted


class Call:
    """Its note has what the flow gains until the body ends."""

    def __init__(self, notes: Notes, spill: Spill, flow: Flow, unseen: Callable[[], Token]) -> None:
        """`unseen` gives what the flow may have heard although nothing has added it. The caller holds the lock."""
        self._spill = spill
        self._flow = flow
        self._unseen = unseen
        self._written, self._later = Gains(spill), Gains(spill)
        self._size = 0
        self._note = notes.open(self._describe, if_cut=[(0, LOST)])
        self.source = self._note.source
        self.token = Token.refer({self.source: UNREAD})
        flow.followers.append(self.gain)

    def gain(self, token: Token) -> None:
        self._later.add(token)

    def _describe(self, name: Name | None) -> list[Part]:
        self.gain(self._unseen())
        return [(counted(self._size), self._written.token(name)), (0, self._later.token(name))]

    def wrote(self, size: int) -> None:
        """Precedes a write. Whoever reads the last of the body follows all that the flow has by now."""
        with LOCK:
            self.gain(self._unseen())
            self._size += size
            self._written.add(self._later.token())
            self._later = Gains(self._spill)

    def end(self) -> None:
        with LOCK:
            self._note.end()
            if self.gain in self._flow.followers:
                self._flow.followers.remove(self.gain)
