"""Tokens in W3C baggage, which a service that has only OpenTelemetry passes on."""

from collections.abc import Iterable

FIELD = "baggage"
TOKEN_BYTES = 2000
_MEMBER = "rove"


def is_named(host: str, patterns: Iterable[str]) -> bool:
    return any(host.endswith(pattern[1:]) if pattern.startswith("*") else host == pattern for pattern in patterns)


def _is_own(member: str) -> bool:
    return member.partition("=")[0].strip() == _MEMBER


def token_in(baggage: str) -> str:
    members = filter(_is_own, baggage.split(","))
    return ",".join(member.partition("=")[2].partition(";")[0].strip() for member in members)


def with_token(baggage: str, token: str) -> str:
    """The token comes first, since a propagator that has no room drops the last members."""
    others = (member.strip() for member in baggage.split(",") if not _is_own(member))
    return ",".join([f"{_MEMBER}={token}", *filter(None, others)])
