"""Calls of one function share a job while they keep coming, so a single job may never end."""

import pytest
from scenarios.stage import Stage

from simulator import workloads
from slackwater.config.limits import MIB
from slackwater.protocol.clients import Submit


def share_one_job(client):
    change, jobs = client.change, []

    def change_as_a_call(message):
        if isinstance(message, Submit):
            jobs.append(message.job)
            message.job, message.job_steps = jobs[0], 0
        change(message)

    client.change = change_as_a_call


@pytest.mark.parametrize("is_one_job", [False, True])
@pytest.mark.parametrize(("rare", "size"), [(20, MIB // 2), (100, 1000)], ids=["backlog", "lane"])
def test_endless_calls_for_one_table_do_not_starve_another(rare, size, is_one_job):
    stage, ended = Stage(1), []

    def program(client):
        tables = [client.task("table", size=120 * MIB) for _ in range(2)]
        usual, other = yield from workloads.persist(client, tables)
        parts = [client.task("part", size=size) for _ in range(20)]
        yield from workloads.persist(client, parts)
        if is_one_job:
            share_one_job(client)

        def submit(table, count):
            inputs = ([parts[at % 20], table] for at in range(count))
            tasks = [client.task("score", each, seconds=0.1) for each in inputs]
            client.submit(tasks, tasks)
            return tasks

        yield from client.wait(submit(other, 40))
        pending, waiting = [submit(usual, 20) for _ in range(5)], []
        for turn in range(20):  # 40 s
            if turn == 3:
                waiting = submit(other, rare)
            yield from client.wait(pending.pop(0))
            pending.append(submit(usual, 20))
        ended.extend(task.key in stage.workers["w0"].machine.store.copies for task in waiting)
        yield from client.wait([*waiting, *pending[-1]])

    stage.play(program)
    assert ended == [True] * rare
