"""Two tasks that draw from one generator are noticed even if they end while no scheduler runs."""

import random
import time

import pytest

from tests.deploy.processes import eventually


def test_draws_made_during_a_restart_are_checked(fleet):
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
