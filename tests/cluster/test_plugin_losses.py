"""What a plugin could lose or double unseen is right, or is an error that says what to change."""

import contextlib
import importlib
import os
import urllib.request
import uuid

import pytest

from slackwater import TeardownError, WorkerPlugin, get_worker
from tests.cluster.test_ordinary_plugins import Saving, gather
from tests.libraries.s3 import S3

HDF5_WRITES = {
    "attribute": lambda it: it.attrs.create("row", 1),
    "group": lambda it: it.create_group("rows"),
    "element": lambda it: it["prices"].__setitem__(0, 9),
    "chunk": lambda it: it["chunked"].__setitem__(0, 9),
}


@pytest.mark.parametrize("way", ["plugin", "run"])
def test_a_task_reads_the_workers_hdf5_file_and_fails_if_it_writes(fleet, way):
    def open_file(dask_worker):
        import h5py

        dask_worker.file = h5py.File(path, "w")
        dask_worker.file["prices"] = [1, 2]
        dask_worker.file.create_dataset("chunked", data=[1, 2], chunks=(1,))

    class Table(WorkerPlugin):
        scope = "worker"

        def setup(self, worker):
            open_file(worker)

    def read(file):
        return int(file["prices"][0] + file["chunked"][0]), len(file), len(file.attrs)

    def use(action):
        return client.submit(lambda: action(get_worker().file), pure=False)

    client, path = fleet.start(1, cap="512MiB"), fleet.folder / "table.h5"
    client.register_plugin(Table()) if way == "plugin" else client.run(open_file)
    assert use(read).result(60) == (2, 2, 0)
    for write in HDF5_WRITES.values():
        error = use(lambda it, write=write: write(it) is None).exception(60)
        assert isinstance(error, OSError) and f"can't write in {path}" in str(error)
        assert use(read).result(60) == (2, 2, 0)


class Doubling(Saving):
    """Its library is first imported by its set-up."""

    scope = "process"

    def owner(self):
        library = importlib.import_module("library")
        return getattr(library, self.where, library)

    def setup(self, worker):
        self.rows, self.price = [], self.owner().price
        self.owner().price = lambda *args: 2 * self.price(*args)

    def teardown(self, worker):
        self.owner().price = self.price
        self.write()


def with_library(fleet, where):
    client, path = fleet.start(1), fleet.folder / "library.py"
    path.write_text(
        "def price(): return 1\nclass Shop:\n def price(): return 1\nclass Branch(Shop): pass"
    )
    client.upload_file(os.fspath(path))
    (plugin := Doubling(fleet.folder / "rows")).where = where
    client.register_plugin(plugin)
    return client


def price():
    return get_worker().plugins["plugin"].owner().price()


@pytest.mark.parametrize("where", ["module", "Shop", "Branch"])
def test_a_plugin_that_gathers_rows_applies_its_patch_once(fleet, where):
    client = with_library(fleet, where)
    for row in "ab":
        assert client.submit(price, pure=False).result(60) == 2
        gather(client, row)
    client.unregister_worker_plugin("plugin")
    assert sorted((fleet.folder / "rows").read_text().split()) == ["a", "b"]
    assert client.submit(lambda: importlib.import_module("library").price()).result(60) == 1


def test_a_patch_that_a_repeat_skips_stays(fleet):
    class Once(Saving):
        scope = "process"

        def setup(self, worker):
            import colorsys

            self.rows = []
            if not hasattr(colorsys, "is_patched"):
                colorsys.is_patched, convert = True, colorsys.rgb_to_hsv
                colorsys.rgb_to_hsv = lambda *args: 2 * convert(*args)
            assert len(colorsys.rgb_to_hsv(0, 0, 0)) == 6

    client = fleet.start(1)
    client.register_plugin(Once(fleet.folder / "rows"))
    assert len(client.submit(lambda: __import__("colorsys").rgb_to_hsv(0, 0, 0)).result(60)) == 6


def test_a_patch_under_a_later_one_is_not_applied_twice(fleet):
    def add_one():
        library = importlib.import_module("library")
        library.price = lambda former=library.price: former() + 1

    client = with_library(fleet, "module")
    client.run(add_one)
    for _ in range(2):
        with pytest.raises(RuntimeError, match=r"patch of `price` would be applied twice.*its own"):
            client.submit(price, pure=False).result(60)


def loss_if(batches):
    loss = pytest.raises(TeardownError, match=r"another's rows.*uuid4")
    return loss if len(batches) > 1 else contextlib.nullcontext()


@pytest.mark.parametrize("batches", ["a", "ab"])
def test_no_teardown_renames_a_file_onto_anothers_rows(fleet, batches):
    class Renaming(Saving):
        def teardown(self, worker):
            (draft := self.path.with_name(uuid.uuid4().hex)).write_text(" ".join(self.rows))
            draft.replace(self.path)

    client, path = fleet.start(1), fleet.folder / "rows"
    path.write_text("old")
    client.register_plugin(Renaming(path))
    gather(client, *batches)
    with loss_if(batches):
        client.unregister_worker_plugin("plugin")
    assert path.read_text() in list(batches)


@pytest.mark.parametrize("batches", ["a", "ab"])
@pytest.mark.parametrize("way", ["table", "dataset", "subtree"])
def test_no_teardown_replaces_anothers_rows_through_arrow(fleet, way, batches):
    class Uploading(Saving):
        def teardown(self, worker):
            from pyarrow import dataset, parquet, table
            from pyarrow.fs import S3FileSystem, SubTreeFileSystem

            keys = {"access_key": "dummy", "secret_key": "dummy", "region": "us-east-1"}
            system, rows = S3FileSystem(endpoint_override=url, **keys), table({"row": self.rows})
            if way == "table":
                parquet.write_table(rows, "bucket/rows", filesystem=system)
            else:
                how = {"existing_data_behavior": "overwrite_or_ignore", "create_dir": False}
                path = "bucket/rows"
                if way == "subtree":
                    system, path = SubTreeFileSystem("bucket", system), "rows"
                dataset.write_dataset(rows, path, format="csv", filesystem=system, **how)

    client = fleet.start(1, cap="1GiB")
    with S3() as s3:
        url = s3.options["endpoint_url"]
        client.register_plugin(Uploading(None))
        gather(client, *batches)
        with loss_if(batches):
            client.unregister_worker_plugin("plugin")
        assert len(s3.commits) == 1


@pytest.mark.parametrize("existing", ["error", "overwrite_or_ignore", "delete_matching"])
def test_teardowns_write_datasets_under_names_of_their_own(fleet, existing):
    class Uploading(Saving):
        def teardown(self, worker):
            os.environ["AWS_REQUEST_CHECKSUM_CALCULATION"] = "when_required"  # sends no chunks
            from pyarrow import parquet, table
            from pyarrow.fs import S3FileSystem

            keys = {"access_key": "dummy", "secret_key": "dummy", "region": "us-east-1"}
            system, name = S3FileSystem(endpoint_override=url, **keys), uuid.uuid4().hex
            parquet.write_to_dataset(
                table({"row": self.rows}),
                f"bucket/{name if existing == 'error' else 'rows'}",
                filesystem=system,
                basename_template=name + "{i}.parquet",
                existing_data_behavior=existing,
            )

    from pyarrow import BufferReader, parquet

    client, kept = fleet.start(1, cap="1GiB"), 1 if existing == "delete_matching" else 2
    with S3() as s3:
        url = s3.options["endpoint_url"]
        client.register_plugin(Uploading(None))
        gather(client, "a", "b")
        with loss_if("ab" if kept == 1 else "a"):
            client.unregister_worker_plugin("plugin")
        files = [BufferReader(each) for each in s3.objects.values() if each]
        assert [parquet.read_table(each).num_rows for each in files] == [1] * kept


@pytest.mark.parametrize("batches", ["a", "ab"])
def test_no_teardown_replaces_anothers_rows_through_fsspec(fleet, batches):
    class Uploading(Saving):
        def teardown(self, worker):
            from fsspec.asyn import AsyncFileSystem

            class Store(AsyncFileSystem):  # as those of gcsfs and adlfs are
                def _open(self, name, mode, **_):
                    path.touch()
                    return path.open("r+b")  # which no local claim covers

            with Store().open("bucket/rows", "wb") as file:
                file.write(" ".join(self.rows).encode())

    client, path = fleet.start(1), fleet.folder / "rows"
    client.register_plugin(Uploading(None))
    gather(client, *batches)
    with loss_if(batches):
        client.unregister_worker_plugin("plugin")
    assert path.read_text() in list(batches)


def test_no_teardown_replaces_anothers_rows_in_another_store(fleet):
    class Uploading(Saving):
        def teardown(self, worker):
            rows = " ".join(self.rows).encode()
            urllib.request.urlopen(urllib.request.Request(url, rows, method="PUT")).close()

    client = fleet.start(1)
    with S3() as store:
        url = store.options["endpoint_url"] + "/bucket/rows"
        client.register_plugin(Uploading(None))
        gather(client, "a", "b")
        with loss_if("ab"):
            client.unregister_worker_plugin("plugin")
        assert list(store.objects.values()) in ([b"a"], [b"b"])
