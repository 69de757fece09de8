"""Where a client's ring and those of its neighbours lie, as docs/reference/ring.md says."""

import contextlib
import ipaddress
import itertools
import os
import stat
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import SplitResult
from zlib import crc32

from ._settings import Settings, port_of

_LISTENING = "0A"
_PROVISIONAL = 0o1700
"""Its sticky bit tells a drainer that no operator has made the directory."""
_SEEN_LISTENING: set[tuple[int, int]] = set()
"""Users and their ports, so that a forked child need not read the tables of sockets again."""


def address_of(settings: Settings) -> str:
    if not settings.nodes:
        return ""
    host = settings.nodes[0].hostname or ""
    return f"{f'[{host}]' if ':' in host else host}:{port_of(settings.nodes[0])}"


def _is_loopback(url: SplitResult) -> bool:
    try:
        return url.hostname == "localhost" or ipaddress.ip_address(url.hostname or "").is_loopback
    except ValueError:
        return False


def _owner_of_directory(path: str) -> int | None:
    with contextlib.suppress(OSError):
        if stat.S_ISDIR((about := os.lstat(path)).st_mode):
            return about.st_uid
    return None


def _users_listening_on(port: int) -> Iterator[int]:
    """Each table lists its listeners first, and can be very long."""
    for table in "tcp", "tcp6":
        with contextlib.suppress(OSError), Path("/proc/self/net", table).open() as lines:
            rows = map(str.split, itertools.islice(lines, 1, None))
            for row in itertools.takewhile(lambda row: row[3] == _LISTENING, rows):
                if row[1].endswith(f":{port:04X}"):
                    yield int(row[7])


def _is_trusted(directory: str, port: int) -> bool:
    """Anyone can make a port's directory, and could then read the rings in it."""
    if (owner := _owner_of_directory(directory)) is None:
        return False
    if owner not in (0, os.geteuid()) and (owner, port) not in _SEEN_LISTENING:
        if set(_users_listening_on(port)) != {owner}:
            return False
        _SEEN_LISTENING.add((owner, port))
    return True


class Place:
    """Raises OSError if there is none."""

    def __init__(self, settings: Settings) -> None:
        name = f"{crc32(address_of(settings).encode()):08x}."
        self.strays = ""
        """What the stems of rings that found no directory begin with, if this one has found one."""
        if settings.spool:
            os.makedirs(settings.spool, _PROVISIONAL, exist_ok=True)
            start = os.path.abspath(settings.spool) + "/"
        else:
            port = port_of(settings.nodes[0])
            shared = f"/dev/shm/rove-{os.stat('/proc/self/ns/net').st_ino}-{port}"
            if _owner_of_directory("/run/rove") is not None:
                start = "/run/rove/"
            else:
                start = shared + ("/" if _is_loopback(settings.nodes[0]) and _is_trusted(shared, port) else ".")
            self.strays = f"{shared}.{name}" if start.endswith("/") else ""
        self.prefix, self.expects_drainer = start + name, start.endswith("/")
        self.folder = os.path.dirname(start)
        about = os.stat(self.folder)
        self.device = about.st_dev
        self.mode = 0o660 if about.st_mode & stat.S_ISGID else 0o600
        self.neighbourhood = f"{os.geteuid()} {about.st_dev} {about.st_ino}".encode()
