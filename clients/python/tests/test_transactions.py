"""What the conformance kit does not ask of transactions. clients/python_test.go provides the database and its relay."""

import asyncio
import functools
import os
import time

import psycopg
import pytest
from psycopg.rows import dict_row

import rove.psycopg
from rove.psycopg import async_attach, async_follow, async_transaction, attach, follow, transaction
from support import outcome, running

DATABASE = os.environ.get("ROVE_OUTBOX_DATABASE")
pytestmark = pytest.mark.skipif(not DATABASE, reason="ROVE_OUTBOX_DATABASE names no database with an outbox")


@pytest.fixture(scope="module", autouse=True)
def relay(binary, cluster):
    with running(binary, "outbox", "relay"):
        yield


@pytest.fixture
def db():
    with psycopg.connect(DATABASE, row_factory=dict_row) as db:
        yield db


def pay_in_sql(db, key):
    return db.execute("SELECT rove.emit('parcel', %s, 'paid')", [key])


def release(client, key):
    client.emit("parcel", key, "released")
    return outcome(key)


@pytest.mark.parametrize("commits", [True, False])
def test_a_flow_follows_an_attached_transaction(db, bank, key, commits):
    with bank.flow():
        with attach(db, bank, db.commit if commits else None) as events:
            events.emit("parcel", key, "paid")
            pay_in_sql(db, key + "sql")
        db.commit()
        assert [release(bank, key + end) for end in ("", "sql", "other")] == ["satisfied", "satisfied", "violated"]


def test_a_transaction_in_an_open_one_is_a_savepoint(db, bank, key):
    db.execute("SELECT 1")
    with bank.flow():
        with transaction(db, bank) as events:
            events.emit("parcel", key + "undone", "paid")
            raise psycopg.Rollback
        with transaction(db, bank) as events:
            events.emit("parcel", key, "paid")
        db.commit()
        assert [release(bank, key), release(bank, key + "undone")] == ["satisfied", "violated"]
    with pytest.raises(RuntimeError, match="has ended"):
        events.emit("parcel", key, "paid")


@pytest.mark.parametrize("begins_again", [False, True])
def test_an_event_after_an_unseen_commit_is_not_misjudged(db, bank, key, begins_again):
    with bank.flow(), attach(db, bank, db.commit) as events:
        events.emit("parcel", key, "paid")
        db.commit()
        bank.emit("parcel", key, "released")
        if begins_again:
            db.execute("SELECT 1")
    assert outcome(key) == "inconclusive"


def test_an_event_in_the_transaction_after_an_unseen_commit_is_not_misjudged(db, bank, key):
    with bank.flow(), attach(db, bank, db.commit) as events:
        events.emit("parcel", key, "paid")
        db.commit()
        db.execute("SELECT 1")
        text = bank.export()
    with bank.flow(text):
        assert release(bank, key) == "inconclusive"


def test_a_ticket_of_the_next_transaction_does_not_hide_a_commit(db, bank, key):
    with bank.flow(), attach(db, bank, db.commit) as events:
        events.emit("parcel", key, "paid")
        db.commit()
        with attach(db, bank):
            text = bank.export()
    with bank.flow(text):
        assert release(bank, key) == "inconclusive"


@pytest.mark.parametrize("commits", [True, False])
def test_an_event_while_the_connection_is_busy_is_not_misjudged(db, bank, key, commits):
    with bank.flow(), attach(db, bank, db.commit) as events:
        events.emit("parcel", key, "paid")
        if commits:
            db.commit()
        for _ in db.cursor().stream("SELECT 1"):
            text = bank.export()
    with bank.flow(text):
        assert release(bank, key) == ("inconclusive" if commits else "violated")


def test_a_token_that_leaves_an_open_transaction_follows_nothing_of_it(db, bank, key):
    with bank.flow(), attach(db, bank, db.commit) as events:
        events.emit("parcel", key, "paid")
        text = bank.export()
    with bank.flow(text):
        assert release(bank, key) == "violated"


def test_an_event_after_a_commit_statement_is_not_misjudged(db, bank, key):
    with bank.flow(), transaction(db, bank) as events:
        events.emit("parcel", key, "paid")
        events.emit("parcel", key + "early", "paid")
        assert release(bank, key + "early") == "violated"
        db.execute("COMMIT")
        assert release(bank, key) == "inconclusive"


def test_a_stale_name_loses_no_edge_and_an_entry_keeps_the_isolation_level(db, bank, key):
    db.isolation_level = psycopg.IsolationLevel.SERIALIZABLE
    rove.psycopg._databases[db] = "db.other", time.monotonic() + 60
    with bank.flow():
        with transaction(db, bank):
            assert db.execute("SHOW transaction_isolation").fetchone() == {"transaction_isolation": "serializable"}
            pay_in_sql(db, key)
        assert release(bank, key) == "satisfied"


def test_a_reader_follows_a_row_or_a_stored_token(db, bank, depot, key):
    with bank.flow(), transaction(db, bank) as events:
        events.emit_all([("parcel", key + "é"), ("parcel", key)], "paid", note="100%")
        text = events.export()
    with depot.flow():
        follow(db, depot, ("parcel", key + "é"))
        assert release(depot, key + "é") == "satisfied"
    with depot.flow(text):
        assert release(depot, key) == "satisfied"


def test_an_exported_token_has_its_transactions_later_events(db, bank, depot, key):
    with bank.flow(), transaction(db, bank) as events:
        text = events.export()
        events.emit("parcel", key, "paid")
    with depot.flow(text):
        assert release(depot, key) == "satisfied"


def test_the_asynchronous_calls(bank, depot, key):
    async def main():
        async with await psycopg.AsyncConnection.connect(DATABASE) as db:
            with bank.flow():
                async with async_attach(db, bank, db.commit), async_transaction(db, bank) as events:
                    await events.emit_all([("parcel", key + end) for end in "abc"], "paid")
                    text = await events.export()
                bank.emit("parcel", key + "a", "released")
            with depot.flow(text):
                depot.emit("parcel", key + "b", "released")
            with depot.flow():
                await async_follow(db, depot, ("parcel", key + "c"))
                depot.emit("parcel", key + "c", "released")

    asyncio.run(main())
    assert [outcome(key + end) for end in "abc"] == ["satisfied"] * 3


@pytest.mark.parametrize("inner", [transaction, attach])
def test_only_the_outermost_block_commits(db, bank, key, inner):
    with bank.flow():
        with transaction(db, bank):
            with inner(db, bank) as events:
                events.emit("parcel", key + "early", "paid")
                pay_in_sql(db, key)
            bank.emit("parcel", key + "early", "released")
        assert [outcome(key + "early"), release(bank, key)] == ["violated", "satisfied"]


def test_a_savepoint_in_the_programs_own_transaction_is_no_commit(db, bank, key):
    with bank.flow():
        with db.transaction():
            for name in key + "early", key:
                with transaction(db, bank):
                    pay_in_sql(db, name)
            bank.emit("parcel", key + "early", "released")
        assert [outcome(key + "early"), release(bank, key)] == ["inconclusive", "satisfied"]


@pytest.mark.parametrize("by_orm", [False, True])
def test_a_retry_within_attach_is_not_misjudged(db, bank, key, by_orm):
    with bank.flow():
        with attach(db, bank, functools.partial(db.commit) if by_orm else db.commit):
            db.rollback()
            pay_in_sql(db, key)
        assert release(bank, key) == ("inconclusive" if by_orm else "satisfied")


@pytest.mark.parametrize("stands", [True, False])
def test_an_export_has_a_savepoints_events_only_if_they_stand(db, bank, key, stands):
    with bank.flow(), transaction(db, bank) as events, db.transaction(force_rollback=not stands):
        events.emit("parcel", key, "paid")
        token = events.export()
    with bank.flow(token):
        assert release(bank, key) == ("satisfied" if stands else "violated")


@pytest.mark.parametrize("known", [False, True])
def test_an_export_after_a_retry_within_attach_is_not_misjudged(db, bank, key, known):
    with bank.flow():
        if known:
            bank.emit("parcel", key, "placed")
        with attach(db, bank, db.commit) as events:
            db.rollback()
            token = events.export()
            pay_in_sql(db, key)
    with bank.flow(token):
        assert release(bank, key) == "satisfied"


def test_a_flow_follows_the_events_of_a_held_cursor(db, bank, key):
    with bank.flow():
        with transaction(db, bank):
            db.execute("DECLARE c CURSOR WITH HOLD FOR SELECT rove.emit('parcel', %s, 'paid')", [key])
        assert release(bank, key) == "satisfied"


def test_attach_needs_a_transaction(db, bank):
    db.autocommit = True
    with pytest.raises(psycopg.Error, match="needs an open transaction"), attach(db, bank):
        pass
