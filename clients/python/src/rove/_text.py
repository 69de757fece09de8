"""The text of tokens."""

import base64
import sys
import zlib

from ._bytes import Malformed, Reader, text, uint, utf8
from ._seal import SEAL_BYTES, Sealer
from ._token import NOTHING, Clock, Entries, Name, Token, is_reference, join_all

KEY_BUDGET = 128
"""The length that one key's token should not pass."""
SHARED_MARK = ",r1.AI3vAtI"
"""Ends the token of a response that a cache may give to anyone, and that so lacks its caller's past. It is empty."""
_MAX_TEXT = 4 << 20
_PREFIX, _REFS_PREFIX, _SEALED_PREFIX = "r1.", "r2.", "s1."
_LOSSY, _HAS_REFS = 1, 2
_CHECKSUM_BYTES = 4
_CHANGED = "it was cut short or changed on the way"
_SUMMARY = "\0marks "
"""Starts the key of a clock in which an earlier release marks many keys."""
_TUCKED = "", "\0refs"
"""Names a clock whose references hold for all keys."""


def is_plain(token: str) -> bool:
    return token.startswith((_PREFIX, _REFS_PREFIX))


def encode(token: Token) -> str:
    return fit(token, sys.maxsize)[0]


def fit(token: Token, budget: int, sealer: Sealer | None = None) -> tuple[str, bool]:
    """Gives text of at most `budget` bytes, and whether that is the whole token. If not, the text is lossy."""
    if not token:
        return "", True
    room = (budget - len(_PREFIX)) * 3 // 4 - _CHECKSUM_BYTES - (SEAL_BYTES if sealer else 0)
    seen: dict[str, int] = {}

    def name(value: str) -> bytes:
        if value in seen:
            return uint(2 * seen[value] + 1)
        seen[value] = len(seen)
        data = utf8(value)
        return uint(2 * len(data)) + data

    def listed(entries: Entries) -> bytes:
        return uint(len(entries)) + b"".join([name(s) + uint(entries[s]) for s in sorted(entries, key=utf8)])

    body = bytearray(1)
    if token.refs:
        body += listed(token.refs)
        if len(body) > room:
            return fit(Token(token.clocks, True, NOTHING), budget, sealer)[0], False
    whole = True
    for entity, key in sorted(token.clocks, key=_order):
        entries, hint = token.clocks[entity, key]
        clock = name(entity) + text(key) + uint(hint) + listed(entries)
        if len(body) + len(clock) > room:
            whole = False
            break
        body += clock
    body[0] = (_LOSSY if token.lossy or not whole else 0) | (_HAS_REFS if token.refs else 0)
    data = bytes(body)
    data += _checksum(data)
    return _SEALED_PREFIX + _base64(sealer.seal(data)) if sealer else _prefix(data) + _base64(data), whole


def parse(tokens: str, sealer: Sealer) -> Token:
    """Reads a token, or joins several with commas between. It raises Malformed at any damage."""
    if len(tokens) > _MAX_TEXT:
        raise Malformed(f"{len(tokens)} bytes, past the limit of {_MAX_TEXT}")
    return join_all([_decode(_unwrap(part, sealer)) for part in map(str.strip, tokens.split(",")) if part])


def _order(name: Name) -> tuple[bytes, bytes]:
    return utf8(name[0]), utf8(name[1])


def _checksum(data: bytes) -> bytes:
    return zlib.crc32(data).to_bytes(_CHECKSUM_BYTES, "little")


def _base64(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def _prefix(data: bytes) -> str:
    return _REFS_PREFIX if data and data[0] & _HAS_REFS else _PREFIX


def _unwrap(token: str, sealer: Sealer) -> bytes:
    prefix, encoded = token[: len(_PREFIX)], token[len(_PREFIX) :]
    if not is_plain(token) and prefix != _SEALED_PREFIX:
        raise Malformed(f"it starts with {prefix!r}, and not with 'r1.', 'r2.' or 's1.'")
    try:
        data = base64.urlsafe_b64decode(encoded + "=" * (-len(encoded) % 4))
    except ValueError:
        raise Malformed(_CHANGED) from None
    if _base64(data) != encoded or prefix not in (_SEALED_PREFIX, _prefix(data)):
        raise Malformed(_CHANGED)
    if prefix == _SEALED_PREFIX:
        data = sealer.open(data)
    body = data[:-_CHECKSUM_BYTES]
    if _checksum(body) != data[-_CHECKSUM_BYTES:]:
        raise Malformed(_CHANGED)
    return body


def _decode(body: bytes) -> Token:
    reader = Reader(body)
    names: list[str] = []

    def name() -> str:
        number, repeated = divmod(reader.uint(), 2)
        if not repeated:
            names.append(reader.text(number))
        elif number >= len(names):
            raise Malformed
        return names[number if repeated else -1]

    def listed() -> Entries:
        entries, last = {}, b""
        for _ in range(reader.uint()):
            source, seq = name(), reader.uint()
            if seq == 0 or utf8(source) <= last:
                raise Malformed
            entries[source], last = seq, utf8(source)
        if not entries:
            raise Malformed
        return entries

    flags = reader.uint()
    refs = listed() if flags & _HAS_REFS else NOTHING
    if flags > _LOSSY | _HAS_REFS or not all(map(is_reference, refs)):
        raise Malformed
    clocks: dict[Name, Clock] = {}
    lossy, previous = bool(flags & _LOSSY), None
    while not reader.done:
        entity, key, hint, entries = name(), reader.text(), reader.uint(), listed()
        place = _order((entity, key))
        if hint >= 1 << 32 or (previous and previous >= place):
            raise Malformed
        previous = place
        if not entity and key.startswith(_SUMMARY):
            lossy = True
        else:
            clocks[entity, key] = entries, hint
    tucked = {source: mark for source, mark in clocks.pop(_TUCKED, (NOTHING, 0))[0].items() if is_reference(source)}
    token = Token(clocks, lossy, refs)
    return token.join(Token.refer(tucked)) if tucked else token
