"""The records of one process, as docs/reference/ring.md gives them. Whoever calls a ring holds the lock."""

import contextlib
import hmac
import math
import mmap
import os
import struct
from collections import deque
from collections.abc import Collection
from pathlib import Path
from time import monotonic_ns
from typing import NamedTuple
from zlib import crc32

from ._bytes import text, uint
from ._reports import Reports
from ._seal import boot_id
from ._settings import Settings
from ._spool import ASLEEP_AT, HEADER_BYTES, SLOT_BYTES, RingFile, address_of

_NUMBER, _HEAD, _BODY, _PROGRESS = map(struct.Struct, ("<Q", "<II", "<QB", "<8Q"))
_BLOCK_BYTES = SLOT_BYTES - _NUMBER.size
_IN_MEMORY_AT, _DRAINED_AT, _PUMPED_AT, _GREETING_AT, _ENTITIES_AT = 17, 64, 192, 320, 2048
PROGRESS_BYTES = 128

_Block = tuple[mmap.mmap | bytearray, int]
"""What holds a block, and where it begins there."""


class Progress(NamedTuple):
    free: int = 0
    settled: int = 0
    read: int = 0
    room: int = 0
    acked: int = 0
    conflicts: int = 0
    dropped: int = 0
    refused: int = 0


def now() -> int:
    return monotonic_ns() // 1000


def _name_clock() -> str:
    with contextlib.suppress(OSError):
        return f"{boot_id()}\n{Path('/proc/self/timens_offsets').read_text()}".rstrip()
    return boot_id()


def encode_header(settings: Settings, process: str, salt: int, boot: str) -> bytearray:
    proof = hmac.digest(settings.bearer.encode(), f"rove ring {process}".encode(), "sha256") if settings.bearer else b""
    options = settings.buffer_bytes, 1000 * settings.give_up, settings.window
    fields = [text(process), text(address_of(settings)), text(boot), uint(len(proof)), proof]
    fields += (uint(math.ceil(min(option, 1 << 40))) for option in options)
    start = (b"rovring1" + salt.to_bytes(4, "little")).ljust(_GREETING_AT, b"\0")
    return bytearray((start + b"".join(fields)).ljust(HEADER_BYTES, b"\0"))


class Ring:
    def __init__(self, settings: Settings, process: str, reports: Reports) -> None:
        self.tail = 0
        self.progress = Progress()
        """The greatest of each number that any drainer has given."""
        self.file: RingFile | None = None
        self.is_open = False
        self.in_memory = 0
        """Counts the blocks that are neither free nor in the file."""
        self._settings, self._process, self._reports = settings, process, reports
        self._salt = int.from_bytes(os.urandom(4))
        self._header: mmap.mmap | bytearray = bytearray(HEADER_BYTES)
        self._blocks: dict[int, _Block] = {}
        self._spare: deque[_Block] = deque()

    def open(self) -> None:
        """Makes the file, which a child that never uses its client is spared."""
        if not self.is_open:
            self.is_open = True
            self._make_file(self._process, encode_header(self._settings, self._process, self._salt, _name_clock()))

    def _make_file(self, name: str, header: bytearray) -> None:
        self._header, self.file, spool = header, None, self._settings.spool
        try:
            if spool != "off":
                self.file = RingFile(self._settings, name, bytes(header))
                self._header = self.file.memory
        except (OSError, ImportError, AttributeError) as error:
            if spool:
                self._reports.add("connection", f"events are kept in memory, since {spool} can hold no ring: {error}")

    def move(self) -> None:
        """Goes on in a new file. The old one has lost its socket, so a drainer removes it as a dead writer's."""
        if not self.file:
            return
        self.file.forget()
        self.look()
        blocks, self._blocks, self.in_memory = self._blocks, {}, 0
        self._spare.clear()
        header = bytearray(self.header)
        header[_IN_MEMORY_AT] = 0
        self._make_file(f"{self._process}.{os.urandom(3).hex()}", header)
        for number, (old, begin) in blocks.items():
            memory, start = self._add_block(number)
            memory[start : start + _BLOCK_BYTES] = old[begin : begin + _BLOCK_BYTES]

    def close(self) -> None:
        """Lets go of the file, and leaves it to others."""
        if file := self.file:
            self._header, self.file = bytearray(self.header), None
            file.close()

    @property
    def header(self) -> bytes:
        return bytes(self._header[:HEADER_BYTES])

    @property
    def used(self) -> int:
        return self.tail - self.progress.free

    def append(self, kind: int, payload: bytes = b"", limit: float = math.inf) -> bool:
        """Returns False if the record would end more than `limit` past the free bytes."""
        return self.append_body(_BODY.pack(now(), kind) + payload, limit)

    def append_body(self, body: bytes, limit: float = math.inf) -> bool:
        check, size = crc32(body) ^ self._salt, _HEAD.size + len(body)
        if self.used + size > limit:
            self.look()
            if self.used + size > limit:
                return False
        while True:  # a signal's handler may append at any call in here, and this record then goes after that one
            at = self.tail
            record = _HEAD.pack(len(body), check ^ at & 0xFFFFFFFF) + body
            number, within = divmod(at, _BLOCK_BYTES)
            memory, start = self._blocks.get(number) or self._add_block(number)
            first = record[: _BLOCK_BYTES - within]
            for done in range(len(first), size, _BLOCK_BYTES):
                number += 1
                later, begin = self._blocks.get(number) or self._add_block(number)
                rest = record[done : done + _BLOCK_BYTES]
                place = slice(begin, begin + len(rest))
                if self.tail == at:
                    later[place] = rest
            place = slice(start + within, start + within + len(first))
            if self.tail == at:
                memory[place], self.tail = first, at + size
                break
        if self._header[ASLEEP_AT] and self.file:
            self.file.ring_bell()
        return True

    def _add_block(self, number: int) -> _Block:
        self.open()
        self.look()
        if self._spare:
            block = self._spare.popleft()
        elif self.file and (offset := self.file.add_slot()):
            block = self.file.memory, offset + _NUMBER.size
        else:
            block = bytearray(SLOT_BYTES), _NUMBER.size
        memory, start = kept = self._blocks.setdefault(number, block)
        if kept is block:
            self._count_memory(block, 1)
            _NUMBER.pack_into(memory, start - _NUMBER.size, number + 1)
        return kept

    def _count_memory(self, block: _Block, change: int) -> None:
        if isinstance(block[0], bytearray):
            self.in_memory += change
            self._header[_IN_MEMORY_AT] = self.in_memory > 0

    def read(self, start: int, end: int) -> bytes:
        """Bytes that are not free."""
        pieces = []
        while start < end:
            number, within = divmod(start, _BLOCK_BYTES)
            (memory, begin), size = self._blocks[number], min(end - start, _BLOCK_BYTES - within)
            pieces.append(memory[begin + within : begin + within + size])
            start += size
        return b"".join(pieces)

    def look(self) -> None:
        """Takes the progress in the file. A flush goes by its line, where any problems come first."""
        self._advance(Progress(*_PROGRESS.unpack_from(self._header, _DRAINED_AT))._replace(settled=0))

    def take(self, data: bytes) -> Progress:
        """Takes a progress that has come on a line. The header keeps the furthest, since a new line begins there."""
        self._advance(progress := Progress(*_PROGRESS.unpack_from(data)))
        if progress.free == self.progress.free:
            self._header[_PUMPED_AT : _PUMPED_AT + PROGRESS_BYTES] = data
        return progress

    def _advance(self, progress: Progress) -> None:
        earlier = self.progress
        if max(progress.free, progress.settled) <= self.tail:
            self.progress = Progress(*map(max, earlier, progress))
        for number in range(earlier.free // _BLOCK_BYTES, self.progress.free // _BLOCK_BYTES):
            if block := self._blocks.pop(number, None):
                self._count_memory(block, -1)
                if isinstance(block[0], mmap.mmap):
                    self._spare.append(block)

    def list_entities(self, entities: Collection[str]) -> None:
        """Tells whoever finds this writer dead that they have dropped keys which are in no record."""
        self.open()
        data = uint(len(entities)) + b"".join(map(text, entities))
        data = data if len(data) <= HEADER_BYTES - _ENTITIES_AT else uint(1) + text("")
        self._header[_ENTITIES_AT + 1 : _ENTITIES_AT + len(data)] = data[1:]
        self._header[_ENTITIES_AT] = data[0]  # last, so that the list is whole at any moment
