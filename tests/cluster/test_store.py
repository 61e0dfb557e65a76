"""Real clusters with a store. Random bytes can't be made again, so only the store can keep them."""

import os
import shutil
import signal
import subprocess
import sys
import zlib

import pytest

from slackwater import Client, LocalCluster, wait
from slackwater.cli import main
from slackwater.config.settings import SchedulerSettings, SettingError
from tests.cluster import chores
from tests.cluster.rig import CAP, MIB, Rig, eventually
from tests.cluster.stores import SECRET, Place, bucket


@pytest.fixture
def folder(tmp_path):
    return Place(str(tmp_path / "store"))


@pytest.fixture(params=["folder", "bucket"])
def place(request, folder):
    if request.param == "folder":
        yield folder
    else:
        with bucket() as found:
            yield found


def publish(client, name="noise", sizes=(9 * MIB, 5_000, MIB)):
    futures = client.map(os.urandom, sizes, pure=False)
    before = client.ask("status")["store"]["results"]
    client.publish_dataset(futures, name=name)
    values = client.gather(futures)
    eventually(lambda: client.ask("status")["store"]["results"] == before + len(sizes))
    return values


def test_a_dataset_outlasts_every_disk_and_the_scheduler(place, tmp_path, capfd):
    place.files.makedirs(f"{place.root}/slackwater-store-1", exist_ok=True)
    others = [f"{place.root}/notes.txt", f"{place.root}/slackwater-store-1/another-clusters.0"]
    place.files.pipe(dict.fromkeys(others, b"not ours"))
    state, spill = tmp_path / "state", tmp_path / "spill"
    with Rig(1, state_dir=state, local_directory=spill, recovery_wait=0, **place.settings) as rig:
        client, cluster = rig.client, rig.cluster
        values = publish(client)
        held = client.submit(os.urandom, MIB)
        values.append(held.result())
        cluster.scale(0)
        assert not list(spill.rglob("catalogue-*"))
        started = rig.status()["started"]
        os.kill(cluster.scheduler_process.pid, signal.SIGKILL)
        eventually(lambda: rig.status()["started"] != started)

        futures = [*client.get_dataset("noise"), held]
        assert client.gather(futures) == values
        main(["status", cluster.scheduler_address])
        main(["explain", held.key, "--address", cluster.scheduler_address])
        cluster.scale(1)
        assert client.gather(client.map(zlib.crc32, futures)) == list(map(zlib.crc32, values))
        assert rig.total("tasks_recomputed") == 0

        del futures, held
        client.unpublish_dataset("noise")
        eventually(lambda: place.parts() == others[1:])
    assert set(place.files.cat(others).values()) == {b"not ours"}
    out, log = capfd.readouterr()
    assert "Store: 4 results" in out and "In the store as" in out
    assert SECRET not in out + log and "the scheduler will" not in log
    assert not any(SECRET.encode() in f.read_bytes() for f in state.rglob("*") if f.is_file())


def test_a_full_disk_overflows_into_it_under_the_cap(place):
    with Rig(1, spill_limit=24 * MIB, **place.settings) as rig:
        blocks = rig.fill("0", 256)
        assert rig.status()["store"]["size"] > 32 * MIB
        rig.check_intact(blocks)
        assert rig.total("tasks_recomputed") == 0
        del blocks
        eventually(lambda: not place.parts())


def test_a_damaged_or_emptied_store_costs_only_time(folder):
    with Rig(1, **folder.settings) as rig:
        futures = rig.client.map(chores.block, range(3), size=MIB)
        rig.client.publish_dataset(blocks=futures)
        wait(futures)
        rig.cluster.scale(0)
        flipped, cut, gone = folder.parts()
        folder.files.pipe({flipped: bytes(os.path.getsize(flipped)), cut: b""})
        os.remove(gone)
        rig.cluster.scale(1)
        rig.check_intact(dict(enumerate(futures)))
        assert rig.total("tasks_recomputed") == 3

        eventually(lambda: rig.status()["store"]["results"] == 3)
        folder.files.rm(folder.parts())
        rig.cluster.scale(0)  # its worker finds that out before it gives up its copies
        assert rig.client.gather(futures) == [chores.block(seed, MIB) for seed in range(3)]
    assert not folder.parts()


def test_nothing_is_written_to_a_bare_mount_point(folder):
    with Rig(1, **folder.settings) as rig:
        os.rename(folder.root, away := f"{folder.root}-away")
        os.mkdir(folder.root)
        rig.client.publish_dataset(noise=rig.client.submit(os.urandom, MIB))
        assert "mount it" in eventually(lambda: rig.status()["store"]["error"])
        os.rename(away, folder.root)  # which fails unless that is empty
        eventually(lambda: rig.status()["store"]["results"])


def test_a_temporary_clusters_objects_go_when_its_owner_is_killed(folder):
    script = f"""
import os
from slackwater import Client, LocalCluster
from tests.cluster.test_store import publish
cluster = LocalCluster(n_workers=1, threads_per_worker=1, store={folder.root!r})
publish(Client(cluster), sizes=[5_000])
os.kill(os.getpid(), 9)
"""
    assert subprocess.run([sys.executable, "-c", script]).returncode == -signal.SIGKILL
    eventually(lambda: not folder.parts())


def test_an_old_state_folder_deletes_nothing_that_a_later_one_published(folder, tmp_path):
    def start(state, workers=0, **settings):
        settings = folder.settings | {"state_dir": tmp_path / state} | settings
        return LocalCluster(n_workers=workers, memory_limit=CAP, recovery_wait=0, **settings)

    with start("right", 1) as cluster, Client(cluster, set_as_default=False) as client:
        values = publish(client, sizes=[MIB])
        cluster.scale(0)
    shutil.copytree(tmp_path / "right", tmp_path / "old")
    with start("right") as cluster, Client(cluster, set_as_default=False) as client:
        client.publish_dataset(later=client.get_dataset("noise"))
    with start("old") as cluster, Client(cluster, set_as_default=False) as client:
        client.unpublish_dataset("noise")
        assert eventually(lambda: client.ask("unclaimed"))["the store"] > MIB
    with pytest.raises(Exception, match="has 1 results in the store"):
        start("right", store=str(tmp_path / "mistyped"))
    with start("right") as cluster, Client(cluster, set_as_default=False) as client:
        assert client.gather(client.get_dataset("later")) == values
    with start("old") as cluster, Client(cluster, set_as_default=False) as client:
        client.ask("delete_unclaimed")
        eventually(lambda: not folder.parts())


def test_a_restored_folder_stops_counting_what_was_deleted_since(folder, tmp_path):
    def start(state, workers):
        settings = folder.settings | {"state_dir": tmp_path / state}
        return LocalCluster(n_workers=workers, memory_limit=CAP, recovery_wait=0, **settings)

    with start("right", 1) as cluster, Client(cluster, set_as_default=False) as client:
        publish(client, sizes=[MIB])
        cluster.scale(0)
    shutil.copytree(tmp_path / "right", tmp_path / "old")
    (tmp_path / "old" / "restored").touch()
    folder.files.rm(folder.parts())
    with start("old", 0) as cluster, Client(cluster, set_as_default=False) as client:
        assert eventually(lambda: client.ask("status")["store"]["results"] == 0)


@pytest.mark.parametrize(
    ("url", "named"),
    [("nonesuch://a/b", "nonesuch"), ("oci://a/b", "ocifs"), ("/dev/null/a", "Not a directory")],
)
def test_a_store_that_cannot_work_is_refused_at_the_start(url, named):
    with pytest.raises(Exception, match=f"store {url}: .*{named}"):
        LocalCluster(n_workers=0, store=url)


@pytest.mark.parametrize(
    "url", ["s3://key:hun/ter2@a/b", "az://a/b?sig=ter2", "relative/ter2", "memory://ter2"]
)
def test_a_bad_url_is_refused_without_being_quoted(url):
    with pytest.raises(SettingError, match="store must") as refused:
        SchedulerSettings(store=url)
    assert "ter2" not in str(refused.value)


def test_a_worker_has_its_porters_memory_back_once_there_is_no_store(fleet, folder):
    def overhead():
        return sum(worker["overhead"] for worker in client.ask("workers"))

    fleet.scheduler(f"--store={folder.root}")
    fleet.worker("0", cap="4GiB")  # for which the porter's transfers take 128 MiB
    client = fleet.client()
    eventually(lambda: overhead() > 128 * MIB)
    before = overhead()
    fleet.kill("scheduler")
    fleet.scheduler()
    eventually(lambda: 0 < overhead() < before - 100 * MIB)
