"""The formats are those of the other clients."""

import hashlib
import json

import pytest

from rove import _frames as frames
from rove._bytes import Malformed
from rove._filter import DropFilter, mark_of
from rove._notes import Notes
from rove._seal import OtherSecret, Sealer
from rove._text import encode, fit, parse
from rove._token import LOST, Token
from support import PROJECT

VECTORS, REFERENCES = (json.loads((PROJECT / f"../testdata/{n}.json").read_bytes()) for n in ("vectors", "references"))
SEALER = Sealer("secret", "", "")


def read(text):
    return parse(text, SEALER)


def entries(ids):
    return {entry["source"]: entry["seq"] for entry in ids}


@pytest.mark.parametrize("vector", VECTORS["tokens"] + REFERENCES["tokens"])
def test_tokens(vector):
    clocks = {(c["entity"], c["key"]): (entries(c["latest"][::-1]), c["hint"]) for c in vector["clocks"][::-1]}
    refs = entries(vector.get("refs", []))
    assert encode(Token(clocks, vector["lossy"], refs)) == vector["text"]
    named = {name: clock for name, clock in clocks.items() if not name[1].startswith("\0marks ")}
    assert read(vector["text"]) == Token(named, vector["lossy"] or named != clocks, refs)
    if "unlisted" in vector:
        assert read(vector["text"]).clock(("parcel", "P9"))[0] == entries(vector["unlisted"])


@pytest.mark.parametrize("vector", VECTORS["joins"] + REFERENCES["joins"])
def test_joins(vector):
    assert fit(read(vector["input"]), vector["budget"])[0] == vector["output"]


@pytest.mark.parametrize("vector", REFERENCES["since"])
def test_since(vector):
    assert encode(read(vector["token"]).since(read(vector["earlier"]))) == vector["output"]


@pytest.mark.parametrize("text", [*VECTORS["damaged"], *REFERENCES["damaged"], "r1.é", "s1.AA", "r1.AAAAAA"])
def test_damage(text):
    with pytest.raises(Malformed):
        read(text)


@pytest.mark.parametrize("e", VECTORS["events"])
def test_events(e):
    flags = e["dropped"] * frames.NOTICE | e["resumes"] * frames.RESUMES
    subject = frames.encode_subject((e["entity"], e["key"]), e["source"])
    data = frames.encode_event(flags, subject, e["seq"], e["type"], e["hint"], entries(e["after"]), e["attrs"])
    assert data.hex() == e["hex"]


def payload(vector):
    """Reads a frame that arrives byte by byte."""
    stream, found = bytearray(), []
    for byte in bytes.fromhex(vector["hex"]):
        stream.append(byte)
        found += frames.take_frames(stream)
    [(_, data)] = found
    return data


def test_frames_from_a_node():
    hello, questions = VECTORS["hello"], REFERENCES["frames"]["questions"]
    assert frames.decode_hello(payload(hello)) == frames.Hello(hello["node"], hello["retainMs"] / 1000)
    assert list(frames.decode_questions(payload(questions))) == [
        (q["id"], q["writer"], q["call"], q["mark"], (q["entity"], q["key"])) for q in questions["list"]
    ]


def test_replies_and_notes():
    replies, stored = REFERENCES["frames"]["replies"], REFERENCES["frames"]["notes"]
    assert payload(replies) == b"".join(
        frames.encode_reply(r["id"], r["state"], frames.encode_parts([(p["mark"], p["token"]) for p in r["parts"]]))
        for r in replies["list"]
    )
    records = []
    notes = Notes(stored["writer"], records.append, lambda: None)
    for run in stored["list"]:
        notes.keep(run["first"], [(part["mark"], read(part["token"])) for part in run["parts"]])
        writer = frames.text(stored["writer"])
        assert run["count"] > 1 or records[-1].removeprefix(writer) in payload(stored)
        assert records[-1].startswith(writer)


@pytest.mark.parametrize("vector", VECTORS["splitFilters"])
def test_filters(vector):
    keys = DropFilter()
    keys.add(mark_of((vector["entity"], vector["key"])))
    assert b"".join(keys.encode()).hex() == vector["hex"]


def test_a_dense_filter():
    keys, vector = DropFilter(), VECTORS["denseFilter"]
    marks = [(7, i * vector["step"] % 2**32) for i in range(vector["keys"])]
    for mark in marks:
        keys.add(mark)
    assert all(mark in keys for mark in marks)
    assert hashlib.sha256(b"".join(keys.encode())).hexdigest() == vector["sha256"]


def test_a_sealed_token_opens_only_with_its_secret():
    text, _ = fit(LOST, 1000, SEALER)
    assert parse(text, Sealer("new", "secret", "")) == LOST
    with pytest.raises(OtherSecret):
        parse(text, Sealer("other", "", ""))
