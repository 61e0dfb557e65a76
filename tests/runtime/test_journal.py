import asyncio
import contextlib
import errno
import os
import random
import resource
import shutil
import socket
import sqlite3
import subprocess
import sys

import pytest
import uvloop
import xxhash

from slackwater.config.limits import KIB, MIB
from slackwater.core.state.stored import Shelf
from slackwater.net.channel import wrap
from slackwater.protocol.base import KEY_MASK, as_checksum
from slackwater.runtime import StartError
from slackwater.runtime.scheduler.state import journal as journal_module
from slackwater.runtime.scheduler.state.journal import Journal
from tests.cluster.rig import eventually


@pytest.fixture
def folder(tmp_path):
    return tmp_path / "missing" / "state"


@pytest.fixture
def journal(folder, monkeypatch):
    monkeypatch.setattr(journal_module, "RETRY_SECONDS", 0.02)
    with contextlib.closing(Journal(folder)) as journal:
        yield journal


def write(journal, entries):
    done = asyncio.get_running_loop().create_future()
    journal.write(entries, lambda: done.set_result(None))
    return done


def write_now(journal, entries):
    async def main():
        await write(journal, entries)

    uvloop.run(main())


def reload(folder):
    with contextlib.closing(Journal(folder)) as journal:
        return list(journal.load())


async def upload(journal, key, data, checksum=None):
    near, far = [await wrap(sock) for sock in socket.socketpair()]
    checksum = checksum or as_checksum(xxhash.xxh3_64_intdigest(data))
    sending = asyncio.create_task(near.send_bytes(memoryview(data + b"next")))
    outcome = await journal.literals.receive(key, len(data), checksum, far)
    assert await far.receive_exactly(4) == b"next"
    await sending
    near.close()
    far.close()
    return outcome


@contextlib.contextmanager
def full_disk():
    before = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (MIB, before[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, before)


@pytest.mark.parametrize("seed", range(3))
def test_rows_match_a_plain_list(journal, folder, seed):
    rng, expected, finished = random.Random(seed), [], []

    async def main():
        for call in range(200):
            entries = []
            for _ in range(rng.randrange(6)):
                shelf, name = rng.randrange(3), rng.choice([0, 1, 2, 3, KEY_MASK])
                blob = None if rng.random() < 0.2 else rng.randbytes(rng.randrange(20))
                entries.append((shelf, name, blob))
                if blob is None:
                    expected[:] = [row for row in expected if row[:2] != (shelf, name)]
                else:
                    expected.append((shelf, name, blob))
            journal.write(entries, lambda call=call: finished.append(call))
            if rng.random() < 0.1:
                await write(journal, [])
                assert list(journal.load()) == expected
        journal.close()
        await asyncio.sleep(0.01)

    uvloop.run(main())
    assert finished == list(range(200))
    assert reload(folder) == expected


def test_a_call_may_hold_more_rows_than_a_statement(journal):
    rows = [(1, name, b"x") for name in range(40_000)]
    write_now(journal, rows)
    assert list(journal.load()) == rows
    write_now(journal, [(1, name, None) for name in range(39_999)])
    assert list(journal.load()) == rows[-1:]


def test_space_is_given_back(journal, folder):
    write_now(journal, [(0, name, bytes(MIB)) for name in range(40)])
    write_now(journal, [(0, name, None) for name in range(40)])
    journal_files = list(folder.glob("journal*"))
    eventually(lambda: sum(path.stat().st_size for path in journal_files) < 6 * MIB)


WRITER = """
import asyncio, itertools, os, sys
from slackwater.runtime.scheduler.state.journal import Journal

async def main():
    journal = Journal(sys.argv[1])
    for call in itertools.count():
        entries = [(0, call, bytes(3000)), (1, 0, None), (1, 0, b"%d" % call)]
        journal.write(entries, lambda call=call: os.write(1, b"%d\\n" % call))
        await asyncio.sleep(0.0002)

asyncio.run(main())
"""


def test_a_kill_leaves_a_prefix_with_all_that_was_acknowledged(folder):
    with subprocess.Popen([sys.executable, "-c", WRITER, folder], stdout=subprocess.PIPE) as child:
        lines = [child.stdout.readline() for _ in range(200)]
        child.kill()
        acknowledged = int([*lines, *child.stdout][-1])
    *rows, last = reload(folder)
    assert [name for _, name, _ in rows] == list(range(len(rows)))
    assert last == (1, 0, b"%d" % (len(rows) - 1))
    assert len(rows) > acknowledged


def test_a_full_disk_delays_writes_and_loses_none(journal):
    async def main():
        assert await upload(journal, 5, b"blob") == ""
        with full_disk():
            first = write(journal, [(0, 1, bytes(4 * MIB))])
            journal.delete_literals([5])
            second = write(journal, [(0, 2, b"later")])
            while not journal.error:
                await asyncio.sleep(0.01)
            assert not first.done() and not second.done()
            assert journal.literals.open(5) is None
            assert await upload(journal, 5, b"again") == ""  # before its deletion is carried out
        await second
        assert first.done()

    uvloop.run(main())
    assert journal.error == ""
    assert list(journal.load()) == [(0, 1, bytes(4 * MIB)), (0, 2, b"later")]
    assert journal.literals.read(5, 0, 99) == b"again"


def test_history_that_does_not_fit_holds_up_no_other_row(journal):
    def rows(name, size):
        return [(Shelf.PAST_JOB, name, bytes(size)), (Shelf.BATCH, name, b"tasks")]

    async def main():
        with full_disk():
            await asyncio.wait_for(write(journal, rows(1, 4 * MIB)), 60)
            await write(journal, rows(2, 10))
        await write(journal, rows(3, 10))

    uvloop.run(main())
    assert sorted(journal.load()) == sorted(rows(1, 4 * MIB) + rows(2, 10) + rows(3, 10))


def test_history_is_written_however_long_a_shortage_lasts(journal, monkeypatch):
    def over_quota(*_):
        raise OSError("Disk quota exceeded")

    async def main():
        for name in range(20):
            await write(journal, [(Shelf.PAST_JOB, name, bytes(MIB // 10))])

    monkeypatch.setattr("os.posix_fallocate", over_quota)
    journal._shortage.begin()
    uvloop.run(main())
    assert len(list(journal.load())) == 20 and journal.free <= 4 * MIB


def test_the_log_leaves_the_ballasts_room_to_the_rows(journal, folder, monkeypatch):
    async def main():
        for name in range(100):
            await write(journal, [(Shelf.PAST_JOB, name, bytes(10_000))])

    monkeypatch.setattr(Journal, "free", 4 * MIB)
    uvloop.run(main())
    assert (folder / "journal.sqlite-wal").stat().st_size < 1.5 * MIB


def test_a_journal_that_was_never_idle_has_its_ballast(folder, monkeypatch):
    monkeypatch.setattr(journal_module, "RETRY_SECONDS", 3600)
    with contextlib.closing(Journal(folder)) as journal:
        for name in range(20):
            write_now(journal, [(0, name, b"row")])
    assert (folder / "ballast").exists()


def test_a_full_disk_of_small_blocks_is_opened_only_with_the_ballasts_room(folder, monkeypatch):
    def refuse_while(is_full):
        def allocate(*_):
            if is_full():
                raise OSError(errno.ENOSPC, "No space left on device")

        monkeypatch.setattr(os, "posix_fallocate", allocate)

    Journal(folder).close()
    small_blocks = os.statvfs_result((KIB, KIB, *[0] * 8))
    monkeypatch.setattr(os, "statvfs", lambda _: small_blocks)
    refuse_while((ballast := folder / "ballast").exists)
    Journal(folder).close()
    assert not ballast.exists()
    refuse_while(lambda: True)
    with pytest.raises(journal_module.DiskFailing, match="No space"):
        Journal(folder)


def test_a_row_of_history_stays_until_its_replacement_fits(journal):
    def replacing(blob):
        return [(Shelf.PAST_JOB, 1, None), (Shelf.PAST_JOB, 1, blob)]

    async def main():
        await write(journal, replacing(b"old"))
        with full_disk():
            await asyncio.wait_for(write(journal, replacing(bytes(4 * MIB))), 60)
            await write(journal, [(Shelf.OUTPUT, 1, b"line")])
            assert [blob for *_, blob in journal.load()] == [b"old", b"line"]
        await journal.flush()

    uvloop.run(main())
    assert [blob for *_, blob in journal.load()] == [b"line", bytes(4 * MIB)]


def test_closing_on_a_full_disk_returns_and_acknowledges_nothing(journal, folder):
    async def main():
        with full_disk():
            done = write(journal, [(0, 1, bytes(4 * MIB))])
            journal.close()
        await asyncio.sleep(0.01)
        assert not done.done()

    uvloop.run(main())
    assert reload(folder) == []


def test_the_folder_is_private_and_takes_one_scheduler(journal, folder):
    assert folder.stat().st_mode & 0o777 == 0o700
    with pytest.raises(StartError, match="in use by another scheduler"):
        Journal(folder)
    journal.close()
    assert reload(folder) == []


def test_a_folder_that_cannot_be_made_is_refused(tmp_path):
    (tmp_path / "file").touch()
    with pytest.raises(StartError, match="can't be used"):
        Journal(tmp_path / "file" / "state")


def test_a_later_format_is_refused(journal, folder):
    journal.close()
    with contextlib.closing(sqlite3.connect(folder / "journal.sqlite")) as database:
        database.execute("PRAGMA user_version = 99")
    with pytest.raises(StartError, match="format 99"):
        Journal(folder)


@pytest.mark.parametrize(
    "damage",
    [
        lambda data: b"not a database" * 100,
        lambda data: data[: len(data) // 2],
        lambda data: data.replace(b"row 77 " * 50, b"row 78 " + b"row 77 " * 49),
    ],
    ids=["overwritten", "truncated", "one byte"],
)
def test_damage_is_refused(journal, folder, damage):
    write_now(journal, [(0, name, b"row %d " % name * 50) for name in range(200)])
    journal.close()
    path = folder / "journal.sqlite"
    path.write_bytes(damage(path.read_bytes()))
    with pytest.raises(StartError, match="damaged"):
        reload(folder)


def test_a_damaged_row_of_the_history_is_dropped(journal, folder):
    write_now(journal, [(Shelf.PAST_JOB, 1, b"last night"), (Shelf.BATCH, 1, b"tasks")])
    journal.close()
    path = folder / "journal.sqlite"
    path.write_bytes(path.read_bytes().replace(b"last night", b"lost night"))
    assert reload(folder) == [(Shelf.BATCH, 1, b"tasks")]
    with contextlib.closing(sqlite3.connect(path)) as database:
        assert not database.execute("SELECT * FROM entries WHERE shelf = 13").fetchall()


def test_no_damaged_byte_in_any_file_brings_back_an_older_row(journal, folder, tmp_path):
    for version in range(20):
        write_now(journal, [(0, 0, None), (0, 0, b"%d" % version)])
    rng, refusals = random.Random(0), 0
    for trial in range(60):
        copy = shutil.copytree(folder, tmp_path / str(trial), ignore=lambda *_: ["ballast"])
        path = copy / rng.choice(["journal.sqlite-wal"] * 4 + ["journal.sqlite", "written"])
        data = bytearray(path.read_bytes())
        data[rng.randrange(len(data))] ^= 1 << rng.randrange(8)
        path.write_bytes(data)
        try:
            assert reload(copy) == [(0, 0, b"19")]
        except StartError:
            refusals += 1
    assert refusals > 20


def test_an_operator_can_go_on_without_the_lost_writes(journal, folder, tmp_path):
    for name in range(2):
        write_now(journal, [(0, name, b"row")])
    copy = shutil.copytree(folder, tmp_path / "copy")
    os.truncate(copy / "journal.sqlite-wal", (copy / "journal.sqlite-wal").stat().st_size - 1)
    for _ in range(2):
        with pytest.raises(StartError, match=r"lacks the last 1 writes.*delete the file `written`"):
            reload(copy)
    (copy / "written").unlink()
    assert reload(copy) == [(0, 0, b"row")]


@pytest.mark.parametrize("size", [0, 10, MIB, 17 * MIB + 3])
def test_a_blob_survives_a_restart_until_deleted(journal, folder, size):
    data = random.Random(size).randbytes(size)
    assert uvloop.run(upload(journal, KEY_MASK, data)) == ""
    journal.close()
    (folder / "blobs" / "crashed.part").touch()
    with contextlib.closing(Journal(folder)) as journal:
        assert journal.literals.stored() == [KEY_MASK]
        assert journal.literals.read(KEY_MASK, 0, size + 1) == data
        journal.delete_literals([KEY_MASK, 404])
        assert journal.literals.stored() == [] and journal.literals.open(KEY_MASK) is None
    assert os.listdir(folder / "blobs") == []


def test_a_failed_upload_is_read_to_its_end_and_leaves_nothing(journal, folder):
    async def main():
        assert "checksum" in await upload(journal, 1, bytes(3 * MIB), checksum=7)
        with full_disk():
            assert "can't write" in await upload(journal, 2, bytes(3 * MIB))
        near, far = [await wrap(sock) for sock in socket.socketpair()]
        near.write(bytes(2 * MIB))
        near.close()
        with pytest.raises(ConnectionError):
            await journal.literals.receive(3, 3 * MIB, 7, far)

    uvloop.run(main())
    assert os.listdir(folder / "blobs") == []


def test_a_group_of_blobs_keeps_only_the_intact_ones(journal, folder):
    checksum = as_checksum(xxhash.xxh3_64_intdigest(b"good"))
    group = [(1, checksum, b"good"), (2, checksum, b"bad"), (3, checksum, b"good")]
    assert [bool(error) for error in journal.literals.store(group)] == [False, True, False]
    with full_disk():
        assert "can't write" in journal.literals.store([(4, 0, bytes(3 * MIB))])[0]
    assert os.listdir(folder / "blobs") == ["1.pack"] and journal.literals.stored() == [1, 3]
    assert journal.literals.read(3, 0, 99) == b"good"


def test_a_write_keeps_to_the_limit_on_values_of_an_old_sqlite(journal):
    journal._database.setlimit(sqlite3.SQLITE_LIMIT_VARIABLE_NUMBER, 999)
    rows = [(1, name, b"row") for name in range(1_200)]
    journal._commit([journal_module._Call([(1, name, None) for name in range(1_200)] + rows)])
    assert list(journal.load()) == rows


def test_a_backup_that_is_copied_over_a_crashed_folder_is_refused(journal, folder, tmp_path):
    write_now(journal, [(0, 0, b"good")])
    journal.close()
    backup = shutil.copytree(folder, tmp_path / "backup")
    with contextlib.closing(Journal(folder)) as later:
        write_now(later, [(0, 0, None), (0, 0, b"mistake")])
        crashed = shutil.copytree(folder, tmp_path / "crashed")
    mixed = shutil.copytree(crashed, tmp_path / "mixed")
    shutil.copytree(backup, mixed, dirs_exist_ok=True)
    log = (mixed / "journal.sqlite-wal").read_bytes()
    with pytest.raises(StartError, match="restore the backup into an empty one"):
        reload(mixed)
    assert (mixed / "journal.sqlite-wal").read_bytes() == log
    assert (reload(backup), reload(crashed)) == ([(0, 0, b"good")], [(0, 0, b"mistake")])


def test_a_copy_made_by_sqlite_gets_its_log_back(journal, folder, tmp_path):
    write_now(journal, [(0, 0, b"row")])
    (copy := tmp_path / "copy").mkdir()
    with contextlib.closing(sqlite3.connect(folder / "journal.sqlite")) as database:
        database.execute("VACUUM INTO ?", [str(copy / "journal.sqlite")])
    assert reload(copy) == [(0, 0, b"row")]
    with contextlib.closing(sqlite3.connect(copy / "journal.sqlite")) as database:
        assert database.execute("PRAGMA journal_mode").fetchone() == ("wal",)


def test_a_write_that_can_never_succeed_is_reported_and_not_retried(journal):
    async def main():
        failed = asyncio.Queue()
        journal.watch(failed.put_nowait)
        journal._database.setlimit(sqlite3.SQLITE_LIMIT_LENGTH, 1_000)
        done = write(journal, [(0, 0, bytes(2_000))])
        assert "too big" in str(await asyncio.wait_for(failed.get(), 30))
        assert not done.done()

    uvloop.run(main())
