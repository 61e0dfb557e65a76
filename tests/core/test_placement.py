"""Where tasks go, by example. The test plays the rest of the scheduler, and the workers."""

from collections import Counter
from itertools import count
from unittest.mock import ANY

from slackwater.config.limits import GIB, LONGEST_RUN, MIB
from slackwater.config.settings import SchedulerSettings
from slackwater.core.scheduler.placement import tuning
from slackwater.core.scheduler.placement.dispatch import Placement
from slackwater.core.scheduler.placement.locality import mark_much_used
from slackwater.core.scheduler.placement.tuning import HOT_USES
from slackwater.core.scheduler.placement.turns import Turns
from slackwater.core.state import records
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Batch, Group, Job, Session, Worker
from slackwater.protocol.clients import Options
from slackwater.protocol.views import GroupReport
from slackwater.protocol.workers import Health, Recall


class Scene:
    def __init__(self, workers=2, slots=1, machines=1):
        self.cluster = Cluster(SchedulerSettings(), now=0.0)
        self.placement = Placement(self.cluster, by_memory=True)
        self.keys, self.groups, self.urgent = count(1), {}, []
        self.ann = self.client("ann")
        self.workers = [self.join(f"m{n * machines // workers}", slots) for n in range(workers)]
        self.dispatch()

    def join(self, host, slots):
        cluster = self.cluster
        name = f"w{len(cluster.workers):02}"
        worker = Worker(name, name, host, 0, slots, 2 * GIB, {}, Health(room=GIB))
        cluster.workers[name] = worker
        cluster.hosts[host] += 1
        cluster.slots += slots
        cluster.room += GIB
        self.placement.opened(worker)
        return worker

    def client(self, user, weight=1.0):
        session = Session(next(self.keys), user, principal=self.cluster.users.named(user))
        session.principal.weight = weight
        return session

    def task(self, *inputs, group="f", seconds=1.0, size=0, client=None, **options):
        """A new task that is waiting. `seconds` and `size` are what its group is known for."""
        client = client or self.ann
        if (client, group) not in self.groups:
            job = Job("job", 1, "job", client, 0.0, 0)
            self.groups[client, group] = Group(job, client, GroupReport(group))
        kind, key = self.groups[client, group], next(self.keys)
        kind.seconds, kind.size, kind.last_key = seconds, size, key
        kind.live += 1
        kind.job.active += 1
        client.tasks += 1
        options = Options(**options) if options else None
        task = records.make_task(key, f"{group}-{key}", kind, Batch(key), inputs, b"", options)
        self.cluster.tasks[key] = task
        for each in inputs:
            each.refs += 1
            each.dependents = [*(each.dependents or ()), task]
        return task

    def result(self, worker, size, group="data"):
        task = self.task(group=group)
        task.state, task.result.ready, task.result.size = records.DONE, True, size
        self.cluster.record(task.result, worker, 1)
        return task.result

    def ready(self, *tasks):
        for task in tasks:
            task.state = records.QUEUED
        self.placement.add(list(tasks))
        self.dispatch()
        return list(tasks)

    def finish(self, task):
        self.placement.remove(task)
        task.state = records.DONE
        self.dispatch()

    def dispatch(self):
        for task, _, urgent in self.placement.assignments():
            task.state = records.RUNNING
            self.urgent += [task] * urgent

    def steal(self):
        self.placement.steal()
        self.dispatch()


def sent(worker):
    return list(worker.assigned.values())


def test_placement_assigns_a_task_but_leaves_its_state_to_the_caller():
    scene = Scene(workers=1)
    task = scene.task()
    task.state = records.QUEUED
    scene.placement.add([task])
    assert scene.placement.assignments() == [(task, scene.workers[0], False)]
    assert task.state == records.QUEUED
    assert scene.placement.assignments() == []
    scene.placement.remove(task)
    assert not (scene.placement._shares.active or scene.placement._lanes) and task.worker is None


def test_a_task_goes_to_the_worker_that_holds_most_of_its_inputs():
    scene = Scene()
    one, other = scene.workers
    inputs = scene.result(one, 3 * MIB), scene.result(other, 2 * MIB), scene.result(other, 2 * MIB)
    (task,) = scene.ready(scene.task(*inputs))
    assert task.worker is other


def test_a_tiny_input_is_not_worth_waiting_for():
    scene = Scene()
    busy, idle = scene.workers
    scene.ready(scene.task(workers=[busy.name]))
    (task,) = scene.ready(scene.task(scene.result(busy, 100)))
    assert task.worker is idle


def test_a_hot_input_is_copied_to_its_tasks_and_does_not_draw_them():
    scene = Scene()
    one, other = scene.workers
    table = scene.result(one, 100 * MIB, group="table")
    tasks = [scene.task(scene.result(other, MIB), table) for _ in range(HOT_USES)]
    mark_much_used(scene.cluster, [table])
    assert table.hot
    assert scene.ready(tasks[0])[0].worker is other


def test_partitions_that_many_rounds_read_are_not_hot_until_a_crowd_is_ready_for_one():
    scene = Scene()
    parts = [scene.result(scene.workers[0], MIB) for _ in range(10)]
    rounds = [[scene.task(part) for part in parts] for _ in range(100)]
    mark_much_used(scene.cluster, parts)
    assert not any(part.hot for part in parts)
    scene.ready(*(tasks[0] for tasks in rounds))
    assert [part.hot for part in parts] == [True] + [False] * 9


def test_workers_take_runs_of_neighbours_in_proportion_to_their_slots():
    scene = Scene(workers=0)
    small, large = scene.join("m", slots=1), scene.join("m", slots=3)
    scene.dispatch()
    tasks = scene.ready(*(scene.task() for _ in range(40)))
    assert [task.worker for task in tasks] == [small] * 10 + [large] * 30


def test_a_few_tasks_are_spread_over_workers_with_many_slots():
    scene = Scene(workers=4, slots=8)
    scene.ready(*(scene.task() for _ in range(8)))
    assert [len(sent(worker)) for worker in scene.workers] == [2, 2, 2, 2]


def test_a_window_is_deeper_for_shorter_tasks():
    for seconds, depth in (1.0, 2), (0.011, 7), (1e-6, 1 + tuning.MOST_QUEUED):
        scene = Scene(workers=1, slots=2)
        scene.ready(*(scene.task(seconds=seconds) for _ in range(300)))
        assert len(sent(scene.workers[0])) == 2 * depth


def test_quick_tasks_need_not_drain_before_an_untimed_one_is_sent():
    scene = Scene(workers=1, slots=2)
    quick = scene.ready(*(scene.task(seconds=1e-6, size=8) for _ in range(100)))
    untimed = scene.ready(*(scene.task(group="new") for _ in range(10)))
    assert sent(scene.workers[0]) == [*quick, *untimed[:3]]


def test_a_window_is_shallower_for_larger_results():
    for size, tasks in (MIB, 42), (16 * MIB, 10), (GIB, 8):
        scene = Scene(workers=1, slots=6)
        scene.cluster.room = 0  # so that none is paced
        scene.ready(*(scene.task(seconds=0.011, size=size) for _ in range(100)))
        assert len(sent(scene.workers[0])) == tasks


def test_priority_comes_before_the_graphs_order_and_cancelled_tasks_are_skipped():
    scene = Scene(workers=1)
    first, second, cancelled, fourth = scene.ready(*(scene.task() for _ in range(4)))
    (important,) = scene.ready(scene.task(priority=1))
    scene.placement.remove(cancelled)
    cancelled.state = records.FAILED
    scene.finish(first)
    assert sent(scene.workers[0]) == [second, important]
    scene.finish(second)
    assert sent(scene.workers[0]) == [important, fourth]


def test_holders_with_many_slots_keep_a_lane_that_one_slot_would_have_to_share():
    for slots, shared in (1, True), (32, False):
        scene = Scene(workers=2, slots=slots)
        holder, other = scene.workers
        table = scene.result(holder, 2 * GIB)
        scene.ready(*(scene.task(table, seconds=0.5) for _ in range(64)))
        assert bool(sent(other)) == shared


def test_a_task_that_names_a_worker_is_parked_until_that_worker_opens():
    scene = Scene(workers=1)
    strict, lenient = scene.ready(
        scene.task(workers=["w01"]), scene.task(workers=["w01"], allow_other_workers=True)
    )
    assert scene.placement.parked() == [strict]
    assert lenient.worker is scene.workers[0]
    named = scene.join("m", slots=1)
    scene.dispatch()
    assert sent(named) == [strict]


def test_set_up_goes_at_once_even_to_a_paused_worker():
    scene = Scene(workers=1)
    (worker,) = scene.workers
    worker.open = False
    (task,) = scene.ready(scene.task(workers=[worker.name], sets_up=True))
    assert sent(worker) == scene.urgent == [task]


def test_a_paused_worker_keeps_its_backlog_and_a_retiring_one_gives_it_up():
    scene = Scene(workers=1)
    (worker,) = scene.workers
    tasks = scene.ready(*(scene.task(scene.result(worker, MIB)) for _ in range(5)))
    worker.open = False
    assert scene.placement.closed(worker) == []
    worker.retiring = True
    assert scene.placement.closed(worker) == tasks[2:]


def test_a_team_keeps_to_one_machine_and_uses_all_its_workers():
    scene = Scene(workers=6, machines=2)
    tasks = scene.ready(*(scene.task(team=(1, 2)) for _ in range(12)))
    assert Counter(task.worker for task in tasks) == dict.fromkeys(scene.workers[3:], 4)


def test_an_idle_worker_steals_the_far_end_of_a_backlog_if_copying_is_quicker_than_waiting():
    for size, stolen in (MIB, 4), (8 * GIB, 0):
        scene = Scene()
        victim, thief = scene.workers
        tasks = scene.ready(*(scene.task(scene.result(victim, size)) for _ in range(10)))
        scene.steal()
        assert [task.worker for task in tasks] == [victim] * (10 - stolen) + [thief] * stolen


def test_a_task_that_was_sent_but_has_not_started_is_recalled_for_its_thief():
    scene = Scene()
    victim, thief = scene.workers
    _, waiting = scene.ready(*(scene.task(scene.result(victim, MIB)) for _ in range(2)))
    scene.steal()
    assert victim.outbox == [Recall([waiting.key], runs=ANY)]
    scene.placement.remove(waiting)
    scene.ready(waiting)
    assert sent(thief) == [waiting]


def full_worker_and_straggler():
    scene = Scene()
    worker, other = scene.workers
    (straggler,) = scene.ready(scene.task(workers=[other.name], group="slow"))
    scene.task(*(scene.result(worker, 100 * MIB) for _ in range(8)), group="sum")
    (later,) = scene.ready(scene.task(size=100 * MIB, seconds=0.01, workers=[worker.name]))
    return scene, worker, later, straggler


def test_a_full_worker_waits_for_earlier_tasks_to_use_its_results_but_not_for_ever():
    scene, worker, later, _ = full_worker_and_straggler()
    for seconds, tasks in (2, []), (60, [later]):
        scene.cluster.now += seconds
        scene.dispatch()
        assert sent(worker) == tasks


def test_a_full_worker_stops_waiting_once_nothing_runs_that_could_free_its_memory():
    scene, worker, later, straggler = full_worker_and_straggler()
    scene.finish(straggler)
    for _ in range(2):
        scene.cluster.now += 0.1
        scene.dispatch()
    assert sent(worker) == [later]


def test_tasks_that_others_wait_for_pass_a_window_that_is_full_of_shallower_ones():
    scene = Scene(workers=1)
    (worker,) = scene.workers
    parents = scene.ready(*(scene.task() for _ in range(100)))
    inner = scene.client("ann")
    children = scene.ready(*(scene.task(client=inner, depth=1) for _ in range(100)))
    (grandchild,) = scene.ready(scene.task(client=inner, depth=2))
    assert grandchild in sent(worker)
    scene.finish(grandchild)
    for child in children:
        assert child in sent(worker)
        scene.finish(child)
    assert sent(worker) == parents[:2]


def run_oldest(scene, rounds):
    """Finishes the oldest task of each worker, again and again. Returns whose they were."""
    finished = []
    for _ in range(rounds):
        for worker in scene.workers:
            finished.append(sent(worker)[0].group.session)
            scene.finish(sent(worker)[0])
    return finished


def test_slots_are_shared_by_user_and_weight_however_many_clients_each_has():
    scene = Scene(workers=8)
    for client in [scene.client("bob") for _ in range(50)] + [scene.client("night", weight=3)]:
        tasks = 1_000 if client.user == "night" else 20
        scene.ready(*(scene.task(client=client) for _ in range(tasks)))
    run_oldest(scene, 10)
    finished = Counter(client.user for client in run_oldest(scene, 50))
    assert 2.5 < finished["night"] / finished["bob"] < 3.5


def test_a_users_clients_share_that_users_slots():
    scene = Scene(workers=4)
    clients = scene.ann, scene.client("ann")
    for client in clients:
        scene.ready(*(scene.task(client=client) for _ in range(400)))
    finished = Counter(run_oldest(scene, 50))
    assert all(80 < finished[client] < 120 for client in clients)


def test_a_small_job_goes_ahead_of_a_large_one_even_of_the_same_user():
    scene = Scene()
    scene.ready(*(scene.task() for _ in range(100)))
    small = [scene.task(client=scene.client(user)) for user in ("ann", "bob")]
    scene.ready(*small)
    assert scene.urgent == small


def test_a_large_job_that_resumes_does_not_bury_one_worker_in_urgent_tasks():
    scene = Scene(workers=8)
    bob = scene.client("bob")
    scene.ready(*(scene.task(client=bob) for _ in range(100)))
    parts = [scene.result(scene.workers[0], MIB) for _ in range(40)]
    scene.ready(*(scene.task(part, seconds=0.15) for part in parts))
    assert len(scene.urgent) == 2


def test_opening_more_clients_gains_a_user_no_more_urgent_tasks():
    scene = Scene()
    scene.ready(*(scene.task() for _ in range(100)))
    scene.ready(*(scene.task(client=scene.client("bob")) for _ in range(50)))
    assert 0 < len(scene.urgent) <= 2 * scene.cluster.slots


def test_workers_are_filled_in_the_order_that_they_asked_when_there_are_too_many():
    turns, many = Turns(), tuning.WORKERS_AT_ONCE + 2 * tuning.WORKERS_WHEN_BEHIND
    served = list(turns.admit(dict.fromkeys(range(many)), 0.0, behind=True))
    assert len(served) == tuning.WORKERS_WHEN_BEHIND
    assert turns.longest_wait(1.0) == 1.0
    for asking in ([0, many - 1], []):
        served += turns.admit(dict.fromkeys(asking), 1.0, behind=False)
    assert served == [*range(many), 0] and not turns


def crowded_scene(users=40):
    """Every slot and window is taken by users with large jobs."""
    scene = Scene(workers=0)
    for number in range(users):
        client = scene.client(f"user-{number}")
        scene.ready(*(scene.task(client=client) for _ in range(tuning.BURSTING_JOB + 1)))
    scene.workers = [scene.join("m0", 2) for _ in range(users)]
    scene.dispatch()
    return scene


def finish_one_on_each(scene):
    for worker in scene.workers:
        scene.finish(sent(worker)[0])


def test_among_many_users_a_large_job_has_no_burst_and_keeps_to_a_few_workers():
    scene = crowded_scene()
    tasks = scene.ready(*(scene.task() for _ in range(tuning.BURSTING_JOB + 1)))
    assert 0 < len(scene.urgent) < tuning.LEAST_BURST  # only its share of the slots
    for _ in range(12):
        finish_one_on_each(scene)
        scene.placement.tick()
    queued = [task.worker for task in tasks if task.worker and task.state == records.QUEUED]
    assert len(queued) > 0.9 * LONGEST_RUN * len(set(queued)) > 0


def test_a_new_user_is_in_the_next_sample_of_lanes_however_many_wait():
    scene = crowded_scene()
    lanes, task = scene.placement._lanes, scene.task()
    lanes.add(task, share := scene.placement._shares.of(task))
    assert share in lanes.next_in_turn()


def reads_before_a_teams_tasks(workers):
    """The first worker has six reads of a large table, and then tasks that can't leave it."""
    scene = Scene(workers, machines=workers)
    victim = scene.workers[0]
    table = scene.result(victim, GIB // 2)
    scene.cluster.mark_hot(table)
    reads = [scene.task(table, group="read") for _ in range(6)]
    totals = [scene.task(group="total", team=(0, workers)) for _ in range(3)]
    totals[0].group.job.declared = 100  # so its teams' parts may be yet to arrive
    for task in [*reads, *totals]:
        task.state = records.QUEUED
        scene.placement._backlogs.add(task, scene.placement._shares.of(task), victim)
    scene.dispatch()
    return scene, table, reads


def test_reads_are_stolen_though_tasks_that_cannot_move_queue_after_them():
    scene, table, reads = reads_before_a_teams_tasks(2)
    scene.cluster.record(table, thief := scene.workers[1], 2)
    scene.steal()
    assert [each.worker is thief for each in reads] == [False] * 4 + [True] * 2


def test_thieves_that_lack_a_hot_input_do_not_keep_its_holders_from_stealing():
    scene, table, reads = reads_before_a_teams_tasks(8)
    scene.cluster.network_rate = 50e6
    scene.cluster.record(table, thief := list(scene.placement._backlogs.idle)[-1], 2)
    scene.steal()
    assert {each.worker for each in reads} == {scene.workers[0], thief}


def test_a_lost_workers_task_goes_to_the_youngest_idle_worker():
    scene = Scene(workers=4)
    (task,) = scene.ready(scene.task())
    oldest = task.worker
    task.sent_to = oldest.process = 7
    scene.placement.remove(task)
    oldest.alive = oldest.open = False
    scene.placement.closed(oldest)
    assert scene.ready(task)[0].worker is scene.workers[-1]


def test_a_task_is_recalled_from_behind_a_stuck_one_that_was_sent_after_it():
    """A worker runs the lower key first."""
    scene = Scene(workers=1)
    (worker,) = scene.workers
    stuck, passed = (scene.task(scene.result(worker, MIB)) for _ in range(2))
    scene.ready(passed), scene.ready(stuck)
    assert sent(worker) == [passed, stuck]
    stuck.group.longest, scene.cluster.now = 1.0, 1000.0
    scene.placement.tick()
    assert worker.outbox == [Recall([passed.key, stuck.key], runs=ANY)]
