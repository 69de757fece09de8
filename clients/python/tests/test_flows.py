"""Order crosses queues, threads and tasks, and what may be lost is marked."""

import asyncio
import contextlib
import contextvars
import datetime
import decimal
import gc
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

import rove
from rove._attrs import to_json
from support import events, outcome


def pay(bank, *keys, **options):
    with bank.flow():
        for key in keys:
            bank.emit("parcel", key, "paid")
        return bank.headers(**options)["rove-context"]


def release(depot, key, *tokens):
    with depot.flow(*tokens):
        depot.emit("parcel", key, "released")
    return outcome(key)


@pytest.mark.parametrize(
    ("carry", "want"),
    [
        (str, "satisfied"),
        (str.encode, "satisfied"),
        (lambda text: {"Rove-Context": text, "retries": 3}, "satisfied"),
        (lambda text: [("other", None), ("ROVE-CONTEXT", text.encode())], "satisfied"),
        (lambda text: {"baggage": f"a=1, rove = {text};p=1,strove=2"}, "satisfied"),
        (lambda text: text[:-2], "inconclusive"),
        (lambda text: str(text.encode()), "inconclusive"),
        (lambda _: None, "violated"),
    ],
)
@pytest.mark.parametrize("sealed", [False, True])
def test_a_message_carries_order(bank, depot, key, carry, want, sealed):
    assert release(depot, key, carry(pay(bank, key, sealed=sealed))) == want


def test_a_sealed_token_waits_for_the_secret(bank, new_client, proxy, key):
    proxy.state = "down"
    depot = new_client(nodes=[proxy.url])
    with depot.flow(pay(bank, key, sealed=True)):
        depot.emit("parcel", key, "released")
    proxy.state = "open"
    depot.close()
    assert outcome(key) == "satisfied"


def test_a_long_token_goes_through_the_nodes(bank, depot, key):
    text = pay(bank, *(f"{key}-{i}" for i in range(6000)))
    bank.close()
    assert len(text) < 200
    assert [release(depot, f"{key}-{i}", text) for i in (0, 5999, 6000)] == ["satisfied", "satisfied", "violated"]


def test_a_wide_clock_goes_through_the_nodes(new_client, bank, depot, key):
    tokens = [pay(bank, key)]
    for _ in range(10):
        scanner = new_client()
        with scanner.flow():
            scanner.emit("parcel", key, "scanned")
            tokens.append(scanner.export())
    with scanner.flow(*tokens):
        text = scanner.export()
    assert len(text) <= 128
    assert release(depot, key, text) == "satisfied"


def test_a_flow_follows_the_blocks_inside_it_which_stay_concurrent(bank, depot, key):
    text = pay(bank, key, key + "b")
    with depot.flow():
        with depot.flow(text):
            pass
        assert release(depot, key) == "violated"
        depot.emit("parcel", key + "b", "released")
    assert outcome(key + "b") == "satisfied"


@pytest.mark.parametrize(("tie", "want"), [(rove.carry, "satisfied"), (lambda work: work, "inconclusive")])
def test_a_thread_that_lacks_its_flow_causes_no_violation(bank, depot, key, tie, want):
    with ThreadPoolExecutor() as pool:
        with depot.flow(pay(bank, key)):
            pool.submit(tie(depot.emit), "parcel", key, "released").result()
        with bank.flow(None):
            pool.submit(tie(bank.emit), "parcel", key + "b", "paid").result()
            text = bank.export()
    assert outcome(key) == want
    assert release(depot, key + "b", text) == want
    assert bool(depot.stats().forgotten) == (want == "inconclusive")


def test_tasks_keep_their_own_flows(bank, depot, key):
    async def handle(key, text):
        with depot.flow(text):
            await asyncio.sleep(0.01)
            await asyncio.to_thread(depot.emit, "parcel", key, "released")

    async def main():
        text = pay(bank, key + "a", key + "b")
        await asyncio.gather(handle(key + "a", None), handle(key + "b", text))

    asyncio.run(main())
    assert [outcome(key + "a"), outcome(key + "b")] == ["violated", "satisfied"]


def test_a_branch_is_concurrent_until_it_is_joined(bank, depot, key):
    async def hear(text):
        await asyncio.sleep(0)
        depot.absorb(text)

    text = pay(bank, key + "a", key + "b")
    with depot.flow():
        branch = depot.branch()
        asyncio.run(branch.run(hear, text))
        depot.emit("parcel", key + "a", "released")
        branch.join()
        depot.emit("parcel", key + "b", "released")
    assert [outcome(key + "a"), outcome(key + "b")] == ["violated", "satisfied"]


def test_keys_and_attributes_have_their_usual_forms(bank):
    first, second = uuid.uuid4(), uuid.uuid4().int
    attrs = {"type": "📦", "price": decimal.Decimal("1.50"), "day": datetime.date(2027, 1, 8), "id": first}
    bank.emit_all([("parcel", first), ("parcel", second), ("parcel", str(first))], "paid", **attrs)
    bank.close()
    keys = {"parcel": [str(first), str(second)]}
    want = {"keys": keys, "type": "📦", "price": 1.5, "day": "2027-01-08", "id": str(first)}
    assert [event["attrs"] for event in events(first) + events(second)] == [want, want]


@pytest.mark.parametrize("number", ["1234.500000000000000900", "5.4E-17", "-0", "1E+5000"])
def test_a_decimal_is_written_as_it_is(number):
    assert to_json({"a": [decimal.Decimal(number)], "b": number}) == f'{{"a":[{number}],"b":"{number}"}}'


def test_a_block_ends_although_a_generator_has_left_its_own_open(bank, depot, key):
    async def pages():
        with depot.flow():
            yield

    async def consume():
        with depot.flow(token):
            async for _ in pages():
                break
        with depot.flow(""):
            depot.emit("parcel", key, "released")

    with bank.flow():
        bank.emit("parcel", key, "paid")
        token = bank.export()
    asyncio.run(consume())
    assert outcome(key) == "violated"


def test_a_block_goes_on_although_a_generator_ends_an_earlier_one(bank, depot, key):
    def pages():
        with depot.flow():
            yield

    @contextlib.contextmanager
    def message():
        with depot.flow(token):
            yield

    with bank.flow():
        bank.emit_all([("parcel", key + "in"), ("parcel", key + "after")], "paid")
        token = bank.export()
    next(reader := pages())
    with message():
        reader.close()
        depot.emit("parcel", key + "in", "released")
    with depot.flow(""):
        depot.emit("parcel", key + "after", "released")
    assert [outcome(key + "in"), outcome(key + "after")] == ["satisfied", "violated"]


def test_the_main_thread_may_have_lost_a_flow(bank, depot, key):
    with depot.flow(pay(bank, key)):
        pass
    depot.emit("parcel", key, "released")
    assert outcome(key) == "inconclusive"


def test_no_level_of_deep_flows_misses_an_event_unawares(bank, key):
    def descend(level):
        with bank.flow():
            descend(level + 1) if level < 14 else bank.emit("parcel", key, "paid")
            assert bank.export(), level

    descend(0)


@pytest.mark.parametrize("nested", [False, True])
def test_an_abandoned_generator_leaves_its_task_no_flow(bank, depot, key, nested):
    async def pages():
        with depot.flow(token):
            yield

    async def lines():
        async for page in pages():
            yield page

    async def consume():
        async for _ in lines() if nested else pages():
            break
        depot.emit("parcel", key, "released")

    with bank.flow():
        bank.emit("parcel", key, "paid")
        token = bank.export()
    asyncio.run(consume())
    assert outcome(key) == "inconclusive"


@pytest.mark.parametrize("nested", [False, True])
def test_a_message_after_an_abandoned_generators_cleanup_does_not_follow_it(bank, depot, key, nested):
    async def pages(closed):
        try:
            with depot.flow(token):
                yield
        finally:
            closed.set()

    async def consume():
        closed = asyncio.Event()
        async for _ in (page async for page in pages(closed)) if nested else pages(closed):
            break
        await closed.wait()
        with depot.flow(""):
            depot.emit("parcel", key, "released")

    token = pay(bank, key)
    asyncio.run(consume())
    assert outcome(key) == "violated"


def test_work_that_began_under_an_abandoned_generator_keeps_its_flow(bank, depot, key):
    async def pages():
        with depot.flow(token):
            yield

    async def release():
        depot.emit("parcel", key, "released")

    async def consume():
        async for _ in pages():
            task = asyncio.create_task(release())
            break
        await task

    with bank.flow():
        bank.emit("parcel", key, "paid")
        token = bank.export()
    asyncio.run(consume())
    assert outcome(key) == "satisfied"


def test_an_abandoned_generator_cleans_up_in_its_own_flow(bank, depot, key):
    async def pages(closed):
        with depot.flow(""):
            try:
                yield
            finally:
                depot.emit("parcel", key, "released")
                closed.set()

    async def consume():
        closed = asyncio.Event()
        with depot.flow(""):
            with depot.flow(""):
                bank.emit("parcel", key, "paid")
            async for _ in pages(closed):
                break
        await closed.wait()

    asyncio.run(consume())
    assert outcome(key) == "violated"


def test_a_generator_keeps_its_flow_after_another_that_read_it_has_ended(bank, depot, key):
    async def steps():
        with bank.flow(""):
            yield bank.emit("parcel", key, "paid")
            yield depot.emit("parcel", key, "released")

    async def first(source):
        yield await anext(source)

    async def consume():
        source = steps()
        async for _ in first(source):
            pass
        async for _ in source:
            pass

    asyncio.run(consume())
    assert outcome(key) == "satisfied"


def test_collecting_a_generator_sets_no_context_variable(depot):
    """Python 3.11 may collect within another ContextVar.set, and then crashes."""

    async def pages():
        with depot.flow(""):
            yield

    async def consume():
        cycle = [pages()]
        cycle.append(cycle)
        await anext(cycle[0])
        before = dict(contextvars.copy_context())
        del cycle
        gc.collect()
        assert dict(contextvars.copy_context()) == before

    asyncio.run(consume())


def test_a_task_that_an_abandoned_generator_starts_has_its_past(bank, depot, key):
    async def pages(closed):
        with depot.flow(token):
            try:
                yield
            finally:
                await asyncio.shield(asyncio.to_thread(release, depot, key))
                closed.set()

    async def consume():
        closed = asyncio.Event()
        async for _ in pages(closed):
            break
        await closed.wait()

    token = pay(bank, key)
    asyncio.run(consume())
    assert outcome(key) == "satisfied"


@pytest.mark.parametrize("closes", [False, True])
def test_a_loop_keeps_its_generators_past_after_it_leaves_a_wrapper(bank, depot, key, closes):
    async def rows():
        with depot.flow(token):
            yield "header"
            yield "row"

    async def consume():
        source = rows()
        wrapper = (row async for row in source)
        await anext(wrapper)
        if closes:
            await wrapper.aclose()
        del wrapper
        async for _ in source:
            release(depot, key)

    token = pay(bank, key)
    asyncio.run(consume())
    assert outcome(key) == "satisfied"


@pytest.mark.parametrize("nested", [False, True])
@pytest.mark.parametrize("late", [False, True])
@pytest.mark.parametrize("way", ["task", "thread", "block"])
def test_a_task_that_starts_after_a_generator_is_abandoned_has_no_flow(bank, depot, key, nested, late, way):
    async def pages():
        with depot.flow(token):
            yield

    async def work():
        with depot.flow() if way == "block" else contextlib.nullcontext():
            depot.emit("parcel", key, "released")

    async def consume():
        async for _ in (page async for page in pages()) if nested else pages():
            break
        if late:
            await asyncio.sleep(0.01)
        if way == "thread":
            await asyncio.to_thread(depot.emit, "parcel", key, "released")
        else:
            await asyncio.create_task(work())

    token = pay(bank, key)
    asyncio.run(consume())
    assert outcome(key) == "inconclusive"


@pytest.mark.parametrize("nested", [False, True])
@pytest.mark.parametrize("abandons", [False, True])
def test_a_task_that_a_running_generator_starts_keeps_its_flow(bank, depot, key, nested, abandons):
    async def work():
        depot.emit("parcel", key + "at-once", "released")
        await asyncio.sleep(0.01)
        await asyncio.to_thread(depot.emit, "parcel", key + "thread", "released")
        depot.emit("parcel", key + "unpaid", "released")

    async def pages():
        with depot.flow(token):
            yield asyncio.create_task(work())

    async def consume():
        async for page in (page async for page in pages()) if nested else pages():
            task = page
            if abandons:
                break
        await task

    token = pay(bank, key + "at-once", key + "thread")
    asyncio.run(consume())
    assert [outcome(key + end) for end in ("at-once", "thread", "unpaid")] == ["satisfied", "satisfied", "violated"]


def test_a_task_after_an_abandoned_generator_keeps_the_past_outside_it(bank, depot, key):
    async def pages():
        with depot.flow(inner):
            yield

    async def work():
        depot.emit_all([("parcel", key + "outer"), ("parcel", key + "inner")], "released")

    async def consume():
        with depot.flow(outer):
            async for _ in pages():
                break
            await asyncio.create_task(work())

    outer, inner = pay(bank, key + "outer"), pay(bank, key + "inner")
    asyncio.run(consume())
    assert [outcome(key + "outer"), outcome(key + "inner")] == ["satisfied", "inconclusive"]


def test_a_cleanup_is_unsure_of_what_a_thread_of_unknown_origin_has_heard(bank, depot, key):
    def hear():
        abandoned.wait()
        depot.absorb(token)

    async def pages(closed):
        with depot.flow(""):
            thread = asyncio.get_running_loop().run_in_executor(None, contextvars.copy_context().run, hear)
            try:
                yield
            finally:
                abandoned.set()
                await thread
                depot.emit("parcel", key, "released")
                closed.set()

    async def consume():
        closed = asyncio.Event()
        async for _ in pages(closed):
            break
        await closed.wait()

    token, abandoned = pay(bank, key), threading.Event()
    asyncio.run(consume())
    assert outcome(key) == "inconclusive"


@pytest.mark.parametrize("late", [False, True])
@pytest.mark.parametrize("holder", ["outer", "inner"])
def test_a_task_after_two_abandoned_generators_follows_neither(bank, depot, key, late, holder):
    async def pages():
        with depot.flow(token if holder == "inner" else ""):
            yield

    async def fetch(source):
        await anext(source)

    async def lines():
        with depot.flow(token) if holder == "outer" else contextlib.nullcontext():
            yield await fetch(source := pages())
            await source.aclose()

    async def work():
        with depot.flow():
            depot.emit("parcel", key + "in", "released")
        depot.emit("parcel", key + "after", "released")

    async def consume():
        async for _ in lines():
            break
        if late:
            await asyncio.sleep(0.01)
        await asyncio.create_task(work())

    token = pay(bank, key + "in", key + "after")
    asyncio.run(consume())
    assert [outcome(key + "in"), outcome(key + "after")] == ["inconclusive", "inconclusive"]
