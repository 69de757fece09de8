"""Names a record of Kafka."""

from ._text import encode
from ._token import LOST, Token, counted

_MAX_WRITER = 200


def kafka_record(topic: str, partition: int, offset: int, timestamp: int) -> str:
    """The text of a token that follows the events which `rove connect` makes of a record.

    A consumer gives it to `flow` beside the record's headers, and a producer to `absorb` once the record is written.
    The timestamp is in Unix milliseconds.
    """
    writer = f"kafka:{topic}/{partition:d}/{timestamp:d}"
    valid = offset >= 0 and len(writer) <= _MAX_WRITER
    return encode(Token.refer({f"?{writer}?{offset:d}": counted(0)}) if valid else LOST)
