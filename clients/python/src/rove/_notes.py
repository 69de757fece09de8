"""What this process's calls have told after their headers. It does no I/O."""

from collections import OrderedDict
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from ._bytes import text, uint
from ._frames import Question, encode_parts, encode_reply
from ._text import fit
from ._threads import LOCK
from ._token import Entries, Name, Token, counted

_MAX_NOTE_BYTES = 192 << 10
_WHOLE_REPLY_BYTES = 4 << 10
"""A larger note is given out one key at a time."""
_KEPT_BYTES, _NOTE_OVERHEAD = 2 << 20, 128
"""Bounds the ended notes that stay in memory. The nodes have stored the others."""
_MAX_OPEN = 1 << 17
_NO_PARTS = encode_parts([])
_UNKNOWN, _SO_FAR, _FINAL = range(3)

Part = tuple[int, Token]
"""It is sure for the holder of a reference with this mark, and possible for any other."""
Describe = Callable[[Name | None], list[Part]]
"""Gives a note as it stands. If it is told a key, the note need only be right for that."""


@dataclass
class OpenNote:
    notes: "Notes"
    call: int
    describe: Describe
    if_cut: Sequence[Part] | None
    """Joins the note if the client closes first. With None it stays open then."""

    @property
    def source(self) -> str:
        return f"?{self.notes.process}?{self.call}"

    def end(self, more: Sequence[Part] = ()) -> None:
        if self.notes.unended.pop(self.call, None):
            self.notes.keep(self.call, [*self.describe(None), *more])


class Notes:
    def __init__(self, process: str, store: Callable[[bytes], None], wake: Callable[[], None]) -> None:
        """`store` gets the payload of a record of notes."""
        self.process = process
        self.unended: dict[int, OpenNote] = {}
        self.calls = 0
        self._store, self._wake = store, wake
        # An ended call from `_known` on that is not here has an empty note.
        self._ended: OrderedDict[int, tuple[bytes, list[Part] | None]] = OrderedDict()
        self._known = 0
        self._kept_bytes = 0

    def open(self, describe: Describe, if_cut: Sequence[Part] | None = None) -> OpenNote:
        call, self.calls = self.calls, self.calls + 1
        note = self.unended[call] = OpenNote(self, call, describe, if_cut)
        if len(self.unended) == 1:
            self._wake()
        if len(self.unended) > _MAX_OPEN:
            oldest = next(iter(self.unended.values()))
            oldest.end(oldest.if_cut or ())
        return note

    def spill(self, token: Token) -> Entries:
        """Puts a token in a note, or in a tree of them, and returns the reference that stands for it.

        It takes the lock by itself, and only once a note is encoded.
        """
        if len(token.clocks) > 1 and not fit(token, _MAX_NOTE_BYTES)[1]:
            clocks = list(token.clocks.items())
            first, second = (self.spill(Token.of(dict(half))) for half in (clocks[::2], clocks[1::2]))
            token = Token.refer({**first, **second}).join(token.rest)
        parts = [(counted(0), token)]
        data = _encode(parts)
        with LOCK:
            note = self.open(lambda _: parts)
            del self.unended[note.call]
            self.keep(note.call, parts, data)
        return {note.source: counted(0)}

    def end_all(self) -> None:
        while cut := [note for note in self.unended.values() if note.if_cut is not None]:  # an end can open another
            for note in cut:
                note.end(note.if_cut or ())

    def keep(self, call: int, parts: list[Part], data: bytes = b"") -> None:
        data = data or _encode(parts)
        if data != _NO_PARTS:
            self._ended[call] = data, parts if len(data) > _WHOLE_REPLY_BYTES else None
            self._kept_bytes += len(data) + _NOTE_OVERHEAD
        while self._kept_bytes > _KEPT_BYTES:
            oldest, (forgotten, _) = self._ended.popitem(last=False)
            self._kept_bytes -= len(forgotten) + _NOTE_OVERHEAD
            self._known = max(self._known, oldest + 1)
        self._store(text(self.process) + uint(call) + uint(1) + data)
        self._wake()

    def probe(self) -> None:
        """Shows whether the node still passes questions on."""
        if self.unended:
            self._store(text(self.process))

    def reply(self, question: Question) -> bytes:
        return encode_reply(question.id, *self._look_up(question))

    def _look_up(self, question: Question) -> tuple[int, bytes]:
        call = question.call
        if question.writer != self.process or call >= self.calls:
            return _UNKNOWN, _NO_PARTS
        data, parts = self._ended.get(call, (_NO_PARTS, None))
        if call in self.unended:
            parts = self.unended[call].describe(question.name)
        if parts is not None:
            return _SO_FAR, _encode([(mark, token.only(question.name)) for mark, token in parts])
        return _FINAL if call in self._ended or call >= self._known else _UNKNOWN, data


def _encode(parts: list[Part]) -> bytes:
    told = [part for part in parts if part[1]]
    return encode_parts([(mark, fit(token, _MAX_NOTE_BYTES // len(told))[0]) for mark, token in told])
