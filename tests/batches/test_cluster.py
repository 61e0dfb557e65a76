"""Workers gather an output on disk, and load a task's inputs in turn, if memory can't hold them."""

import asyncio
import os
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
from xxhash import xxh3_64_intdigest

from slackwater.core.worker.effects import Copy
from slackwater.exchange.blocks import FRAME
from slackwater.exchange.stored import StoredSection
from slackwater.runtime.worker.transfer.appending import Appending, checker

PARTS, ROWS = 7, 100_000


def part(at):
    """32 MiB."""
    rng = np.random.default_rng(at)
    keys = {"k": rng.random(ROWS) < 0.99, "n": rng.permutation(ROWS) * PARTS + at}
    return pd.DataFrame(rng.random((ROWS, 40))).add_prefix("v").assign(**keys).astype({"k": int})


@pytest.mark.parametrize(("is_sorted", "is_joined"), [(True, False), (False, True), (True, True)])
def test_a_partition_that_fills_most_of_the_cap_is_written(client, tmp_path, is_sorted, is_joined):
    frame = dd.from_map(part, range(PARTS), meta=part(0)[:0])
    with client.as_current():
        frame = frame.sort_values(["k", "n"]) if is_sorted else frame
        if is_sorted and is_joined:  # or Dask would join the parts first
            frame = frame.reset_index(drop=True)
        frame = frame.repartition(npartitions=1) if is_joined else frame
        names = "{:02}.parquet".format
        options = {"compression": None, "use_dictionary": False, "row_group_size": ROWS}
        frame.to_parquet(tmp_path, write_index=False, name_function=names, **options)
    columns = ["k", "n", "v39"]
    expected = pd.concat(part(at)[columns] for at in range(PARTS))
    expected = expected.sort_values(["k", "n"]) if is_sorted else expected
    got = pd.read_parquet(tmp_path, columns=columns)
    pd.testing.assert_frame_equal(got, expected.reset_index(drop=True), check_exact=True)


def test_files_that_fill_most_of_the_cap_are_shuffled(client, tmp_path):
    texts = pd.array([f"{at} " * 200 for at in range(100, 150)], "string")
    for at in range(2):
        numbers = np.arange(300_000) + at * 300_000
        frame = pd.DataFrame({"n": numbers, "text": texts.take(numbers % len(texts))})
        frame.to_parquet(tmp_path / f"{at}.parquet")
    with client.as_current():
        shuffled = dd.read_parquet(tmp_path).shuffle("n", npartitions=12)
        found = shuffled.map_partitions(lambda e: e.n[e.text == texts.take(e.n % 50)]).compute()
    assert np.array_equal(np.sort(found), np.arange(600_000))


def section(source, size):
    contents = source.to_bytes(8, "little") + os.urandom(size)
    return FRAME.pack(len(contents), xxh3_64_intdigest(contents)) + contents


def test_what_broke_off_is_replaced_by_what_comes_next():
    disk, kept = bytearray(8 << 20), [section(2, 1_500_000), section(1, 700_001)]

    def write(pages, at):
        disk[at : at + len(pages)] = pages
        return ""

    async def gather(threads):
        spill = SimpleNamespace(write_pages=lambda *args: threads.submit(write, *args))
        file = Appending(spill, Copy(1, 0, 0, disk=0))
        await file.add(memoryview(kept[0]))
        mark = file.mark()
        await file.add(memoryview(os.urandom(2_500_000)))
        file.rewind(mark)
        await file.add(memoryview(kept[1]))
        await file.finish()

    with ThreadPoolExecutor(2) as threads:
        asyncio.run(gather(threads))
    assert disk.startswith(b"".join(kept))


@pytest.mark.parametrize("place", [None, 3, 12, 40, 130])
def test_damage_is_noticed_as_a_section_arrives_and_as_it_is_read(place):
    parts = [section(2, 100), section(1, 50)]
    data = bytearray(b"".join(parts))
    if place is not None:
        data[place] ^= 1
    check = checker()
    answers = [check(memoryview(data)[at : at + 7]) for at in range(0, len(data), 7)]
    assert answers[-1] == (place is None)

    def read(at, buffer):
        buffer[:] = data[at : at + len(buffer)].ljust(len(buffer), b"\0")

    def damaged():
        raise LookupError

    runs = StoredSection(len(data), read, damaged).runs()
    if place is None:
        assert b"".join(runs) == parts[1] + parts[0]
    else:
        with pytest.raises(LookupError):
            list(runs)
