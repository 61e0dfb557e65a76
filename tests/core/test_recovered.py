"""A worker that was judged slow, and whose verdict lapses while it has nothing to do."""

from slackwater.protocol.clients import Options
from slackwater.protocol.workers import Run

from .desk import Desk


def test_it_is_offered_work_again():
    desk, names = Desk(), "abc"
    for name in names:
        desk.worker(name)
    client, cluster = desk.client(1), desk.cluster
    client.submit(options=Options(workers=["absent"]))  # a verdict lasts only while its group does
    (group,), worker = cluster.groups.values(), cluster.workers["a"]
    group.report.tasks, group.seconds = 100, 0.01
    cluster.speeds.timed(worker, group, 1.0)
    desk.wait(1)
    assert worker.slow
    desk.wait(5)
    assert not worker.slow
    client.batch(*(client.spec() for _ in names), job=1)
    desk.wait(1)
    assert [len(desk.heard(name, Run)) for name in names] == [1, 1, 1]
