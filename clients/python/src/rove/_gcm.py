"""AES-256-GCM with a nonce of 12 bytes and no associated data (FIPS 197, NIST SP 800-38D).

The standard library has no cipher. This one serves where the package `cryptography` is missing.
It looks up tables, so unlike that package it does not run in constant time.
"""

import hmac
import struct

TAG_BYTES = 16
_ROUNDS = 14


def _double(byte: int) -> int:
    return byte << 1 ^ (0x11B if byte & 0x80 else 0)


def _make_box() -> bytes:
    powers = [1]  # of 3, which generates the field
    for _ in range(254):
        powers.append(powers[-1] ^ _double(powers[-1]))
    box = bytearray([0x63] * 256)
    for exponent, power in enumerate(powers):
        inverse = powers[-exponent]
        spread = inverse ^ inverse << 1 ^ inverse << 2 ^ inverse << 3 ^ inverse << 4
        box[power] ^= (spread ^ spread >> 8) & 0xFF
    return bytes(box)


_BOX = _make_box()
_DOUBLED_BOX = bytes(map(_double, _BOX))
_SHIFTED = [(place + 4 * (place % 4)) % 16 for place in range(16)]
"""Where ShiftRows takes each byte of a block from."""


def _number(data: bytes | bytearray) -> int:
    return int.from_bytes(data, "big")


def _round_keys(key: bytes) -> list[bytes]:
    words = [key[at : at + 4] for at in range(0, 32, 4)]
    for i in range(8, 4 * (_ROUNDS + 1)):
        word, constant = words[-1], 0
        if i % 8 == 0:
            word, constant = word[1:] + word[:1], 1 << 23 + i // 8
        if i % 4 == 0:
            word = word.translate(_BOX)
        words.append((_number(word) ^ _number(words[-8]) ^ constant).to_bytes(4, "big"))
    return [b"".join(words[at : at + 4]) for at in range(0, len(words), 4)]


class InvalidTag(Exception):
    pass


class AESGCM:
    """Has the calls of the class of that name in `cryptography`."""

    def __init__(self, key: bytes) -> None:
        self._keys = _round_keys(key)
        self._multiples = [_number(self._encipher(bytes(16)))]  # the hash key times each power of x
        for _ in range(127):
            last = self._multiples[-1]
            self._multiples.append(last >> 1 ^ (last & 1) * (0xE1 << 120))

    def encrypt(self, nonce: bytes, data: bytes, _associated: None, /) -> bytes:
        mask, hidden = self._apply_counter(nonce, data)
        return hidden + self._tag(mask, hidden)

    def decrypt(self, nonce: bytes, data: bytes, _associated: None, /) -> bytes:
        hidden, tag = data[:-TAG_BYTES], data[-TAG_BYTES:]
        mask, plain = self._apply_counter(nonce, hidden)
        if not hmac.compare_digest(tag, self._tag(mask, hidden)):
            raise InvalidTag
        return plain

    def _encipher(self, blocks: bytes) -> bytes:
        """Takes all blocks through each round together, as one large number."""
        size, count = len(blocks), len(blocks) // 16
        upper, lowest = _number(b"\xff\xff\xff\0" * 4 * count), _number(b"\0\0\0\xff" * 4 * count)

        def rotate(columns: int) -> int:
            return columns << 8 & upper | columns >> 24 & lowest

        state, shifted = _number(blocks) ^ _number(self._keys[0] * count), bytearray(size)
        for number, key in enumerate(self._keys[1:], 1):
            data = state.to_bytes(size, "big")
            for place, origin in enumerate(_SHIFTED):
                shifted[place::16] = data[origin::16]
            state = _number(shifted.translate(_BOX))
            if number < _ROUNDS:  # MixColumns
                doubled = _number(shifted.translate(_DOUBLED_BOX))
                state = doubled ^ rotate(doubled ^ state ^ rotate(state ^ rotate(state)))
            state ^= _number(key * count)
        return state.to_bytes(size, "big")

    def _apply_counter(self, nonce: bytes, data: bytes) -> tuple[int, bytes]:
        """Gives the tag's mask, and the data with the key stream added."""
        stream = self._encipher(b"".join(nonce + i.to_bytes(4, "big") for i in range(1, (len(data) + 15) // 16 + 2)))
        return _number(stream[:16]), (_number(data) ^ _number(stream[16 : 16 + len(data)])).to_bytes(len(data), "big")

    def _tag(self, mask: int, hidden: bytes) -> bytes:
        data = hidden + bytes(-len(hidden) % 16) + struct.pack(">QQ", 0, 8 * len(hidden))
        total = 0
        for at in range(0, len(data), 16):
            bits, total = f"{total ^ _number(data[at : at + 16]):0128b}", 0
            for bit, multiple in zip(bits, self._multiples, strict=True):
                if bit == "1":
                    total ^= multiple
        return (total ^ mask).to_bytes(TAG_BYTES, "big")
