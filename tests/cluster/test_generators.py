"""Tasks that share or spawn random generators."""

import random
import time

import dask.array as da
import dask.bag as db
import numpy as np
import pytest

from tests.deploy.processes import eventually


def test_draws_made_during_a_restart_are_checked(fleet):
    """Two tasks that draw from one generator are noticed even if they end while no scheduler
    runs."""
    client = fleet.start(1, "--worker-timeout=60", slots=2)  # so that no lease runs out
    folder = fleet.folder

    def draw(number, generator):
        (folder / f"began-{number}").touch()
        while not (folder / "gate").exists():
            time.sleep(0.02)
        (folder / f"ended-{number}").touch()
        return generator.random()

    generator = random.Random(3)
    futures = [client.submit(draw, number, generator) for number in range(2)]
    eventually(lambda: len(list(folder.glob("began-*"))) == 2)
    client.publish_dataset(mark=1)  # so that the tasks are on disk too
    fleet.kill("scheduler")
    (folder / "gate").touch()
    eventually(lambda: len(list(folder.glob("ended-*"))) == 2)
    fleet.restart("scheduler")
    with pytest.raises(Exception, match="because they share a generator"):
        client.gather(futures)


def a_bag(generators):
    return db.from_sequence(generators, npartitions=4).map(lambda each: each.random())


def an_array(generators):
    def draw(block, own, block_id=None):
        return block * own[block_id[0]].random()

    return da.ones(4, chunks=1).map_blocks(draw, generators, meta=np.array((), float))


@pytest.mark.parametrize("make", [a_bag, an_array])
def test_a_collection_with_spawned_generators_can_be_reduced_twice(fleet, make):
    """Each partition has a generator of its own, and the collection is computed twice."""
    fleet.start(workers=1, cap="512MiB")
    expected = [each.random() for each in np.random.default_rng(1).spawn(4)]
    values = make(np.random.default_rng(1).spawn(4))
    with fleet.client(set_as_default=True):
        assert values.min().compute() == min(expected)
        assert values.max().compute() == max(expected)
