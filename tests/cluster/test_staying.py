"""Tasks that take a result that can't be pickled share the original, so no change is lost."""

import os
import signal
import sqlite3
import time
import types

import dask
import numpy as np
import pytest

from tests.cluster.rig import MIB, Rig

TASKS, SECONDS = 24, 0.06


@pytest.fixture
def client():
    with Rig(1, slots=3, cap=768 * MIB) as rig:
        yield rig.client


def database():
    connection = sqlite3.connect(":memory:")
    connection.executescript("create table seen(a); insert into seen values (0)")
    return types.SimpleNamespace(connection=connection, notes=[])


def count(value):
    return value.connection.execute("select count(*) from seen").fetchone()[0] + len(value.notes)


def model():
    import onnxruntime.datasets

    return onnxruntime.InferenceSession(onnxruntime.datasets.get_example("sigmoid.onnx"))


def predict(session):
    return 2 * session.run(None, {"x": np.zeros((3, 4, 5), "f4")})[0].max()


@pytest.mark.parametrize(
    ("library", "make", "read"), [("sqlite3", database, count), ("onnxruntime", model, predict)]
)
def test_readers_run_in_the_process_that_keeps_it(client, library, make, read, monkeypatch):
    def task(i, value):
        time.sleep(SECONDS)
        return read(value), os.getpid(), np.random.random()

    monkeypatch.setenv("ORT_DISABLE_TELEMETRY", "1")
    pytest.importorskip(library)
    value = client.submit(make)
    seen = client.gather(client.map(task, range(TASKS), value=value))
    answers, pids, draws = map(set, zip(*seen, strict=True))
    assert answers == {1} and len(pids) == 1 and len(draws) == TASKS


@pytest.mark.parametrize("first", [0, TASKS // 2])
@pytest.mark.parametrize(
    "change",
    [
        lambda value: value.connection.execute("insert into seen values (1)"),
        lambda value: value.notes.append(1),
    ],
)
def test_every_change_reaches_the_original_once(client, change, first):
    def task(i, value):
        time.sleep(SECONDS)
        if i >= first:
            change(value)

    value = client.submit(database)
    client.gather(client.map(task, range(TASKS), value=value))
    assert client.submit(count, value).result() == 1 + TASKS - first


def s3_client():
    session = __import__("botocore.session").session.get_session()
    keys = {"aws_access_key_id": "dummy", "aws_secret_access_key": "dummy"}
    return session.create_client("s3", "us-east-1", endpoint_url="http://127.0.0.1", **keys)


@pytest.mark.filterwarnings("ignore:a task was stopped")
def test_readers_finish_when_the_original_is_lost(client, tmp_path):
    def task(i, value):
        time.sleep(SECONDS)
        if i == TASKS // 2 and not (tmp_path / "killed").exists():
            (tmp_path / "killed").mkdir()  # a file would be an effect, which would have to stand
            os.kill(value[1], signal.SIGKILL)
        return value[0].meta.region_name

    pytest.importorskip("botocore")
    value = dask.delayed(lambda: (s3_client(), os.getpid()))()
    seen = client.compute(dask.delayed([dask.delayed(task)(i, value) for i in range(TASKS)]))
    assert seen.result(60) == ["us-east-1"] * TASKS and (tmp_path / "killed").exists()


def test_readers_see_what_was_written_since_earlier_ones_ran(client):
    value = client.submit(database)
    for rows in 1, 2:
        read = client.map(
            lambda _, it: time.sleep(SECONDS) or count(it), range(9), it=value, pure=False
        )
        assert client.gather(read) == [rows] * 9
        client.submit(lambda it: it.notes.append(1), value, pure=False).result()


def test_a_result_that_must_stay_is_made_beside_the_original(client):
    def task(i, value):
        return time.sleep(SECONDS) if i < TASKS - 1 else value.connection.cursor()

    value = client.submit(database)
    made = client.map(task, range(TASKS), value=value)
    assert client.submit(lambda c, it: c.connection is it.connection, made[-1], value).result()


def test_a_setting_that_a_late_reader_makes_lasts(client):
    def task(i, value):
        time.sleep(SECONDS)
        if i == TASKS - 1:
            value.connection.create_function("abs", 1, lambda _: "mine")

    value = client.submit(database)
    client.gather(client.map(task, range(TASKS), value=value))
    later = client.submit(lambda it: it.connection.execute("select abs(1)").fetchone(), value)
    assert later.result() == ("mine",)


def test_an_engine_keeps_its_connection(client, tmp_path):
    def run(statement, engine):
        time.sleep(SECONDS)
        with engine.connect() as connection:
            return connection.exec_driver_sql(statement).scalar()

    def make():
        engine = __import__("sqlalchemy").create_engine(f"sqlite:///{tmp_path}/db")
        with engine.connect() as connection:
            connection.exec_driver_sql("pragma case_sensitive_like = on")
        return engine

    pytest.importorskip("sqlalchemy")
    statements = [f"select 'a{i}' like 'A%'" for i in range(4)]
    assert client.gather(client.map(run, statements, engine=client.submit(make))) == [0] * 4
