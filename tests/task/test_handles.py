"""Whatever a task does to a twin's handle is either harmless or seen."""

import contextlib
import functools
import os
import shutil
import sqlite3
import types
from pathlib import Path

import numpy as np
import pytest

from slackwater.task import model_files, staying
from slackwater.task.live.handles import handle_for
from slackwater.task.twins import Originals
from tests.libraries.s3 import S3


@pytest.fixture
def watch(monkeypatch):
    def start(value, is_new_fork=False):
        monkeypatch.setitem(staying.kept, 1, types.SimpleNamespace(value=value))
        return Originals((1,), is_new_fork)

    return start


def is_seen(originals, change, value):
    assert originals.are_unchanged()
    change(value)
    return not originals.are_unchanged()


def connect():
    return contextlib.closing(sqlite3.connect("file:twin?mode=memory&cache=shared", uri=True))


@pytest.fixture
def database():
    with connect() as database:
        database.executescript(
            "create table t(a); insert into t values (x'00'); create view v as select random()"
        )
        yield database


def through_another_connection(_):
    with connect() as other:
        other.executescript("delete from t")


STATEMENTS = [
    *("pragma case_sensitive_like = on", "pragma foreign_keys = on", "pragma application_id = 7"),
    *("create temp table u(a)", "attach ':memory:' as other", "begin", "savepoint s", "vacuum"),
    *("delete from t", "select a from t order by RANDOM()", "select * from v"),
]
TO_A_DATABASE = {
    **{each: functools.partial(lambda sql, it: it.execute(sql), each) for each in STATEMENTS},
    "a function": lambda it: it.create_function("upper", 1, str.upper),
    "a collation": lambda it: it.create_collation("nocase", max),
    "a tracer": lambda it: it.set_trace_callback(len),
    "a limit": lambda it: it.setlimit(sqlite3.SQLITE_LIMIT_ATTACHED, 1),
    "rows": lambda it: setattr(it, "row_factory", sqlite3.Row),
    "text": lambda it: setattr(it, "text_factory", bytes.decode),
    "isolation": lambda it: setattr(it, "isolation_level", None),
    "a blob": lambda it: it.blobopen("t", "a", 1).write(b"1"),
    "another connection": through_another_connection,
    "closing": lambda it: it.close(),
}


@pytest.mark.parametrize("change", TO_A_DATABASE)
def test_a_change_to_a_database_is_seen(watch, database, change):
    database.execute("select * from v").fetchall()  # so that it is cached
    assert is_seen(watch(database), TO_A_DATABASE[change], database)


def test_databases_can_be_read(watch, database):
    def read(it):
        with it:
            it.execute("pragma table_info(t)").fetchall()
            it.cursor().execute("select count(*), max(a) from t where a like ?", ["%"]).fetchall()

    database.row_factory = sqlite3.Row
    with connect() as second:
        assert not is_seen(watch([database, second]), read, database)


@pytest.mark.parametrize("add", ["create_function", "set_trace_callback", "set_authorizer"])
def test_a_database_whose_callbacks_may_keep_something_has_no_twins(watch, database, add):
    getattr(database, add)(*["note", 1] * (add == "create_function"), lambda *_: 0)
    assert not watch(database).are_unchanged()


def test_the_authoriser_that_a_task_sets_is_left(watch, database):
    originals = watch(database)
    database.set_authorizer(lambda *_: sqlite3.SQLITE_DENY)
    originals.stop()
    with pytest.raises(sqlite3.DatabaseError, match="not authorized"):
        database.execute("select 1")


@pytest.fixture(scope="module")
def make_client():
    session = pytest.importorskip("botocore.session").get_session()
    session.set_credentials("dummy", "dummy")
    with S3() as s3:
        s3.objects["table"] = b"7"
        url = s3.options["endpoint_url"]
        yield functools.partial(session.create_client, "s3", "us-east-1", endpoint_url=url)


def read_objects(client):
    assert client.get_object(Bucket="bucket", Key="table")["Body"].read() == b"7"
    assert list(client.get_paginator("list_objects_v2").paginate(Bucket="bucket"))
    with pytest.raises(client.exceptions.ClientError):
        client.head_object(Bucket="bucket", Key="none")


TO_A_CLIENT = {
    "a handler": lambda it: it.meta.events.register("before-sign.s3", lambda **_: None),
    "an option": lambda it: setattr(it.meta.config, "user_agent_extra", "mine"),
    "an attribute": lambda it: setattr(it, "bucket", "mine"),
}


@pytest.mark.parametrize("change", TO_A_CLIENT)
def test_a_change_to_a_client_is_seen(watch, make_client, change):
    assert is_seen(watch(client := make_client()), TO_A_CLIENT[change], client)


@pytest.mark.parametrize("mode", ["legacy", "standard"])
def test_a_client_can_be_read_unless_a_handler_keeps_something(watch, make_client, mode):
    from botocore.config import Config

    with contextlib.closing(make_client(config=Config(retries={"mode": mode}))) as client:
        calls = []
        client.meta.events.register("after-call.s3.*", lambda **_: None)
        assert not is_seen(watch(client), read_objects, client)
        client.meta.events.register("after-call.s3.*", lambda **_: calls.append(1))
        assert is_seen(watch(client), read_objects, client)


@pytest.fixture
def onnx(monkeypatch, tmp_path):
    """With a model in the working folder."""
    monkeypatch.setenv("ORT_DISABLE_TELEMETRY", "1")
    runtime = pytest.importorskip("onnxruntime")
    example = pytest.importorskip("onnxruntime.datasets").get_example("sigmoid.onnx")
    monkeypatch.setattr(runtime.InferenceSession, "__init__", runtime.InferenceSession.__init__)
    model_files.note_sources(runtime)
    monkeypatch.chdir(tmp_path)
    for name in "first", "second":
        shutil.copy(example, name)
    os.symlink("first", "model")
    return runtime


TO_A_MODEL = {
    "providers": lambda it: it.set_providers(["CPUExecutionProvider"]),
    "fallback": lambda it: it.disable_fallback(),
    "an option": lambda it: setattr(it.get_session_options(), "enable_mem_pattern", False),
    "an attribute": lambda it: it.seen.append(1),
}


@pytest.mark.parametrize("change", TO_A_MODEL)
def test_a_change_to_a_model_is_seen(watch, onnx, change):
    session = onnx.InferenceSession("model")
    session.seen = []
    originals = watch(session, is_new_fork=True)
    session.run(None, {"x": np.zeros((3, 4, 5), "f4")})
    assert is_seen(originals, TO_A_MODEL[change], session)


def can_be_built_again(session):
    return handle_for(type(session))(session).get_ready()


def test_a_model_is_not_built_again_from_another_file(onnx):
    assert can_be_built_again(session := onnx.InferenceSession("model"))
    os.remove("model")
    os.symlink("second", "model")
    assert not can_be_built_again(session)


def field(number, *parts):
    """Of a protocol buffer, with under 128 bytes."""
    return bytes([number << 3 | 2, sum(map(len, parts))]) + b"".join(parts)


def model_of(operator):
    """It applies that to one float, which is in the file "weights"."""
    place = field(13, field(1, b"location"), field(2, b"weights"))
    weights = field(5, b"\x08\x01\x10\x01", field(8, b"x"), place, b"\x70\x01")
    node = field(1, field(1, b"x"), field(2, b"y"), field(4, operator))
    output = field(12, field(1, b"y"), field(2, field(1, b"\x08\x01")))
    Path("weights").write_bytes(bytes(4))
    Path("own").write_bytes(b"\x08\x08" + field(7, node, weights, output) + field(8, b"\x10\x0d"))
    return "own"


def test_a_model_is_not_built_again_from_other_weights(onnx):
    session = onnx.InferenceSession(model_of(b"Relu"))
    assert can_be_built_again(session)
    while os.stat("weights").st_ctime < model_files.sources[session].read_at:  # a tick at most
        Path("weights").write_bytes(b"1234")
    assert not can_be_built_again(session)


def test_a_model_that_draws_random_numbers_is_not_built_again(onnx):
    assert not can_be_built_again(onnx.InferenceSession(model_of(b"RandomUniformLike")))
