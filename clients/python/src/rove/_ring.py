"""The records of one process, as docs/reference/ring.md gives them. Whoever calls a ring holds the lock."""

import contextlib
import hmac
import math
import os
import struct
from collections import deque
from collections.abc import Collection
from pathlib import Path
from time import monotonic_ns
from typing import NamedTuple
from zlib import crc32

from ._bytes import text, uint
from ._place import Place, address_of
from ._reports import Reports
from ._seal import boot_id
from ._settings import Settings
from ._spool import ASLEEP_AT, DRAINED_AT, HEADER_BYTES, IN_MEMORY_AT, PROGRESS_BYTES, PUMPED_AT, SLOT_BYTES, RingFile

_NUMBER, _HEAD, _BODY, _PROGRESS = map(struct.Struct, ("<Q", "<II", "<QB", "<8Q"))
_BLOCK_BYTES = SLOT_BYTES - _NUMBER.size
OVERHEAD = _HEAD.size + _BODY.size
"""What a record takes beside its payload."""
_GREETING_AT, _ENTITIES_AT = 320, 2048

_Block = tuple[memoryview | bytearray, int]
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


def name_clock() -> str:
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
        self.place: Place | None = None
        self.file: RingFile | None = None
        self.is_open = False
        self.in_memory = 0
        """Counts the blocks that are neither free nor in the file."""
        self._settings, self._process, self._reports = settings, process, reports
        self._salt = int.from_bytes(os.urandom(4))
        self._header: memoryview | bytearray = bytearray(HEADER_BYTES)
        self._blocks: dict[int, _Block] = {}
        self._spare: deque[_Block] = deque()

    def open(self) -> None:
        """Makes the file, which a child that never uses its client is spared."""
        if not self.is_open:
            self.is_open = True
            self._header = encode_header(self._settings, self._process, self._salt, name_clock())
            if (error := self._make_file()) and (spool := self._settings.spool):
                self._reports.add("connection", f"events are kept in memory, since {spool} can hold no ring: {error}")

    def _make_file(self) -> Exception | None:
        settings = self._settings
        try:
            if settings.spool != "off":
                self.place = Place(settings)
                most = 3 * (settings.buffer_bytes + settings.drop_bytes)
                self.file = RingFile(self.place, self._process, self.header, most)
                self._header = self.file.memory
                self._header[IN_MEMORY_AT] = self.in_memory > 0  # a signal's handler may have appended meanwhile
        except (OSError, ImportError, AttributeError) as error:
            return error
        return None

    def mend(self) -> None:
        """Makes the file anew if no drainer could find it."""
        if self.file and not self.file.is_linked():
            self.leave_file()
        if not self.file:
            self._make_file()

    def store_blocks(self) -> None:
        """Moves those that are in memory to the file, as far as that has room."""
        for number, (memory, _) in sorted(self._blocks.items()) if self.in_memory else ():
            if isinstance(memory, bytearray):
                if not (slot := self._find_slot()):
                    break
                self._move(number, slot)

    def leave_file(self) -> None:
        """Goes on in memory. If the file is still there, it says so."""
        self.look()
        for number, (memory, _) in list(self._blocks.items()):
            if isinstance(memory, memoryview):
                self._move(number, (bytearray(SLOT_BYTES), _NUMBER.size))
        self._spare.clear()
        self.close()

    def _move(self, number: int, block: _Block) -> None:
        (old, begin), (memory, start) = self._blocks[number], block
        self._count_memory(block, 1)
        memory[start : start + _BLOCK_BYTES], self._blocks[number] = old[begin : begin + _BLOCK_BYTES], block
        _NUMBER.pack_into(memory, start - _NUMBER.size, number + 1)
        self._count_memory((old, begin), -1)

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
        block = self._find_slot() or (bytearray(SLOT_BYTES), _NUMBER.size)
        memory, start = kept = self._blocks.setdefault(number, block)
        if kept is block:
            self._count_memory(block, 1)
            _NUMBER.pack_into(memory, start - _NUMBER.size, number + 1)
        return kept

    def _find_slot(self) -> _Block | None:
        if self._spare:
            return self._spare.popleft()
        if self.file and (offset := self.file.add_slot()):
            return self.file.memory, offset + _NUMBER.size
        return None

    def _count_memory(self, block: _Block, change: int) -> None:
        if isinstance(block[0], bytearray):
            self.in_memory += change
            self._header[IN_MEMORY_AT] = self.in_memory > 0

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
        self._advance(Progress(*_PROGRESS.unpack_from(self._header, DRAINED_AT))._replace(settled=0))

    def take(self, data: bytes) -> Progress:
        """Takes a progress that has come on a line. The header keeps the furthest, since a new line begins there."""
        self._advance(progress := Progress(*_PROGRESS.unpack_from(data)))
        if progress.free == self.progress.free:
            self._header[PUMPED_AT : PUMPED_AT + PROGRESS_BYTES] = data
        return progress

    def _advance(self, progress: Progress) -> None:
        earlier = self.progress
        if max(progress.free, progress.settled) <= self.tail:
            self.progress = Progress(*map(max, earlier, progress))
        for number in range(earlier.free // _BLOCK_BYTES, self.progress.free // _BLOCK_BYTES):
            if block := self._blocks.pop(number, None):
                self._count_memory(block, -1)
                if isinstance(block[0], memoryview):
                    self._spare.append(block)

    def list_entities(self, entities: Collection[str]) -> None:
        """Tells whoever finds this writer dead that they have dropped keys which are in no record."""
        self.open()
        data = uint(len(entities)) + b"".join(map(text, entities))
        data = data if len(data) <= HEADER_BYTES - _ENTITIES_AT else uint(1) + text("")
        self._header[_ENTITIES_AT + 1 : _ENTITIES_AT + len(data)] = data[1:]
        self._header[_ENTITIES_AT] = data[0]  # last, so that the list is whole at any moment
