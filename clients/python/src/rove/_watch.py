"""Tells whether a transaction has ended, however that came. It sends nothing to the database.

A ticket turns a flag on for its transaction. PostgreSQL 14 and later report each change of that setting,
so the driver hears of the transaction's end with the answer to whatever ends it.
"""

import threading
import weakref
from typing import Any

import psycopg
from psycopg.pq import TransactionStatus

from ._gate import FLAG, State
from ._ticket import Ticket

AnyConnection = psycopg.Connection[Any] | psycopg.AsyncConnection[Any]


def is_idle(connection: AnyConnection) -> bool:
    return connection.pgconn.transaction_status == TransactionStatus.IDLE


def _is_flagged(connection: AnyConnection) -> bool:
    return connection.pgconn.parameter_status(FLAG.encode()) == b"on"


class Watch:
    """Follows one transaction, and so all its tickets."""

    def __init__(self, connection: AnyConnection) -> None:
        self._connection = weakref.ref(connection)
        self._thread = threading.get_ident()
        self._was_flagged = _is_flagged(connection)
        self._shown = self._over = False
        self.ticket: Ticket | None = None
        """The latest."""

    def entered(self, connection: AnyConnection, ticket: Ticket) -> None:
        self.ticket = ticket
        self._shown = not self._was_flagged and _is_flagged(connection)

    def look(self) -> State:
        """libpq frees its record of a setting when that changes, so no other thread may be using the connection."""
        connection = self._connection()
        if self._over or connection is None:
            return State.OVER
        if isinstance(connection, psycopg.AsyncConnection):
            return self._read(connection) if threading.get_ident() == self._thread else State.HIDDEN
        if not connection.lock.acquire(blocking=False):
            return State.HIDDEN
        try:
            return self._read(connection)
        finally:
            connection.lock.release()

    def _read(self, connection: AnyConnection) -> State:
        try:
            self._over = is_idle(connection) or (self._shown and not _is_flagged(connection))
        except psycopg.OperationalError:  # it is closed
            self._over = True
        return State.OVER if self._over else State.OPEN if self._shown else State.HIDDEN


_watches: weakref.WeakKeyDictionary[object, Watch] = weakref.WeakKeyDictionary()


def watch_of(connection: AnyConnection) -> Watch:
    """Precedes a ticket's entry, whose flag would hide the end of an earlier transaction."""
    watch = _watches.get(connection)
    if not watch or watch.look() is State.OVER:
        watch = _watches[connection] = Watch(connection)
    return watch
