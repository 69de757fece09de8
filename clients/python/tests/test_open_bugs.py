"""Bugs that the README lists. Each test is expected to fail."""

import asyncio

import pytest

from support import outcome
from test_pools import run as run


def known_bug(wrong):
    return pytest.mark.xfail(strict=True, raises=pytest.RaisesExc(AssertionError, match=wrong), reason="a known issue")


@known_bug("'satisfied' == ")
def test_an_abandoned_generator_leaves_its_task_no_flow(bank, depot, key):
    async def pages():
        with depot.flow(token):
            yield

    async def consume():
        async for _ in pages():
            break
        depot.emit("parcel", key, "released")

    with bank.flow():
        bank.emit("parcel", key, "paid")
        token = bank.export()
    asyncio.run(consume())
    assert outcome(key) == "inconclusive"


@known_bug("'inconclusive'")
@pytest.mark.parametrize("run", ["fork"], indirect=True)
def test_a_childs_key_leaves_its_parents_others_sure(run):
    program = """
    rove._family._slot = lambda name, slot=rove._family._slot: 1 + slot(name) % 1000  # which shortens the search
    def slot(key): return rove._family._slot(("parcel", sys.argv[1] + key))
    mine = slot("mine")
    other = next(key for key in map(str, range(10**9)) if slot(key) == mine)
    with client.flow(""):
        child = context.Process(target=pay, args=[other])
        child.start(), child.join(), release("mine")
    """
    run(program, mine="violated")
