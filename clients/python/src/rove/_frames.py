"""The frames of a line and the kinds of records, as docs/reference/formats.md and ring.md give them."""

import enum
import math
import struct
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from ._bytes import Malformed, Reader, text, uint
from ._token import Entries, Name

MAX_EVENT_BYTES = 256 << 10
_MAX_PAYLOAD = 4 << 20
_HEADER = struct.Struct("<IB")

NOTICE, RESUMES = 1, 2
"""The flags of an event."""


class Kind(enum.IntEnum):
    HELLO = 1
    EVENTS = 2
    DROPS = 4
    GOODBYE = 6
    WRITER = 12
    QUESTIONS = 13
    REPLIES = 14
    NOTES = 15
    END = 16
    FILTER = 17
    AGAIN = 32
    OPEN = 33
    POLL = 34
    BYTES = 35
    PROGRESS = 36
    SECRET = 37
    PROBLEM = 38
    LOOK = 40
    FILE = 41
    DELIVERED = 42
    ROLL = 43
    TAIL = 44


def encode_frame(kind: Kind, payload: bytes) -> bytes:
    return _HEADER.pack(len(payload), kind) + payload


def take_frames(data: bytearray) -> Iterator[tuple[int, bytes]]:
    """Removes the whole frames from the start of a stream's bytes, and gives their kinds and payloads."""
    while len(data) >= _HEADER.size:
        size, kind = _HEADER.unpack_from(data)
        if size > _MAX_PAYLOAD:
            raise Malformed
        end = _HEADER.size + size
        if end > len(data):
            return
        payload = bytes(data[_HEADER.size : end])
        del data[:end]
        yield kind, payload


def encode_subject(name: Name, source: str) -> bytes:
    """The part that all of a source's events on one key share."""
    return text(name[0]) + text(name[1]) + text(source)


def encode_event(flags: int, subject: bytes, seq: int, type: str, hint: int, after: Entries, attrs: str) -> bytes:
    parts = [uint(flags), subject, uint(seq), text(type), uint(hint), uint(len(after))]
    for source, number in after.items():
        parts += text(source), uint(number)
    parts.append(text(attrs))
    return b"".join(parts)


@dataclass
class Hello:
    node: int = 0
    usual: float = math.inf
    brief: Mapping[str, float] = field(default_factory=dict)

    def retention(self, entity: str) -> float:
        """For how many seconds the node recognises a repeated event."""
        return self.brief.get(entity, self.usual)


def decode_hello(payload: bytes) -> Hello:
    reader = Reader(payload)

    def seconds() -> float:
        return reader.uint() / 1000 or math.inf

    node, shortest = reader.uint(), seconds()
    if reader.done:
        return Hello(node, shortest)
    return Hello(node, seconds(), {reader.text(): seconds() for _ in range(reader.uint())})


class Question(NamedTuple):
    """A node asks what a call has told of a key."""

    id: int
    writer: str
    call: int
    mark: int
    name: Name


def decode_questions(payload: bytes) -> Iterator[Question]:
    reader = Reader(payload)
    while not reader.done:
        yield Question(reader.uint(), reader.text(), reader.uint(), reader.uint(), (reader.text(), reader.text()))


def encode_parts(parts: list[tuple[int, str]]) -> bytes:
    return uint(len(parts)) + b"".join(uint(mark) + text(token) for mark, token in parts)


def encode_reply(question: int, state: int, parts: bytes) -> bytes:
    return uint(question) + uint(state) + parts
