"""Events in PostgreSQL transactions, with psycopg 3. They exist exactly if their transaction commits."""

import contextlib
import time
import weakref
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator
from typing import Any

import psycopg
from psycopg import AsyncConnection, Connection
from psycopg.pq import TransactionStatus
from psycopg.rows import tuple_row

from ._attrs import Key, distinct, name_each_other
from ._client import Client
from ._ticket import MARK, PENDING, READ_ONLY, Query, Ticket, ask_latest, take_latest
from ._watch import AnyConnection, is_idle, watch_of

__all__ = [
    "AsyncEvents",
    "Events",
    "async_attach",
    "async_follow",
    "async_transaction",
    "attach",
    "follow",
    "transaction",
]

_databases: weakref.WeakKeyDictionary[object, tuple[str, float]] = weakref.WeakKeyDictionary()
"""The names that connections have given, and until when each is used. A name changes when a standby is promoted."""


class Events:
    """Writes the events of one transaction."""

    def __init__(self, connection: Connection[Any], ticket: Ticket) -> None:
        self._connection = connection
        self._ticket = ticket

    def emit(self, entity: str, key: Key, type: str, /, **attrs: object) -> None:
        """Writes an event that follows the current flow, and all that this database has for the key.

        It locks the key until the transaction ends. So like an UPDATE it may wait, or fail with a deadlock.
        """
        _run(self._connection, self._ticket.write(distinct([(entity, key)]), type, attrs))

    def emit_all(self, keys: Iterable[tuple[str, Key]], type: str, /, **attrs: object) -> None:
        """`emit` for several keys, whose events name each other."""
        names = distinct(keys)
        _run(self._connection, self._ticket.write(names, type, name_each_other(names, attrs)))

    def export(self) -> str:
        """`Client.export` with all of this transaction's events. Store the text only in the same transaction."""
        return self._ticket.export(_run(self._connection, PENDING))

    def include(self) -> None:
        """Makes the events that triggers write follow the current flow too, and that flow follow the commit."""
        self._ticket.include()


class AsyncEvents:
    """`Events` on an `AsyncConnection`."""

    def __init__(self, connection: AsyncConnection[Any], ticket: Ticket) -> None:
        self._connection = connection
        self._ticket = ticket

    async def emit(self, entity: str, key: Key, type: str, /, **attrs: object) -> None:
        await _await(self._connection, self._ticket.write(distinct([(entity, key)]), type, attrs))

    async def emit_all(self, keys: Iterable[tuple[str, Key]], type: str, /, **attrs: object) -> None:
        names = distinct(keys)
        await _await(self._connection, self._ticket.write(names, type, name_each_other(names, attrs)))

    async def export(self) -> str:
        return self._ticket.export(await _await(self._connection, PENDING))

    def include(self) -> None:
        self._ticket.include()


@contextlib.contextmanager
def transaction(connection: Connection[Any], client: Client) -> Iterator[Events]:
    """`connection.transaction()` that can also hold events. The current flow follows them once they are committed."""
    if not is_idle(connection):
        with connection.transaction(), attach(connection, client) as events:
            yield events
        return
    for known in _names_to_try(connection):
        with _Attempt(connection, client, known) as attempt, connection.transaction():
            _run(connection, attempt.announce(known or _run(connection, MARK)))
            with attempt.work() as ticket:
                if ticket.may_be_on_standby() and _run(connection, READ_ONLY) == "on":
                    ticket.only_reads()
                yield Events(connection, ticket)
                if question := _question(connection, ticket):
                    ticket.answered(_run(connection, question))
                if entry := _next_entry(connection, ticket):
                    entry.take(_run(connection, entry.query))
        if attempt.worked:
            return


@contextlib.asynccontextmanager
async def async_transaction(connection: AsyncConnection[Any], client: Client) -> AsyncIterator[AsyncEvents]:
    """`transaction` on an `AsyncConnection`."""
    if not is_idle(connection):
        async with connection.transaction(), async_attach(connection, client) as events:
            yield events
        return
    for known in _names_to_try(connection):
        with _Attempt(connection, client, known) as attempt:
            async with connection.transaction():
                await _await(connection, attempt.announce(known or await _await(connection, MARK)))
                with attempt.work() as ticket:
                    if ticket.may_be_on_standby() and await _await(connection, READ_ONLY) == "on":
                        ticket.only_reads()
                    yield AsyncEvents(connection, ticket)
                    if question := _question(connection, ticket):
                        ticket.answered(await _await(connection, question))
                    if entry := _next_entry(connection, ticket):
                        entry.take(await _await(connection, entry.query))
        if attempt.worked:
            return


@contextlib.contextmanager
def attach(connection: Connection[Any], client: Client, commit: Callable[[], object] | None = None) -> Iterator[Events]:
    """Adds events to a transaction that something else commits, such as an ORM.

    The end of the block calls `commit`. With none, the commit must come next, or be that of an outer block.
    """
    if not commit and (outer := _outer_ticket(connection, client)):
        yield Events(connection, outer)
        return
    entry = _Entry(connection, client)
    ticket, committed = entry.ticket, False
    try:
        entry.take(_run(connection, entry.query))
        yield Events(connection, ticket)
        if question := _question(connection, ticket, is_ours := commit == connection.commit):
            ticket.answered(_run(connection, question))
        if later := _next_entry(connection, ticket, is_ours):
            later.take(_run(connection, later.query))
        ticket.seal()
        if commit:
            commit()
        committed = True
    finally:
        ticket.end(committed, may_have_committed=True)


@contextlib.asynccontextmanager
async def async_attach(
    connection: AsyncConnection[Any], client: Client, commit: Callable[[], Awaitable[object]] | None = None
) -> AsyncIterator[AsyncEvents]:
    """`attach` on an `AsyncConnection`."""
    if not commit and (outer := _outer_ticket(connection, client)):
        yield AsyncEvents(connection, outer)
        return
    entry = _Entry(connection, client)
    ticket, committed = entry.ticket, False
    try:
        entry.take(await _await(connection, entry.query))
        yield AsyncEvents(connection, ticket)
        if question := _question(connection, ticket, is_ours := commit == connection.commit):
            ticket.answered(await _await(connection, question))
        if later := _next_entry(connection, ticket, is_ours):
            later.take(await _await(connection, later.query))
        ticket.seal()
        if commit:
            await commit()
        committed = True
    finally:
        ticket.end(committed, may_have_committed=True)


def follow(connection: Connection[Any], client: Client, *keys: tuple[str, Key]) -> None:
    """Makes the current flow follow the events that transactions have committed for some entities and keys.

    Call it after reading their rows, if what was read leads to an event outside a transaction, or to an answer.
    """
    take_latest(client._carrier, _run(connection, ask_latest(distinct(keys))))


async def async_follow(connection: AsyncConnection[Any], client: Client, *keys: tuple[str, Key]) -> None:
    """`follow` on an `AsyncConnection`."""
    take_latest(client._carrier, await _await(connection, ask_latest(distinct(keys))))


class _Entry:
    """Gives a ticket to a transaction that is under way, and to the events that it has so far."""

    def __init__(self, connection: AnyConnection, maker: Client | Ticket) -> None:
        """It is given a client, or the ticket whose transaction this one has replaced."""
        self._connection = connection
        self._watch = watch = watch_of(connection)
        if isinstance(maker, Ticket):
            self.ticket = maker.successor(watch.look)
        else:
            self.ticket = (watch.ticket.sibling if watch.ticket else Ticket)(maker._carrier, watch.look)
        self.query = self.ticket.enter()

    def take(self, result: str) -> None:
        if is_idle(self._connection):
            raise psycopg.errors.NoActiveSqlTransaction("rove: attach needs an open transaction, or autocommit off")
        self._watch.entered(self._connection, self.ticket)
        self.ticket.entered(result)


def _outer_ticket(connection: AnyConnection, client: Client) -> Ticket | None:
    """That of a block around this one, whose commit is the true one. The current flow joins it."""
    ticket = watch_of(connection).ticket
    if not (ticket and ticket.is_open_for(client._carrier)):
        return None
    ticket.include()
    return ticket


def _question(connection: AnyConnection, ticket: Ticket, is_ours: bool = True) -> Query | None:
    """Precedes `_next_entry`, since a server or a pooler may not report a transaction's end."""
    return ticket.question() if is_ours and connection.pgconn.transaction_status == TransactionStatus.INTRANS else None


def _next_entry(connection: AnyConnection, ticket: Ticket, is_ours: bool = True) -> _Entry | None:
    """Precedes a commit. After a reset or a new start, the open transaction has no ticket.

    An ORM may have given the connection back to its pool, so that transaction may be another's.
    """
    if connection.pgconn.transaction_status != TransactionStatus.INTRANS or not ticket.has_escaped():
        return None
    if is_ours:
        return _Entry(connection, ticket)
    ticket.lose("a transaction has ended inside its block; attach to the next one anew")
    return None


def _names_to_try(connection: AnyConnection) -> list[str]:
    """An empty name has to be asked for. Behind a pooler, each transaction may have another session."""
    name, until = _databases.get(connection, ("", 0))
    return [name, ""] if time.monotonic() < until else [""]


class _Attempt:
    """Stands around a transaction that the wrapper begins. It hides the failure of a name that was only remembered."""

    def __init__(self, connection: AnyConnection, client: Client, known: str) -> None:
        self.worked = False
        self._connection = connection
        self._client = client
        self._known = known
        self._watch = watch_of(connection)
        self._ticket: Ticket | None = None
        self._commits = False

    def __enter__(self) -> "_Attempt":
        return self

    def announce(self, database: str) -> Query:
        if not self._known:
            _databases[self._connection] = database, time.monotonic() + 1
        self._ticket = Ticket(self._client._carrier, self._watch.look, database)
        return self._ticket.announce(marked=not self._known)

    @contextlib.contextmanager
    def work(self) -> Iterator[Ticket]:
        assert self._ticket
        self.worked = True
        self._watch.entered(self._connection, self._ticket)
        self._ticket.include()
        try:
            yield self._ticket
        except BaseException:
            self._ticket.abort()
            raise
        self._commits = self._connection.pgconn.transaction_status != TransactionStatus.INERROR
        self._ticket.seal()

    def __exit__(self, _kind: object, error: BaseException | None, _trace: object) -> bool:
        if self._ticket:
            self._ticket.end(self._commits and not error, may_have_committed=self._commits)
        return bool(self._known) and not self.worked and isinstance(error, psycopg.errors.UndefinedObject)


def _run(connection: Connection[Any], query: Query) -> str:
    with psycopg.Cursor(connection, row_factory=tuple_row) as cursor:
        cursor.execute(query[0].encode(), query[1], prepare=False)
        return _first(cursor.fetchone() if cursor.description else None)


async def _await(connection: AsyncConnection[Any], query: Query) -> str:
    async with psycopg.AsyncCursor(connection, row_factory=tuple_row) as cursor:
        await cursor.execute(query[0].encode(), query[1], prepare=False)
        return _first(await cursor.fetchone() if cursor.description else None)


def _first(row: tuple[Any, ...] | None) -> str:
    """A database with the encoding SQL_ASCII gives bytes."""
    value = row[0] if row else ""
    return value.decode() if isinstance(value, bytes) else str(value)
