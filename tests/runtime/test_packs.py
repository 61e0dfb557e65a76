"""Small literals share files, and behave as if each had its own."""

import os
import random
import shutil

import pytest
import xxhash

from slackwater.protocol.base import as_checksum
from slackwater.runtime.scheduler.state.disk import Disk
from slackwater.runtime.scheduler.state.literals import PACKED_BYTES, Literals


@pytest.fixture(autouse=True)
def syncs(monkeypatch):
    monkeypatch.setattr(os, "fsync", (calls := []).append)
    return calls


def opened(folder):
    return Literals(folder / "blobs", Disk(folder))


def store(literals, values):
    assert not any(literals.store([(key, 0, data) for key, data in values.items()]))


def held(literals):
    return {key: literals.read(key, 0, 1 << 30) for key in literals.stored()}


def checksums(values):
    return {key: as_checksum(xxhash.xxh3_64_intdigest(data)) for key, data in values.items()}


def numbered(count):
    return {key: bytes([key + 1]) * 20_000 for key in range(count)}


@pytest.mark.parametrize("seed", range(4))
def test_they_agree_with_a_dict(tmp_path, seed):
    chance, model, literals, deletions = random.Random(seed), {}, opened(tmp_path), []
    sizes = [0, 1, 4095, 4096, 4097, 20_000] * 5 + [PACKED_BYTES + 1]
    for _ in range(80):
        keys = chance.choices(range(30), k=chance.choice([1, 2, 12]))
        action = chance.choice(["store", "store", "hide", "delete", "restart"])
        if action == "store":
            store(literals, new := {key: chance.randbytes(chance.choice(sizes)) for key in keys})
            model |= new
        elif action == "hide":
            deletions.append(literals.hide(keys))
            model = {key: data for key, data in model.items() if key not in keys}
        else:
            while deletions:
                deletions.pop(0)()
            literals = opened(tmp_path) if action == "restart" else literals
        assert held(literals) == model and literals.contents() == checksums(model)
    literals.hide(range(30))()
    assert os.listdir(tmp_path / "blobs") == []


def test_many_share_a_sync_and_each_gives_its_space_back(tmp_path, syncs):
    store(literals := opened(tmp_path), values := numbered(200))
    assert len(syncs) == 3
    literals.hide(key for key in values if key % 50)()
    assert sum(path.stat().st_blocks for path in (tmp_path / "blobs").iterdir()) * 512 < 150_000
    assert held(opened(tmp_path)) == {key: values[key] for key in range(0, 200, 50)}


def test_one_that_is_being_read_outlasts_its_deletion(tmp_path):
    store(literals := opened(tmp_path), values := numbered(3))
    with literals.open(1) as file:
        literals.hide([1])()
        assert file.read(0, 1 << 30) == values[1]
    assert values[1] not in (tmp_path / "blobs" / "1.pack").read_bytes()


@pytest.mark.parametrize("again", [{1: b"new"}, {1: b"new", 7: b"other"}])
def test_a_deletion_that_a_crash_undoes_hides_no_later_value(tmp_path, again):
    store(literals := opened(tmp_path), values := numbered(3))
    shutil.copy(pack := tmp_path / "blobs" / "1.pack", tmp_path / "synced")
    literals.hide([1])()
    store(literals, again)
    shutil.copy(tmp_path / "synced", pack)
    assert held(opened(tmp_path)) == values | again


@pytest.mark.parametrize("at", [40, 30_000], ids=["row", "value"])
def test_damage_is_found_and_costs_one_value(tmp_path, at):
    store(literals := opened(tmp_path), values := numbered(3))
    with open(tmp_path / "blobs" / "1.pack", "r+b") as file:
        os.pwrite(file.fileno(), b"\xff", at)
    literals.distrust(1)
    for each in literals, opened(tmp_path):
        assert list(each.faulty(checksums(values))) == [1]
    store(literals, {1: values[1]})
    assert held(opened(tmp_path)) == values


class Platter:
    """What a power cut may leave: each name and sector as it is now, or as it was last synced."""

    def __init__(self, folder):
        self._folder, self._names, self._synced = folder, {}, {}
        self._links = folder.with_name("links")  # so that no inode's number is used again
        self._links.mkdir()

    def _listed(self):
        names = {path.name: path.stat().st_ino for path in self._folder.iterdir()}
        for name, inode in names.items():
            if not (link := self._links / str(inode)).exists():
                link.hardlink_to(self._folder / name)
        return names

    def sync(self, descriptor):
        names, inode = self._listed(), os.fstat(descriptor).st_ino
        if inode in names.values():
            self._synced[inode] = (self._links / str(inode)).read_bytes()
        else:
            self._names = names

    def cut(self, chance, target):
        shutil.rmtree(target, ignore_errors=True)
        target.mkdir(parents=True)
        names = self._listed()
        for name in sorted(each for each in names | self._names if not each.endswith(".part")):
            if inode := chance.choice([names, self._names]).get(name):
                new = (self._links / str(inode)).read_bytes()
                both = new, self._synced.get(inode, bytes(len(new)))
                sectors = (chance.choice(both)[at : at + 512] for at in range(0, len(new), 512))
                (target / name).write_bytes(b"".join(sectors))


@pytest.mark.parametrize("seed", range(3))
def test_a_power_cut_at_any_step_loses_nothing_that_was_stored(tmp_path, monkeypatch, seed):
    chance, literals, platter = random.Random(seed), opened(tmp_path), Platter(tmp_path / "blobs")
    model, coming = {}, {}

    def cut():
        platter.cut(chance, tmp_path / "after" / "blobs")
        found = held(opened(tmp_path / "after"))
        assert all(found[key] in (data, coming.get(key)) for key, data in model.items())

    def sync(file):
        cut()
        platter.sync(file if isinstance(file, int) else file.fileno())

    monkeypatch.setattr(os, "fsync", sync)
    for _ in range(40):
        keys = chance.sample(range(24), chance.choice([1, 1, 3, 20]))
        if chance.random() < 0.7:
            coming = {key: chance.randbytes(chance.choice([9, 5_000])) for key in keys}
            store(literals, coming)
            model |= coming
        else:
            model = {key: data for key, data in model.items() if key not in keys}
            literals.hide(keys)()
        cut()
