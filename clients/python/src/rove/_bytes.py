"""Varints and length-prefixed text."""

_SMALL = [bytes([value]) for value in range(0x80)]


class Malformed(ValueError):
    def __init__(self, cause: str = "malformed or truncated data") -> None:
        super().__init__(cause)


def uint(value: int) -> bytes:
    if value < 0x80:
        return _SMALL[value]
    data = bytearray()
    while value >= 0x80:
        data.append(value & 0x7F | 0x80)
        value >>= 7
    data.append(value)
    return bytes(data)


def utf8(value: str) -> bytes:
    """Gives back the bytes that a Reader took, even if they were not UTF-8."""
    return value.encode("utf-8", "surrogateescape")


def text(value: str) -> bytes:
    data = utf8(value)
    return uint(len(data)) + data


class Reader:
    def __init__(self, data: bytes) -> None:
        self._data = data
        self._at = 0

    @property
    def done(self) -> bool:
        return self._at >= len(self._data)

    def uint(self) -> int:
        value = shift = 0
        while self._at < len(self._data) and shift < 64:
            byte = self._data[self._at]
            self._at += 1
            value |= (byte & 0x7F) << shift
            if byte < 0x80 and value < 1 << 64:
                return value
            shift += 7
        raise Malformed

    def text(self, size: int | None = None) -> str:
        if size is None:
            size = self.uint()
        start, self._at = self._at, self._at + size
        if self._at > len(self._data):
            raise Malformed
        return self._data[start : self._at].decode("utf-8", "surrogateescape")
