"""Events in PostgreSQL transactions, with psycopg 3. They exist exactly if their transaction commits."""

import contextlib
import time
import weakref
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator
from typing import Any, TypeVar, cast

import psycopg
from psycopg import AsyncConnection, Connection
from psycopg.pq import TransactionStatus
from psycopg.rows import tuple_row

from ._attrs import Key, distinct, name_each_other
from ._client import Client
from ._ticket import Talk, Transaction, ask_name, follow_latest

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

T = TypeVar("T")
_AnyConnection = Connection[Any] | AsyncConnection[Any]

_databases: weakref.WeakKeyDictionary[object, tuple[str, float]] = weakref.WeakKeyDictionary()
"""The names that connections have given, and until when each is used. Only probes rely on them."""
_blocks: weakref.WeakKeyDictionary[object, Transaction] = weakref.WeakKeyDictionary()
"""That of each connection's innermost open block."""


class Events:
    """Writes the events of one transaction."""

    def __init__(self, connection: Connection[Any], transaction: Transaction) -> None:
        self._connection = connection
        self._transaction = transaction

    def emit(self, entity: str, key: Key, type: str, /, **attrs: object) -> None:
        """Writes an event that follows the current flow, and all that this database has for the key.

        It locks the key until the transaction ends. So like an UPDATE it may wait, or fail with a deadlock.
        """
        _run(self._connection, self._transaction.write(distinct([(entity, key)]), type, attrs))

    def emit_all(self, keys: Iterable[tuple[str, Key]], type: str, /, **attrs: object) -> None:
        """`emit` for several keys, whose events name each other."""
        names = distinct(keys)
        _run(self._connection, self._transaction.write(names, type, name_each_other(names, attrs)))

    def export(self) -> str:
        """`Client.export` with all of this transaction's events. Store the text only in the same transaction."""
        return _run(self._connection, self._transaction.export())

    def include(self) -> None:
        """Makes the events that triggers write follow the current flow too, and that flow follow the commit."""
        self._transaction.include()


class AsyncEvents:
    """`Events` on an `AsyncConnection`."""

    def __init__(self, connection: AsyncConnection[Any], transaction: Transaction) -> None:
        self._connection = connection
        self._transaction = transaction

    async def emit(self, entity: str, key: Key, type: str, /, **attrs: object) -> None:
        await _await(self._connection, self._transaction.write(distinct([(entity, key)]), type, attrs))

    async def emit_all(self, keys: Iterable[tuple[str, Key]], type: str, /, **attrs: object) -> None:
        names = distinct(keys)
        await _await(self._connection, self._transaction.write(names, type, name_each_other(names, attrs)))

    async def export(self) -> str:
        return await _await(self._connection, self._transaction.export())

    def include(self) -> None:
        self._transaction.include()


@contextlib.contextmanager
def transaction(connection: Connection[Any], client: Client) -> Iterator[Events]:
    """`connection.transaction()` that can also hold events. The current flow follows them once they are committed."""
    if not _is_idle(connection):
        with connection.transaction(), attach(connection, client) as events:
            yield events
        return
    with _block(connection, client, commits=True) as own, connection.transaction():
        _run(connection, _begin(connection, own))
        yield Events(connection, own)
        if _is_open(connection):
            _run(connection, own.seal("commit"))


@contextlib.asynccontextmanager
async def async_transaction(connection: AsyncConnection[Any], client: Client) -> AsyncIterator[AsyncEvents]:
    """`transaction` on an `AsyncConnection`."""
    if not _is_idle(connection):
        async with connection.transaction(), async_attach(connection, client) as events:
            yield events
        return
    with _block(connection, client, commits=True) as own:
        async with connection.transaction():
            await _await(connection, _begin(connection, own))
            yield AsyncEvents(connection, own)
            if _is_open(connection):
                await _await(connection, own.seal("commit"))


@contextlib.contextmanager
def attach(connection: Connection[Any], client: Client, commit: Callable[[], object] | None = None) -> Iterator[Events]:
    """Adds events to a transaction that something else commits, such as an ORM.

    The end of the block calls `commit`. With none, the commit must come next, or be that of an outer block.
    """
    if not commit and (outer := _outer(connection, client)):
        yield Events(connection, outer)
        return
    with _block(connection, client, commits=bool(commit)) as own:
        _run(connection, _attach(connection, own))
        yield Events(connection, own)
        if _is_open(connection):
            _run(connection, own.seal("function", lent=commit not in (None, connection.commit)))
        if commit:
            commit()


@contextlib.asynccontextmanager
async def async_attach(
    connection: AsyncConnection[Any], client: Client, commit: Callable[[], Awaitable[object]] | None = None
) -> AsyncIterator[AsyncEvents]:
    """`attach` on an `AsyncConnection`."""
    if not commit and (outer := _outer(connection, client)):
        yield AsyncEvents(connection, outer)
        return
    with _block(connection, client, commits=bool(commit)) as own:
        await _await(connection, _attach(connection, own))
        yield AsyncEvents(connection, own)
        if _is_open(connection):
            await _await(connection, own.seal("function", lent=commit not in (None, connection.commit)))
        if commit:
            await commit()


def follow(connection: Connection[Any], client: Client, *keys: tuple[str, Key]) -> None:
    """Makes the current flow follow the events that transactions have committed for some entities and keys.

    Call it after reading their rows, if what was read leads to an event outside a transaction, or to an answer.
    """
    _run(connection, follow_latest(client._carrier, distinct(keys)))


async def async_follow(connection: AsyncConnection[Any], client: Client, *keys: tuple[str, Key]) -> None:
    """`follow` on an `AsyncConnection`."""
    await _await(connection, follow_latest(client._carrier, distinct(keys)))


def _is_idle(connection: _AnyConnection) -> bool:
    return connection.pgconn.transaction_status == TransactionStatus.IDLE


def _is_open(connection: _AnyConnection) -> bool:
    """Whether it has a transaction that can commit."""
    return connection.pgconn.transaction_status == TransactionStatus.INTRANS


@contextlib.contextmanager
def _block(connection: _AnyConnection, client: Client, commits: bool) -> Iterator[Transaction]:
    """Unless the block `commits`, or has failed, its transaction is over only once the connection has been idle."""
    own, passed, outer = Transaction(client._carrier), False, _blocks.get(connection)
    _blocks[connection], weak = own, weakref.ref(connection)

    def is_over() -> bool:
        live = weak()
        return (commits and passed) or live is None or live.closed or _is_idle(live)

    try:
        yield own
        passed = True
    finally:
        own.end(passed, is_over)
        _blocks.pop(connection, None)
        if outer:
            _blocks[connection] = outer


def _outer(connection: _AnyConnection, client: Client) -> Transaction | None:
    """That of a block around this one, whose commit is the true one. The current flow joins it."""
    outer = _blocks.get(connection)
    if not outer or outer.carrier is not client._carrier:
        return None
    outer.include()
    return outer


def _begin(connection: _AnyConnection, own: Transaction) -> Talk[None]:
    name, until = _databases.get(connection, ("", 0))
    if is_stale := time.monotonic() >= until:
        name = yield from ask_name()
        _databases[connection] = name, time.monotonic() + 1
    yield from own.enter_at_start(name, has_queried=is_stale)


def _attach(connection: _AnyConnection, own: Transaction) -> Talk[None]:
    yield from own.attach()
    if _is_idle(connection):
        raise psycopg.errors.NoActiveSqlTransaction("rove: attach needs an open transaction, or autocommit off")


def _run(connection: Connection[Any], talk: Talk[T]) -> T:
    with psycopg.Cursor(connection, row_factory=tuple_row) as cursor:
        try:
            sql, parameters = next(talk)
            while True:
                cursor.execute(sql.encode(), parameters, prepare=False)
                sql, parameters = talk.send(_first(cursor.fetchone() if cursor.description else None))
        except StopIteration as end:
            return cast(T, end.value)


async def _await(connection: AsyncConnection[Any], talk: Talk[T]) -> T:
    async with psycopg.AsyncCursor(connection, row_factory=tuple_row) as cursor:
        try:
            sql, parameters = next(talk)
            while True:
                await cursor.execute(sql.encode(), parameters, prepare=False)
                sql, parameters = talk.send(_first(await cursor.fetchone() if cursor.description else None))
        except StopIteration as end:
            return cast(T, end.value)


def _first(row: tuple[Any, ...] | None) -> str:
    """A database with the encoding SQL_ASCII gives bytes."""
    value = row[0] if row else ""
    return value.decode() if isinstance(value, bytes) else str(value)
