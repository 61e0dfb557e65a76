"""What set-up loads is held once for a worker, whatever it came through, and under the cap."""

import os
import socket
import threading
import time

import numpy as np
import pytest

from slackwater import WorkerPlugin, get_worker
from tests.cluster.rig import MIB, Rig
from tests.libraries.s3 import S3


@pytest.fixture
def s3():
    with S3() as s3:
        s3.objects["table"] = b"7"
        yield s3


def with_s3fs(options):
    import fsspec

    system = fsspec.filesystem("s3", **options)
    return lambda: system.cat_file("bucket/table")


def with_http(options):
    import fsspec

    system = fsspec.filesystem("dir", path=options["endpoint_url"], target_protocol="http")
    return lambda: system.cat_file("bucket/table")


def with_botocore(options):
    import botocore.session

    client = botocore.session.get_session().create_client(
        "s3",
        "us-east-1",
        endpoint_url=options["endpoint_url"],
        aws_access_key_id="dummy",
        aws_secret_access_key="dummy",
    )
    return lambda: client.get_object(Bucket="bucket", Key="table")["Body"].read()


def with_arrow(options):
    from pyarrow.fs import S3FileSystem

    system = S3FileSystem(
        access_key="dummy",
        secret_key="dummy",
        region="us-east-1",
        endpoint_override=options["endpoint_url"],
    )
    return lambda: system.open_input_file("bucket/table").read()


class Table(WorkerPlugin):
    name = "table"

    def __init__(self, mib, begin=None, scope="worker"):
        self.mib, self.begin, self.scope = mib, begin, scope

    def setup(self, worker):
        worker.extra = self.begin and self.begin()
        worker.table, worker.loader = np.ones(self.mib << 17), os.getpid()

    def teardown(self, worker):
        del worker.table


def look(index):
    time.sleep(0.02)
    return get_worker().table[index], get_worker().loader


@pytest.fixture(autouse=True)
def no_metadata_service(monkeypatch):
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")


@pytest.mark.parametrize("connect", [with_s3fs, with_botocore, with_arrow])
def test_a_table_from_s3_is_held_once_and_its_client_still_works(s3, connect):
    options = s3.options

    def begin():
        read = connect(options)
        assert read() == b"7"
        return read

    with Rig(1, slots=4, cap=1024 * MIB) as rig:
        client = rig.client
        client.register_plugin(Table(300, begin))
        found = client.gather(client.map(lambda at: (look(at), get_worker().extra()), range(24)))
        (base,) = client.run(os.getpid).values()
        assert set(found) == {((1, base), b"7")}
        assert list(client.run(lambda dask_worker: dask_worker.extra()).values()) == [b"7"]
        (plugin,) = client.ask("status")["plugins"]
        assert plugin["scope"] == "worker" and 290 * MIB < plugin["size"] < 400 * MIB


@pytest.mark.parametrize("maker", ["run", "plugin", "preload", "hot value"])
@pytest.mark.parametrize("connect", [with_s3fs, with_http])
def test_an_asynchronous_file_system_works_in_every_process(fleet, s3, connect, maker):
    options, script = s3.options, fleet.folder / "connects.py"
    script.write_text(
        f"from {__name__} import {connect.__name__} as connect\n"
        f"def dask_setup(worker):\n    worker.read = connect({options!r})\n    worker.read()\n"
    )

    def set_up(dask_worker):
        dask_worker.read = connect(options)
        dask_worker.read()

    def read(_, value=None):
        return (value[0] if value else get_worker().read)()

    flags = [f"--preload={script}"] * (maker == "preload")
    client, value = fleet.start(1, cap="1GiB", slots=2, flags=flags), None
    if maker == "run":
        client.run(set_up)
    elif maker == "plugin":
        client.register_worker_callbacks(set_up)
    elif maker == "hot value":
        value = client.submit(lambda: (connect(options), list(map(str, range(2_500_000)))))
    assert client.gather(client.map(read, range(12), value=value)) == 12 * [b"7"]


def test_only_as_many_processes_repeat_a_set_up_as_fit():
    def begin():
        threading.Thread(target=lambda: time.sleep(600), daemon=True).start()

    with Rig(1, slots=8, cap=768 * MIB) as rig:
        rig.client.register_plugin(Table(250, begin, scope="process"))
        found = rig.client.gather(rig.client.map(look, range(60)))
        assert {value for value, _ in found} == {1} and len({pid for _, pid in found}) <= 2
        assert rig.total("tasks_restarted") == 0


@pytest.mark.parametrize("blocks", [1, 40])
def test_a_set_up_that_cannot_fit_fails_by_name(blocks):
    with Rig(1, slots=2, cap=256 * MIB) as rig:
        plugin = Table(1, lambda: [np.ones((400 << 17) // blocks) for _ in range(blocks)])
        with pytest.raises(RuntimeError, match=r"the plugin table .*does not fit.* 256 MiB"):
            rig.client.register_plugin(plugin)
        assert rig.client.submit(abs, -1).result(60) == 1


def test_a_task_is_told_why_a_large_plugins_connection_is_closed(fleet):
    client = fleet.start(1, cap="512MiB")
    with socket.create_server(("127.0.0.1", 0)) as server:
        address = server.getsockname()
        client.register_plugin(Table(120, lambda: socket.create_connection(address)))
        error = client.submit(lambda: get_worker().extra.sendall(b"query")).exception(60)
    assert isinstance(error, BrokenPipeError) and "small plugin of its own" in error.__notes__[-1]


def test_processes_that_replace_an_inherited_table_are_charged_for_their_own():
    """Their resident sizes stay the same, but the parent still has the first."""

    def refresh():
        get_worker().table = np.ones(300 << 17)

    with Rig(1, cap=1024 * MIB) as rig:
        rig.client.run(refresh)
        rig.client.submit(refresh).result(60)
        assert rig.client.submit(lambda: np.ones(450 << 17).size).result(60) == 450 << 17
