"""Teams of a two-hop exchange, as workers turn out to be slow or come to steal."""

from math import inf

from slackwater.core.scheduler.placement.teams import (
    RESTING_SECONDS,
    Teams,
    leaving_seconds,
)
from slackwater.core.state.records import Slowness

from .test_placement import Scene


def test_teams_make_way_for_a_slow_worker_only_between_exchanges():
    scene = Scene(workers=4)
    teams = Teams(scene.cluster, scene.placement._backlogs)

    def members_after(seconds):
        for _ in range(2):
            scene.cluster.now += seconds / 2
            teams.reset()
        return [teams.least_loaded((team, 4)) for team in range(4)]

    assert members_after(0) == scene.workers
    scene.workers[0].slow = Slowness(1, 4, 1)
    assert members_after(RESTING_SECONDS) == scene.workers
    assert scene.workers[0] not in members_after(4 * RESTING_SECONDS)


def test_a_short_task_stays_in_its_team_if_moving_it_would_open_many_links():
    for workers, cost in (4, 0), (70, inf):
        scene = Scene(workers)
        task = scene.task(seconds=0.1, team=(0, workers))
        assert leaving_seconds(scene.cluster, task, *scene.workers[:2]) == cost
