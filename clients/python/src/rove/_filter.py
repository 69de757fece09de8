"""Sets of keys in bounded memory, which may claim too many and never too few."""

import bisect
import struct
from array import array
from collections.abc import Iterator

from ._bytes import text, uint, utf8
from ._hash import xxh64
from ._token import Name

_BUCKETS = 4096
_DENSE_BYTES = 8 << 10
"""The length of a dense part. So a filter lists about 8 million keys, and never takes over 32 MiB."""
_FRAME_BYTES = 1 << 20
_OWN_FILTERS = 16
"""So many entities have filters of their own. Later ones share one, which claims its keys for any entity."""

Mark = tuple[int, int]
"""A key's bucket and fingerprint."""


def mark_of(name: Name) -> Mark:
    value = xxh64(text(name[0]) + utf8(name[1]))
    return value % _BUCKETS, value >> 32


def _bits(fingerprint: int) -> list[int]:
    return [fingerprint + i * (fingerprint >> 16 | 1) & 0xFFFF for i in range(6)]


def _set(bitmap: bytearray, fingerprint: int) -> None:
    for bit in _bits(fingerprint):
        bitmap[bit >> 3] |= 1 << (bit & 7)


class DropFilter:
    def __init__(self) -> None:
        self._parts: dict[int, array[int] | bytearray] = {}  # sorted fingerprints, or a Bloom filter of them

    def __contains__(self, mark: Mark) -> bool:
        bucket, fingerprint = mark
        part = self._parts.get(bucket, ())
        if isinstance(part, bytearray):
            return all(part[bit >> 3] >> (bit & 7) & 1 for bit in _bits(fingerprint))
        place = bisect.bisect_left(part, fingerprint)
        return place < len(part) and part[place] == fingerprint

    def add(self, mark: Mark) -> None:
        bucket, fingerprint = mark
        part = self._parts.setdefault(bucket, array("I"))
        if isinstance(part, bytearray):
            _set(part, fingerprint)
        elif mark not in self:
            bisect.insort(part, fingerprint)
            if 4 * len(part) == _DENSE_BYTES:
                bitmap = self._parts[bucket] = bytearray(_DENSE_BYTES)
                for listed in part:
                    _set(bitmap, listed)

    def encode(self) -> Iterator[bytes]:
        """Gives pieces that each fit a frame."""
        piece = bytearray()
        for bucket, part in sorted(self._parts.items()):
            data = part if isinstance(part, bytearray) else struct.pack(f">{len(part)}I", *part)
            piece += uint(bucket) + uint(len(data)) + data
            if len(piece) >= _FRAME_BYTES:
                yield bytes(piece)
                piece.clear()
        if piece:
            yield bytes(piece)


class UnnamedDrops:
    """The keys with a dropped event whose identity no monitor was told."""

    def __init__(self) -> None:
        # This keeps later generations from skipping such an event. It never ends, since a monitor can live for ever.
        self._all: dict[str, DropFilter] = {}
        self.unreported: dict[str, DropFilter] = {}

    def _owner(self, entity: str) -> str:
        return entity if entity in self._all or len(self._all) < _OWN_FILTERS else ""

    def __contains__(self, name: Name) -> bool:
        return bool(self._all) and mark_of(name) in self._all.get(self._owner(name[0]), ())

    def add(self, name: Name) -> None:
        owner, mark = self._owner(name[0]), mark_of(name)
        for filters in self._all, self.unreported:
            filters.setdefault(owner, DropFilter()).add(mark)

    def take_reports(self) -> list[bytes]:
        """The payloads of frames with all keys that were added since the last call."""
        filters, self.unreported = self.unreported, {}
        return [text(entity) + piece for entity, keys in filters.items() for piece in keys.encode()]
