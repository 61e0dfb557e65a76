"""Random graphs that version 0.3 began as tiles end as they do when they run task by task."""

import os
import tarfile
from pathlib import Path

import pytest

from slackwater import ResultDiverged
from tests.upgrade import old_webs

TOKEN = "the token of the old folders"


@pytest.fixture(params=[3, 4], ids=["from 0.3", "by way of 0.4"])
def upgraded(fleet, request):
    with tarfile.open(Path(__file__).with_name(f"format-{request.param}-tiles.tar.xz")) as archive:
        archive.extractall(fleet.folder, filter="data")
    fleet.environment |= {"SLACKWATER_TOKEN": TOKEN, "RUNS": str(fleet.folder / "runs")}
    return fleet


def start(fleet, name):
    fleet.worker(name, cap="512MiB", flags=["--resources=LATER=1"])


def ending(future):
    try:
        return future.result(120)
    except ZeroDivisionError:
        return None
    except ResultDiverged:
        return "diverged"


def judged(seed, futures, draws):
    """Checks that all outputs are right for one set of draws. Returns those that diverged."""
    found = {at: ending(each) for at, each in futures.items()}
    diverged = {at for at, each in found.items() if each == "diverged"}
    for at in found.keys() - diverged:
        draws = (found[at][1] if found[at] else {}) | draws
    expected = old_webs.outputs(seed, draws)
    assert all(found[at] == expected[at] for at in found.keys() - diverged), seed
    return [expected[at] for at in diverged]


@pytest.mark.parametrize("restarts", [False, True])
def test_tiles_finish_from_their_bundles_and_no_task_runs_twice(upgraded, restarts):
    fleet = upgraded
    os.rename(fleet.folder / "spill", fleet.folder / "spill-0")
    fleet.scheduler()
    if restarts:  # so that it reads back what it has made of the tiles
        fleet.client(token=TOKEN).publish_dataset(later="which waits for the disk")
        fleet.restart("scheduler")
    start(fleet, "0")
    client = fleet.client(token=TOKEN)
    for seed in old_webs.SEEDS:
        assert judged(seed, *client.get_dataset(f"web-{seed}")) == []
    runs = (fleet.folder / "runs").read_text().splitlines()
    assert len(runs) == len(set(runs))

    for seed in old_webs.SEEDS[:3]:
        futures = client.get(*old_webs.graph(seed, 0), sync=False)
        assert judged(seed, dict(enumerate(futures)), {}) == []


def test_without_their_bundles_only_what_follows_from_a_published_draw_fails(upgraded):
    fleet = upgraded
    finished = set((fleet.folder / "runs").read_text().splitlines())
    fleet.scheduler()
    start(fleet, "0")
    client = fleet.client(token=TOKEN)
    for seed in old_webs.SEEDS:
        futures, draws = client.get_dataset(f"web-{seed}")
        outputs, published = old_webs.outputs(seed, draws), set(draws)
        for at in futures:
            if outputs[at] and f"{seed} {old_webs.TASKS + at}" in finished:
                published |= outputs[at][1].keys()
        for value in judged(seed, futures, draws):
            assert value is None or value[1].keys() & published
