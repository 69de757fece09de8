"""XXH64 with a seed of 0, by which nodes pick a key's shard."""

import struct

_PRIME1, _PRIME2, _PRIME3 = 0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F, 0x165667B19E3779F9
_PRIME4, _PRIME5 = 0x85EBCA77C2B2AE63, 0x27D4EB2F165667C5
_MASK = (1 << 64) - 1


def _rotate(value: int, bits: int) -> int:
    value &= _MASK
    return value << bits & _MASK | value >> 64 - bits


def _round(total: int, word: int) -> int:
    return _rotate(total + word * _PRIME2, 31) * _PRIME1


def xxh64(data: bytes) -> int:
    size = len(data)
    stripes_end, words_end, half_end = size - size % 32, size - size % 8, size - size % 4
    total = _PRIME5
    if stripes_end:
        lanes = [_PRIME1 + _PRIME2, _PRIME2, 0, -_PRIME1]
        for stripe in struct.iter_unpack("<4Q", data[:stripes_end]):
            lanes = list(map(_round, lanes, stripe))
        total = sum(map(_rotate, lanes, (1, 7, 12, 18)))
        for lane in lanes:
            total = (total ^ _round(0, lane)) * _PRIME1 + _PRIME4
    total += size
    for (word,) in struct.iter_unpack("<Q", data[stripes_end:words_end]):
        total = _rotate(total ^ _round(0, word), 27) * _PRIME1 + _PRIME4
    for (half,) in struct.iter_unpack("<I", data[words_end:half_end]):
        total = _rotate(total ^ half * _PRIME1, 23) * _PRIME2 + _PRIME3
    for byte in data[half_end:]:
        total = _rotate(total ^ byte * _PRIME5, 11) * _PRIME1
    total &= _MASK
    total = (total ^ total >> 33) * _PRIME2 & _MASK
    total = (total ^ total >> 29) * _PRIME3 & _MASK
    return total ^ total >> 32
