"""What one task leaves behind does not change another's answer."""

import ctypes
import enum
import io
import multiprocessing
import os
import shutil
import signal
import socket
import sys
import tempfile
import time
import types
import weakref

import dask
import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

from slackwater import Client, wait
from tests.cluster.rig import MIB, Rig, eventually


@pytest.fixture(scope="module")
def rig():
    with Rig(1, slots=1, cap=1024 * MIB) as rig:
        yield rig


@pytest.fixture
def client(rig):
    return rig.client


@pytest.fixture
def own_client():
    with Rig(1, slots=1, cap=1024 * MIB) as rig:
        yield rig.client


def call(client, function, *arguments):
    return client.submit(function, *arguments, pure=False).result(120)


@pytest.mark.parametrize("way", ["detach", "buffer", "fdopen", "close"])
def test_a_task_that_rewraps_stdout_spoils_no_later_print_or_file(client, tmp_path, capsys, way):
    def rewrap():
        if way == "close":
            return os.close(1)
        if way == "fdopen":
            sys.stdout = os.fdopen(sys.stdout.fileno(), "w", buffering=1)
        else:
            sys.stdout = io.TextIOWrapper(
                sys.stdout.detach() if way == "detach" else sys.stdout.buffer
            )

    def write(path):
        with open(path, "w") as file:
            print("writing")
            ctypes.CDLL(None).write(1, b"a library's log\n", 16)
            file.write("1,2,3\n")
        return path.read_text()

    call(client, rewrap)
    assert [call(client, write, tmp_path / name) for name in "ab"] == ["1,2,3\n"] * 2


def test_a_tasks_timer_ends_with_it(client):
    def arm():
        signal.alarm(600)
        return os.getpid()

    assert call(client, arm) == call(client, os.getpid)
    assert call(client, signal.alarm, 0) == 0


def test_a_default_socket_timeout_kills_no_task():
    with Rig(1, slots=2, cap=1024 * MIB) as rig:
        rig.client.run(socket.setdefaulttimeout, 30)
        wait(parts := rig.client.map(lambda _: bytes(900), range(2000)))
        assert call(rig.client, len, parts) == 2000


@pytest.mark.parametrize("is_added_later", [False, True])
def test_a_result_that_stays_sees_no_later_change_to_its_input(own_client, is_added_later):
    client = own_client

    def double(prices):
        prices.update(dict.fromkeys(prices, 2))

    prices = client.submit(dict.fromkeys, range(20_000), 1, pure=False)
    client.gather(client.map(lambda at, prices: prices[at], range(5), prices=prices))
    if is_added_later:
        service = client.submit(lambda: [socket.socket()], pure=False)
        call(client, list.append, service, prices)
    else:
        wait(service := client.submit(lambda prices: [socket.socket(), prices], prices))
    call(client, double, prices)
    assert call(client, lambda service: sum(service[1].values()), service) == 20_000


def changes():
    """How to make, change and read each."""

    class Region(enum.Enum):
        NORTH = ["Oslo"]  # noqa: RUF012

    seen = []

    class Level(enum.Enum):
        HIGH = 1

        def note(self):
            seen.append(1)

        def notes(self):
            return len(seen)

    def frame(index):
        return lambda: pd.DataFrame({"tags": [[at] for at in range(400)]}, index=index)

    def labels(frame):
        return frame.index.to_numpy()[:3].tolist()

    def set_text(frame):
        frame.loc[1, "name"] = "x"

    shuffle = np.random.RandomState.shuffle
    return {
        "enum value": (
            lambda: Region.NORTH,
            lambda it: it.value.append("Bergen"),
            lambda it: len(it.value),
        ),
        "enum's closure": (lambda: Level.HIGH, lambda it: it.note(), lambda it: it.notes()),
        "arrow buffer": (
            lambda: pa.array(np.arange(1000)),
            lambda it: np.frombuffer(it.buffers()[1], "i8").fill(9),
            lambda it: it[0].as_py(),
        ),
        "arrow table": (
            lambda: pa.table({"price": range(1000)}),
            lambda it: len(it.to_pandas(self_destruct=True, split_blocks=True)),
            lambda it: it["price"][7].as_py(),
        ),
        "masked flag": (
            lambda: np.ma.zeros(1000),
            lambda it: it.setflags(write=False),
            lambda it: it.flags.writeable,
        ),
        "multi-index": (
            frame(pd.MultiIndex.from_product([range(20), range(20)])),
            lambda it: shuffle(np.random.RandomState(0), it.index.values),
            labels,
        ),
        "range index": (
            frame(pd.RangeIndex(400)),
            lambda it: shuffle(np.random.RandomState(0), np.asarray(it.index)),
            labels,
        ),
        "text column": (
            lambda: pd.DataFrame({"name": ["a", "b"]}),
            set_text,
            lambda it: it["name"].tolist(),
        ),
    }


@pytest.mark.filterwarnings("error:a task was stopped")
@pytest.mark.parametrize("name", list(changes()))
def test_a_change_to_a_kept_value_works_and_reaches_no_later_task(client, name):
    make, change, read = changes()[name]
    value = client.submit(lambda: (make(), list(range(20_000))), pure=False)

    def apply(action):
        return client.submit(lambda action, value: action(value[0]), action, value, pure=False)

    before = client.gather([apply(read) for _ in range(60)])[0]
    apply(change).result(120)
    assert apply(read).result(120) == before


def test_enums_and_arrow_data_that_are_only_read_stay_loaded(client):
    def make():
        kind = enum.IntEnum("Kind", "A B")
        frame = pd.DataFrame({"name": [f"n{at}" for at in range(1000)]})
        return [kind.A, signal.SIGINT, pa.table({"x": range(1000)}), frame, list(range(20_000))]

    def read(_, value):
        assert value[0].name == "A" and value[2]["x"][3].as_py() == 3
        assert len(value[2].to_pandas()) == value[3]["name"].nunique()
        is_same, sys.last_value = getattr(sys, "last_value", None) is value, value
        return is_same

    value = client.submit(make, pure=False)
    assert sum(client.gather(client.map(read, range(30), value=value))) > 25


def interned(weights):
    return sys.__dict__.setdefault("interned_model", types.SimpleNamespace(weights=weights))


class Interning:
    def __reduce__(self):
        return interned, (np.ones(MIB),)


def test_a_value_that_loading_keeps_in_a_module_stays_itself(own_client):
    client = own_client

    def job():
        model = client.submit(Interning, pure=False)
        means = client.map(lambda _, it: it.weights.mean(), range(5), it=model)
        return set(client.gather(means))

    assert job() == {1.0}
    eventually(lambda: not any(client.has_what().values()))
    wait(sevens := [client.submit(np.full, MIB, 7.0, pure=False) for _ in range(3)])
    assert job() == {1.0} and sevens


def test_a_child_that_outlives_a_mapped_input_is_ended_with_a_warning(client):
    def start(array):
        (
            child := multiprocessing.get_context("fork").Process(target=time.sleep, args=[600])
        ).start()
        return child.pid

    def join(array):
        (child := multiprocessing.get_context("fork").Process(target=array.sum)).start()
        child.join()
        return os.getpid()

    wait(ones := client.submit(np.ones, 2 * MIB))
    assert call(client, join, ones) == call(client, os.getpid)
    with pytest.warns(RuntimeWarning, match="a process that a task forked was ended"):
        pid = call(client, start, ones)
    eventually(lambda: not os.path.exists(f"/proc/{pid}"))


class Folder:
    def __init__(self, dir):
        self.name = tempfile.mkdtemp(dir=dir)


class Deleting(Folder):
    def close(self):
        shutil.rmtree(self.name, ignore_errors=True)

    def __del__(self):
        self.close()


class Finalised(Folder):
    def __init__(self, dir):
        super().__init__(dir)
        weakref.finalize(self, shutil.rmtree, self.name)


def unpack(kind, top):
    folder = kind(dir=top)
    open(f"{folder.name}/data", "w").close()
    return folder


@pytest.mark.parametrize("kind", [tempfile.TemporaryDirectory, Deleting, Finalised])
def test_a_result_keeps_its_folder_until_it_is_released(tmp_path, kind):
    def files(folder, _=None):
        return os.listdir(folder[0].name)

    with Rig(2, slots=1, cap=512 * MIB) as rig:
        client, folder = rig.client, dask.delayed(lambda: [unpack(kind, tmp_path)])()
        listings = client.compute([dask.delayed(files)(folder, at) for at in range(3)])
        assert client.gather(listings) == [["data"]] * 3
        passed_on = client.submit(lambda it: [it], client.submit(unpack, kind, tmp_path))
        assert client.gather(client.map(files, [passed_on] * 3, range(3))) == [["data"]] * 3
        assert call(client, files, passed_on) == files(passed_on.result(120)) == ["data"]
        del passed_on
        eventually(lambda: not os.listdir(tmp_path))


def test_a_result_keeps_a_folder_that_a_nested_object_deletes(own_client, tmp_path):
    client = own_client
    wait(folder := client.submit(lambda: [[unpack(Deleting, tmp_path)]]))
    assert call(client, lambda it: os.path.exists(it[0][0].name), folder)


def test_a_change_to_the_value_of_an_enum_in_a_small_input_reaches_no_later_task(own_client):
    make, change, read = changes()["enum value"]
    call(own_client, change, member := own_client.submit(make))
    assert call(own_client, read, member) == 1


class Closing(Folder):
    def __del__(self):
        tidy(self.name)


def tidy(path):
    shutil.rmtree(path, ignore_errors=True)


def test_a_result_keeps_a_folder_that_its_finaliser_deletes_indirectly(own_client, tmp_path):
    wait(folder := own_client.submit(unpack, Closing, tmp_path))
    assert call(own_client, lambda it: os.path.exists(it.name), folder)


def test_another_users_task_does_not_destroy_a_result_that_stays():
    def grow():
        return len([b"x" * MIB for _ in range(900)])

    with (
        Rig(1, slots=1, cap=256 * MIB) as rig,
        Client(rig.cluster, name="bob", set_as_default=False) as bob,
    ):
        connection = rig.client.submit(lambda: (socket.socket(), 5))
        assert (first := rig.client.submit(lambda it: it[1], connection)).result(120) == 5
        assert call(bob, grow) == 900
        assert call(rig.client, lambda it: it[1] + 1, connection) == 6 and first


def test_a_restarted_worker_does_not_offer_the_stub_of_a_result_that_stayed(fleet):
    fleet.scheduler()
    fleet.worker("w0", flags=["--drain-timeout=2"])
    client = fleet.client()
    wait(connection := client.submit(lambda: (socket.socket(), 5)), timeout=120)
    fleet.stop("w0")
    fleet.restart("w0")
    assert call(client, lambda it: it[1] + 1, connection) == 6
