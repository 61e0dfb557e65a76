"""Teams of a two-hop exchange, as workers turn out to be slow or come to steal."""

from collections import Counter
from math import inf

import pytest

from slackwater.config.limits import LONGEST_RUN
from slackwater.core.scheduler.placement import stealing
from slackwater.core.scheduler.placement.teams import (
    RESTING_SECONDS,
    Teams,
    leaving_seconds,
)
from slackwater.core.scheduler.placement.tuning import MOST_BEHIND
from slackwater.core.state.records import DONE, Slowness

from .test_placement import Scene, sent


def test_teams_make_way_for_a_slow_worker_only_between_exchanges():
    scene = Scene(workers=4)
    teams = Teams(scene.cluster, scene.placement._backlogs)

    def members_after(seconds):
        for _ in range(2):
            scene.cluster.now += seconds / 2
            teams.reset()
        return [teams.member_for(scene.task(team=(team, 4))) for team in range(4)]

    assert members_after(0) == scene.workers
    scene.workers[0].slow = Slowness(1, 4, 1)
    assert members_after(RESTING_SECONDS) == scene.workers
    assert scene.workers[0] not in members_after(4 * RESTING_SECONDS)


def test_a_short_task_stays_in_its_team_if_moving_it_would_open_many_links():
    for workers, cost in (4, 0), (70, inf):
        scene = Scene(workers)
        task = scene.task(seconds=0.1, team=(0, workers))
        assert leaving_seconds(scene.cluster, task, *scene.workers[:2]) == cost


def sources(scene, groups, each):
    return [
        [scene.task(team=(0, 1), source_group=group + 1) for _ in range(each)]
        for group in range(groups)
    ]


def test_a_group_goes_to_one_site_and_the_next_to_a_site_that_is_free():
    scene = Scene(workers=80, machines=10)
    groups = sources(scene, 30, 24)
    scene.ready(*(task for group in groups for task in group))
    hosts = [{task.worker and task.worker.host for task in group} for group in groups]
    assert sorted(hosts[:10], key=min) == [{f"m{at}"} for at in range(10)]
    assert hosts[10:] == [{None}] * 20
    while busy := [sent(each)[0] for each in scene.workers[:8] if each.assigned]:
        made = Counter(task.worker.host for task in busy)
        for task in busy:
            scene.finish(task)
        assert made.keys() == {"m0"}
    assert all(task.state == DONE for group in groups[10:] for task in group)


def test_a_source_that_comes_late_joins_its_group():
    scene = Scene(workers=80, machines=10)
    (group,) = sources(scene, 1, 12)
    scene.ready(*group[:2])
    scene.ready(*group[2:])
    makers = {task.worker for task in group}
    assert len(makers) == 8 and len({worker.host for worker in makers}) == 1


def test_a_group_is_regrouped_at_the_site_that_has_most_of_its_blocks():
    scene = Scene(workers=80, machines=10)
    blocks = [scene.result(scene.workers[at], 1 << 20) for at in (3, 17, 18, 23, 70)]
    section = scene.task(*blocks).result
    options = {"source_group": 1, "regroups": True}
    tasks = scene.ready(*(scene.task(section, team=(team, 8), **options) for team in range(8)))
    assert [task.worker for task in tasks] == scene.workers[16:24]


def test_a_site_takes_no_group_while_one_member_has_much_to_regroup():
    scene = Scene(workers=80, machines=10)
    lagging = scene.workers[0]
    block = scene.result(lagging, 1 << 20)
    earlier = scene.ready(
        *(scene.task(block, team=(0, 8), source_group=99) for _ in range(MOST_BEHIND + 4))
    )
    groups = sources(scene, 10, 24)
    scene.ready(*(task for group in groups for task in group))
    hosts = {task.worker and task.worker.host for group in groups for task in group}
    assert hosts == {None, *(f"m{at}" for at in range(1, 10))}
    for task in earlier:
        scene.finish(task)
    assert {task.worker.host for task in groups[-1]} == {"m0"}


@pytest.mark.parametrize("are_groups", [True, False])
def test_what_a_slow_client_sends_goes_to_each_machine_in_turn(are_groups):
    scene, hosts = Scene(workers=80, machines=10), Counter()
    for at in range(20):
        place = {"team": (0, 1), "source_group": at + 1} if are_groups else {}
        tasks = [scene.task(**place) for _ in range(8 if are_groups else 8 * LONGEST_RUN)]
        tasks[0].group.job.declared = 1_000_000
        scene.ready(*tasks)
        while running := [task for worker in scene.workers for task in sent(worker)]:
            hosts.update(task.worker.host for task in running)
            for task in running:
                scene.finish(task)
    assert len(hosts) == 10 and max(hosts.values()) <= 2 * min(hosts.values())


def test_no_thief_is_sought_for_a_task_that_gathers_while_its_model_comes(monkeypatch):
    scene = Scene(workers=2)
    victim, thief = scene.workers
    model, section = scene.result(thief, 1 << 30), scene.task().result
    model.hot, section.task.exchange = True, object()
    scene.placement.adopt(scene.task(model, section), victim)
    victim.incoming[model.key] = model.size
    compared = []
    monkeypatch.setattr(stealing, "ending", lambda *given: compared.append(given) or 0.0)
    for _ in range(2):
        scene.placement._stealing.relieve_receivers()
        scene.cluster.now += 60
    assert scene.placement._stealing._awaited and not compared


def test_sites_that_have_a_hot_table_leave_groups_to_much_emptier_ones():
    scene = Scene(workers=80, machines=10)
    table = scene.result(scene.workers[0], 1 << 20)
    table.hot = True
    for at in range(40):
        place = {"team": (0, 1), "source_group": at + 1}
        scene.ready(*(scene.task(table, seconds=0.001, **place) for _ in range(8)))
        while running := [task for worker in scene.workers for task in sent(worker)]:
            for task in running:
                if table.key not in task.worker.held:
                    scene.cluster.record(table, task.worker, 1)
                scene.result(task.worker, 64 << 20)
                scene.finish(task)
        scene.placement.tick()
    assert max(worker.load for worker in scene.workers) < 1
