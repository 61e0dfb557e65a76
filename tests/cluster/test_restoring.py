"""A state folder that is backed up, restored or wrong."""

import contextlib
import os
import shutil
import signal
import time

import dask
import pytest

from slackwater import ClusterError, ClusterFull, Lock, Variable, WorkerPlugin, wait
from tests.cluster.backing_up import back_up, restore, resumed
from tests.cluster.fleet import Fleet
from tests.deploy.processes import eventually

# A backup that the documented commands make has the work, and restoring it brings that back.


def save(fleet, value):
    with fleet.client() as client:
        Variable("v", client).set(value)


def read(fleet):
    return Variable("v", fleet.client()).get(timeout=10)


def test_a_state_folder_that_is_a_link(fleet):
    (disk := fleet.folder / "disk").mkdir()
    fleet.state.symlink_to(disk)
    fleet.scheduler("--recovery-wait=1")
    save(fleet, "saved")
    back_up(fleet, "backup")
    fleet.kill("scheduler")
    shutil.rmtree(disk)
    assert (fleet.folder / "backup").exists()
    restore(fleet, "backup")
    assert read(fleet) == "saved"


def test_with_no_worker_left_tokens_wait_for_an_operator(fleet):
    fleet.scheduler("--recovery-wait=1")
    ann, bob = (fleet.command("user", "add", name).stdout.strip() for name in ("ann", "bob"))
    back_up(fleet, "backup")
    fleet.command("user", "revoke", "ann")
    restore(fleet, "backup")
    fleet.client()
    with pytest.raises(OSError, match="slackwater user trust"):
        fleet.client(token=ann, timeout=2)
    fleet.command("user", "revoke", "ann")
    assert fleet.command("user", "trust").stdout == "Trusted bob\n"
    assert not fleet.client(token=bob).list_datasets()


def test_a_state_folder_that_is_typed_with_a_slash(fleet):
    fleet.scheduler("--recovery-wait=1")
    save(fleet, "saved")
    back_up(fleet, "backup")
    save(fleet, "a mistake")
    restore(fleet, "backup", f"{fleet.state}/")
    assert read(fleet) == "saved"


def test_nothing_is_acknowledged_into_a_folder_that_is_gone(fleet):
    """The state folder is replaced by a copy while its scheduler runs."""
    client = fleet.start(workers=0)
    fleet.freeze("scheduler")  # or a file that it makes meanwhile would fail these three
    shutil.copytree(fleet.state, copy := fleet.folder / "copy")
    shutil.rmtree(fleet.state)
    copy.rename(fleet.state)
    fleet.thaw("scheduler")
    acknowledged = False
    with contextlib.suppress(TimeoutError, ClusterError):
        Variable("model", client=client).set(1, timeout=10)
        acknowledged = True
    client.close()
    fleet.restart("scheduler")
    assert not acknowledged or Variable("model", client=fleet.client()).get(timeout=10) == 1


def await_judgement(fleet, workers):
    with fleet.client() as client:
        client.wait_for_workers(workers, timeout=60)
        assert client.submit(abs, -1).result(60) == 1


@pytest.mark.parametrize("restores_again", [False, True])
def test_the_heir_keeps_them(fleet, restores_again):
    """A new worker takes over unclaimed results, and is restarted around a second restore."""
    with fleet.start(1, "--recovery-wait=2") as client:
        back_up(fleet, "backup")
        value = (part := client.submit(os.urandom, 1 << 20, pure=False)).result(60)
        client.publish_dataset(part=part)
        assert client.submit(abs, -2).result(60) == 2  # so the worker has heard
    restore(fleet, "backup")
    (newer,) = fleet.folder.glob("state.before-*")
    fleet.worker("w1")
    await_judgement(fleet, 2)
    assert fleet.command("retire", "w0").returncode == 0
    assert fleet.stop("w1") == 0
    if restores_again:
        restore(fleet, "backup")
    fleet.restart("w1")
    await_judgement(fleet, 1)
    fleet.kill("scheduler")
    fleet.scheduler("--recovery-wait=2", state=newer)
    assert fleet.client().get_dataset("part").result(120) == value


# After a restore, a task's answer must not depend on which worker runs it.


BOTH = ["w0", "w1"]


def _plugin():
    class Rate(WorkerPlugin):
        def setup(self, worker):
            os.environ["RATE"] = "2"

        def teardown(self, worker):
            os.environ.pop("RATE", None)

    return Rate()


def _rates(client, workers=BOTH):
    def rate():
        return os.environ.get("RATE", "1")

    calls = [client.submit(rate, workers=[name], pure=False) for name in workers]
    return [str(call.exception(60) or call.result()) for call in calls]


def _register(fleet):
    with fleet.start(workers=1) as client:
        back_up(fleet, "before")
        client.register_plugin(_plugin(), name="rate")
        assert _rates(client, ["w0"]) == ["2"]
        back_up(fleet, "after")


def _add_worker(fleet):
    (client := fleet.client()).wait_for_workers(1, timeout=60)
    fleet.worker("w1", machine=1)
    return client


@pytest.mark.parametrize("is_in_backup", [True, False])
def test_old_and_new_workers_agree_or_give_an_error(fleet, is_in_backup):
    _register(fleet)
    restore(fleet, "after" if is_in_backup else "before")
    client = _add_worker(fleet)
    if not is_in_backup:
        assert ["register it again" in each for each in _rates(client)] == [True, True]
        client.register_plugin(_plugin(), name="rate")
    assert _rates(client) == ["2", "2"]


def test_the_plugin_is_back_with_the_folder_that_has_it(fleet):
    _register(fleet)
    restore(fleet, "before")
    with fleet.client() as client:
        assert "register it again" in _rates(client, ["w0"])[0]
    restore(fleet, "after")
    assert _rates(_add_worker(fleet)) == ["2", "2"]


def test_no_worker_keeps_the_plugin_of_another_folder(fleet):
    _register(fleet)
    fleet.kill("scheduler")
    fleet.scheduler(state=fleet.folder / "another")
    with _add_worker(fleet) as client:
        assert _rates(client) == ["1", "1"]
    fleet.kill("scheduler")
    fleet.scheduler()
    assert _rates(fleet.client()) == ["2", "2"]


# What a restored folder does not know is still there when the right folder is put back.


SIZES = [10, 5_000, 1 << 20, 8 << 20]


def publish_after_backup(fleet, restarts=False):
    with fleet.start(1, "--recovery-wait=2") as client:
        back_up(fleet, "backup")
        values = client.gather(parts := client.map(os.urandom, SIZES, pure=False))
        if restarts:  # so one scheduler has them written, and the next publishes them
            assert fleet.stop("w0") == 0
            fleet.restart("w0")
            await_judgement(fleet, 1)
            fleet.restart("scheduler")
            await_judgement(fleet, 1)
        client.publish_dataset(parts=parts)
        assert client.submit(abs, -2).result(60) == 2  # so the worker has heard
        return values


def go_back(fleet):
    fleet.kill("scheduler")
    fleet.scheduler("--recovery-wait=2", state=next(fleet.folder.glob("state.before-*")))
    client = fleet.client()
    return [part.result(60) for part in client.get_dataset("parts")]


@pytest.mark.parametrize("restarts", [False, True])
def test_a_worker_that_was_restarted_keeps_them(fleet, restarts):
    values = publish_after_backup(fleet, restarts)
    assert fleet.stop("w0") == 0
    restore(fleet, "backup")
    fleet.restart("w0")
    await_judgement(fleet, 1)
    assert go_back(fleet) == values


@pytest.mark.parametrize("how", ["retire", "terminate"])
def test_a_worker_that_leaves_hands_them_over(fleet, how):
    values = publish_after_backup(fleet)
    restore(fleet, "backup")
    for leaving, heir in (("w0", "w1"), ("w1", "w2")):
        fleet.worker(heir)
        await_judgement(fleet, 2)
        if how == "retire":
            assert fleet.command("retire", leaving).returncode == 0
        else:
            fleet.processes[leaving].terminate()
        assert fleet.processes[leaving].wait(120) == 0
        fleet.restart("scheduler")
    await_judgement(fleet, 1)
    assert go_back(fleet) == values


def test_the_last_worker_is_not_retired_with_them(fleet):
    values = publish_after_backup(fleet)
    restore(fleet, "backup")
    eventually(lambda: "w0 keeps" in fleet.command("unclaimed").stdout)
    assert "slackwater unclaimed --delete" in fleet.command("retire", "w0").stderr
    assert go_back(fleet) == values


def test_results_that_only_a_client_holds_are_kept(fleet):
    fleet.start(1, "--recovery-wait=2").close()
    client = fleet.client(wired_as="away")
    back_up(fleet, "backup")
    values = client.gather(parts := client.map(os.urandom, SIZES, pure=False))
    assert client.submit(abs, -2).result(60) == 2  # so the worker has heard
    fleet.cut("away")
    restore(fleet, "backup")
    eventually(lambda: "w0 keeps" in fleet.command("unclaimed").stdout, 30)
    fleet.kill("scheduler")
    fleet.scheduler(state=next(fleet.folder.glob("state.before-*")))
    fleet.mend("away")
    assert client.submit(b"".join, parts).result(60) == b"".join(values)


@pytest.mark.parametrize(
    ("restores", "then"), [(False, ""), (True, ""), (True, "restart"), (True, "retire")]
)
def test_the_newer_folder_still_finds_its_results(fleet, restores, then):
    """A backup has a job unfinished. Its second run must leave the results of the first."""
    gate = fleet.folder / "gate"

    def draw(_):
        while not gate.exists():
            time.sleep(0.05)
        return os.urandom(1000)

    with fleet.start(1, "--recovery-wait=60") as client:
        draws = [dask.delayed(draw)(index) for index in range(2)]
        client.publish_dataset(total=(total := client.compute(draws[0] + draws[1])))
        back_up(fleet, "backup")
        gate.touch()
        value = total.result(60)
        client.publish_dataset(later=client.submit(abs, -1))
        assert client.submit(abs, -2).result(60) == 2  # so the worker has heard
    assert fleet.stop("w0") == 0
    if restores:
        restore(fleet, "backup")
    fleet.restart("w0")
    with resumed(fleet.client()) as client:
        wait(client.get_dataset("total"), timeout=60)
        if then == "restart":
            assert fleet.stop("w0") == 0
            fleet.restart("w0")
        elif then == "retire":
            for name in ("w1", "w2"):
                fleet.worker(name)
            client.wait_for_workers(3, timeout=60)
            assert fleet.command("retire", "w0").returncode == 0
    fleet.kill("scheduler")
    fleet.scheduler(state=next(fleet.folder.glob("state.before-*"), None))
    assert fleet.client().get_dataset("total").result(120) == value


@pytest.mark.parametrize(("later_names", "replaced"), [(20, True), (300, False), (300, True)])
def test_a_dataset_a_module_and_a_token_that_did_not_change(fleet, later_names, replaced):
    """What has not changed since a backup is there after the restore, however much else has."""
    (module := fleet.folder / "own" / "rates.py").parent.mkdir()
    module.write_text("RATE = 3")
    with fleet.start(workers=1) as client:
        token = fleet.command("user", "add", "ann").stdout.strip()
        client.upload_file(module)
        client.publish_dataset(prices=(prices := client.scatter("monday")))
        client.publish_dataset(replaced=prices, removed=prices)
        Variable("unchanged", client=client).set(1)
        back_up(fleet, "backup")
        client.publish_dataset(replaced=5, override=True)
        client.unpublish_dataset("removed")
        for number in range(later_names):
            client.publish_dataset(prices, name=f"run-{number}")
            if replaced:
                client.publish_dataset(prices, name=f"run-{number}", override=True)
    restore(fleet, "backup")
    (client := fleet.client()).wait_for_workers(1, timeout=60)
    assert client.submit(lambda: __import__("rates").RATE).result(60) == 3
    assert client.get_dataset("prices").result(60) == "monday"
    assert fleet.client(token=token).submit(abs, -1).result(60) == 1
    assert Variable("unchanged", client=client).get(timeout=60) == 1
    for name in ("replaced", "removed"):
        with pytest.raises(Exception, match="older copy of its state folder"):
            client.get_dataset(name)


def read_out_of_date(fleet):
    with fleet.client() as client:
        client.wait_for_workers(1, timeout=60)
        client.submit(abs, -1, pure=False).result(60)
        with pytest.raises(ClusterError, match="out of date"):
            Variable("v", client).get(timeout=60)


@pytest.mark.parametrize("restarts", [False, True])
def test_a_newer_backup_is_still_known_to_be_old(fleet, restarts):
    """A worker that saw a change still tells of it when a second backup is tried."""
    with fleet.start(workers=1) as client:
        for day in ("monday", "tuesday", "wednesday"):
            Variable("v", client).set(day)
            client.submit(abs, -1, pure=False).result(60)
            back_up(fleet, day)
    restore(fleet, "monday")
    read_out_of_date(fleet)
    if restarts:
        fleet.restart("scheduler")
        read_out_of_date(fleet)
    for moved in fleet.folder.glob("state.before-*"):  # the next may be moved in the same second
        moved.rename(fleet.folder / "moved")
    restore(fleet, "tuesday")
    read_out_of_date(fleet)


def test_the_worker_can_be_retired(fleet):
    """A restored backup has run a job again, so a worker has two generations of its result."""
    gate = fleet.folder / "gate"

    def draw(_):
        while not gate.exists():
            time.sleep(0.05)
        return os.urandom(1000)

    with fleet.start(1, "--recovery-wait=60") as client:
        draws = [dask.delayed(draw)(index) for index in range(2)]
        client.publish_dataset(total=(total := client.compute(draws[0] + draws[1])))
        back_up(fleet, "backup")
        gate.touch()
        value = total.result(60)
        client.publish_dataset(later=client.submit(abs, -1))
        assert client.submit(abs, -2).result(60) == 2  # so the worker has heard
    assert fleet.stop("w0") == 0
    restore(fleet, "backup")
    fleet.restart("w0")
    wait((client := resumed(fleet.client())).get_dataset("total"), timeout=60)
    fleet.worker("w1")
    client.wait_for_workers(2, timeout=60)
    assert fleet.command("retire", "w0").stderr == ""
    fleet.kill("scheduler")
    fleet.scheduler("--recovery-wait=2", state=next(fleet.folder.glob("state.before-*")))
    assert fleet.client().get_dataset("total").result(120) == value


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM])
def test_it_comes_back_with_its_results(fleet, number):
    """A worker is started with another cluster's address, stopped, and started with the right
    one."""
    with fleet.start(1) as client:
        value = (part := client.submit(os.urandom, 1 << 20, pure=False)).result(60)
        client.publish_dataset(part=part)
    assert fleet.stop("w0") == 0
    _, _, *flags = fleet.processes["w0"].args[3:]
    (folder := fleet.folder / "other").mkdir()
    with Fleet(folder) as other:
        client = other.start(0)
        other.worker("stranger", machine=1)
        astray = fleet.spawn("astray", "worker", other.address, *flags)
        client.wait_for_workers(2, timeout=60)
        eventually(lambda: client.ask("unclaimed"))
        astray.send_signal(number)
        astray.wait(120)
        fleet.restart("w0")
        assert fleet.client().get_dataset("part").result(120) == value


# A scheduler on the wrong state folder costs no result, and gives out no lock that is held.


MIB = 1 << 20


def move_to(fleet, folder):
    fleet.kill("scheduler")
    fleet.scheduler("--full-timeout=1", "--recovery-wait=2", state=fleet.folder / folder)
    (client := fleet.client()).wait_for_workers(1, timeout=60)
    return client


def make(client, count):
    return client.map(os.urandom, [8 * MIB] * count, pure=False)


@pytest.mark.parametrize("gives_up", [False, True])
def test_results_that_fill_a_worker_stay_until_an_operator_gives_them_up(fleet, gives_up):
    fleet.scheduler(state=fleet.folder / "right")
    fleet.worker("w0", flags=["--spill-limit=320MiB"])
    with fleet.client() as client:
        client.publish_dataset(parts=(parts := make(client, 35)))
        hashes = client.gather(client.map(lambda part: part[:8], parts))
    with move_to(fleet, "wrong") as client:
        eventually(lambda: "w0 keeps 280" in fleet.command("unclaimed").stdout)
        if gives_up:
            assert "w0 has deleted 280" in fleet.command("unclaimed", "--delete").stdout
            parts = make(client, 35)
            assert client.gather(client.map(len, parts)) == [8 * MIB] * 35
            return
        parts = make(client, 60)
        with pytest.raises(ClusterFull, match="slackwater unclaimed --delete"):
            client.gather(client.map(len, parts))
    client = move_to(fleet, "right")
    assert [part.result(60)[:8] for part in client.get_dataset("parts")] == hashes


def test_an_old_folder_keeps_the_lock_of_a_holder_that_is_cut_off(fleet):
    fleet.scheduler(state=fleet.folder / "right")
    fleet.worker("w0")
    (holder := fleet.client(wired_as="holder")).wait_for_workers(1, timeout=60)
    fleet.freeze("scheduler")
    shutil.copytree(fleet.folder / "right", fleet.folder / "old")
    fleet.thaw("scheduler")
    lock = Lock("held", client=holder)
    assert lock.acquire()
    with Lock("free", client=holder):
        pass
    holder.submit(abs, -1).result(60)  # so the worker has heard
    fleet.cut("holder")
    client = move_to(fleet, "old")
    assert Lock("free", client=client).acquire(timeout=60)
    assert not Lock("held", client=client).acquire(timeout=1)
    fleet.mend("holder")
    lock.release()
    assert Lock("held", client=client).acquire(timeout=60)
