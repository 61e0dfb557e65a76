"""An exchange's tasks leave a worker that can't get to them."""

from slackwater.core.scheduler.base.tuning import FAILED_RELAY_SECONDS
from slackwater.protocol import exchanges, workers
from tests.core import graph_rig
from tests.core.test_placement import Scene, sent


def behind_a_long_task():
    scene = Scene(workers=70)
    (long,) = scene.ready(scene.task(group="train", seconds=0.1, client=scene.client("bob")))
    return scene, long.worker, (scene.workers.index(long.worker), 70)


def test_a_teams_task_is_not_dealt_to_a_worker_that_is_busy_with_a_long_task():
    scene, busy, team = behind_a_long_task()
    scene.cluster.now += 10
    (task,) = scene.ready(scene.task(seconds=0.1, team=team))
    assert task.worker not in (busy, None)


def test_a_teams_tasks_are_taken_back_once_the_task_before_them_proves_long():
    scene, busy, team = behind_a_long_task()
    tasks = scene.ready(*(scene.task(seconds=0.1, team=team) for _ in range(5)))
    assert {task.worker for task in tasks} == {busy}
    scene.cluster.now += 10
    scene.placement.tick()
    scene.dispatch()
    recalled = [key for each in graph_rig.sent(busy, workers.Recall) for key in each.keys]
    assert recalled == [task.key for task in sent(busy)[1:]] != []
    assert all(task.worker is not busy or task.key in recalled for task in tasks)


def test_a_worker_that_can_gather_nothing_is_told_to_give_up():
    rig = graph_rig.Rig("a", "b")
    section = rig.submit(rig.made(on="a"), sections=[0])
    holder, deaf = rig.cluster.workers.values()
    (asked,) = graph_rig.sent(holder, exchanges.MeasureSections)
    rig.say(holder, exchanges.SectionSizes(asked.exchange, asked.round, (64).to_bytes(8, "little")))
    rig.submit(section, on="b")
    for _ in range(int(FAILED_RELAY_SECONDS) + 1):
        assert not deaf.shunned
        rig.say(deaf, workers.Locate(section.key, section.checksum, holder.address))
        rig.pass_time(1)
    assert deaf.shunned and graph_rig.sent(deaf, workers.Source)[-1].address is None
