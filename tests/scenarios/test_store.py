"""The store's faults, on a fake clock. The published result differs in every run."""

import pytest

from simulator import Violation
from simulator.faults import Faults
from simulator.outside import Place, Query, Upload
from simulator.store import URL, Store
from simulator.work import Habits
from simulator.world import Pace, World
from slackwater.config.limits import MIB
from slackwater.config.settings import SchedulerSettings
from slackwater.core.scheduler.tasks import generations
from slackwater.protocol.base import Cause
from slackwater.protocol.clients import Contain, Publish, Unpublish


def run(program, deed=None):
    world = World(1, SchedulerSettings(store=URL, saved_per_user=0), Pace(scheduler_tick=0.125))
    world.add_worker("a")

    def user(client):
        task = client.task("draw", size=40 * MIB, habits=Habits(unstable=True))
        task.deed = deed
        client.submit([task], want=[task])
        yield from client.collect([task])
        client.change(Publish(0, "draw", [task.key], b"", True))
        yield from program(world, client, task)
        client.change(Unpublish(0, "draw"))

    world.add_client(user)
    world.run()
    world.settle()
    return world


def until(client, condition):
    while not condition():
        yield from client.sleep(0.02)


def replace_worker(world, client):
    yield from until(client, lambda: world.scheduler.machine.cluster.objects.count)
    yield from client.sleep(1)
    assert world.scheduler.machine.reports.demand.wanted_workers() == 0
    Faults(world).crash("a", 0.1)
    yield from client.sleep(1)


@pytest.mark.parametrize("restarts", [False, True])
def test_an_outage_costs_only_time(restarts):
    def program(world, client, task):
        yield from replace_worker(world, client)
        world.store.fail(100)
        if restarts:
            world.after(50, Faults(world).crash, "scheduler", 1)
        client.submit([total := client.task("sum", [task])], want=[total])
        assert (yield from client.collect([total])) is None

    run(program)


def test_a_long_outage_is_named_and_its_failure_is_taken_back():
    def program(world, client, task):
        yield from replace_worker(world, client)
        world.store.fail(300)
        assert "the store" in (yield from client.collect([task])).text
        yield from client.sleep(150)
        assert (yield from client.collect([task])) is None

    run(program)


def test_a_task_with_an_effect_does_not_run_again_for_an_outage():
    def program(world, client, task):
        yield from replace_worker(world, client)
        written = dict(place.entries)
        world.store.fail(100)
        assert (yield from client.collect([task])) is None
        assert place.entries == written

    run(program, Upload(place := Place()))


def test_such_a_task_runs_again_once_its_object_proves_lost():
    def program(world, client, task):
        yield from replace_worker(world, client)
        written = dict(place.entries)
        world.store.fail(100)
        world.store.harm(1.0, removes=True)
        yield from client.collect([task])
        assert (task.runs, place.entries) == (2, written)

    run(program, Upload(place := Place()))


def need_a_changed_source_again(world, client, source):
    part, report = (client.task(name, [source], 40 * MIB) for name in ("part", "report"))
    client.submit([part, report], want=[part, report])
    client.change(Publish(0, "draw", [part.key], b"", True))
    client.release([source])
    yield from client.wait([part, report])
    yield from client.sleep(5)
    Faults(world).crash("a", 0.1)
    yield from client.sleep(1)
    assert (yield from client.collect([report])).cause is Cause.DIVERGED
    assert (yield from client.collect([part])) is None


def test_a_dataset_outlasts_a_second_run_of_its_source(monkeypatch):
    run(need_a_changed_source_again, Query())
    monkeypatch.setattr(generations, "_is_held", lambda _: False)
    with pytest.raises(Violation, match="which is held"):
        run(need_a_changed_source_again, Query())


def test_the_futures_in_a_published_value_are_stored_too():
    def program(world, client, task):
        client.submit([inner := client.task("inner", size=MIB)], want=[inner])
        client.change(Contain(0, task.key, [inner.key]))
        yield from client.sleep(5)
        assert len(world.store.objects) == 2

    run(program)


def test_what_a_copy_of_the_store_lacks_is_written_again():
    def program(world, client, task):
        yield from client.sleep(5)
        world.store.harm(1.0, removes=True)
        world.settings = SchedulerSettings(store=f"{URL}-copy")
        Faults(world).crash("scheduler", 1)
        yield from client.sleep(15)
        assert list(world.store.objects.values()) == [True]

    run(program)


def test_a_failed_write_is_tried_again_where_missing_objects_are_forbidden(monkeypatch):
    def end(store, errand, answer, as_usual=Store._end):
        if errand.verb == "check" and errand.object.name not in store.objects:
            return answer("403", False)
        return as_usual(store, errand, answer)

    def program(world, client, task):
        world.store.fail(3)
        yield from client.sleep(15)
        assert list(world.store.objects.values()) == [True]

    monkeypatch.setattr(Store, "_end", end)
    run(program)


def test_an_emptied_store_is_not_waited_for():
    def program(world, client, task):
        yield from replace_worker(world, client)
        world.store.harm(1.0, removes=True)
        assert (yield from client.collect([task])).cause is Cause.DIVERGED
        assert world.clock.now < 10

    run(program)


def test_an_object_stays_while_its_result_waits_to_be_released():
    def program(world, client, task):
        yield from replace_worker(world, client)
        machine = world.scheduler.machine
        result, objects = machine.cluster.result(task.key), machine.cluster.objects
        refs, result.refs = result.refs, 0
        machine.engine.storing.upkeep.look_at(objects.by_key[task.key], may_delete=True)
        result.refs = refs
        assert objects.of(result)

    run(program)


def test_a_failing_store_takes_no_last_copy():
    def program(world, client, task):
        yield from until(client, lambda: world.scheduler.machine.cluster.objects.count)
        world.store.fail(60)
        assert (yield from client.ask("retire", workers=["a"])).error
        assert task.key in world.workers["a"].machine.store.copies

    run(program)


@pytest.mark.parametrize("restarts", [False, True])
def test_what_a_thawed_worker_writes_late_is_deleted_again(restarts):
    def program(world, client, task):
        yield from until(client, lambda: world.store.objects)
        world.add_worker("b")  # or no silence would count
        Faults(world).freeze("a", 45)
        client.change(Unpublish(0, "draw"))
        client.release([task])
        yield from until(client, lambda: not world.store.objects)
        if restarts:
            Faults(world).crash("scheduler", 1)
        yield from until(client, lambda: world.store.objects)

    assert not run(program).store.objects


@pytest.mark.parametrize("literal", [False, True])
def test_no_worker_is_wanted_for_what_the_state_folder_has(literal):
    def program(world, client, task):
        small = client.task("mean", size=literal * MIB, literal=literal)
        client.submit([small], want=[small])
        yield from client.collect([small])
        client.change(Publish(0, "mean", [small.key], b"", True))
        client.submit([user := client.task("use", [small])], want=[user])
        yield from client.collect([user])
        client.release([user])
        yield from client.sleep(10)
        assert small.key in world.workers["a"].machine.store.copies
        assert world.scheduler.machine.reports.demand.wanted_workers() == 0
        client.change(Unpublish(0, "mean"))

    run(program)


def test_another_worker_writes_for_one_without_the_mount(monkeypatch):
    def carry_out(store, process, errand, answer, real=Store.run):
        if process in unmounted:
            return process.after(0.02, answer, "it is not there", False)
        real(store, process, errand, answer)

    def program(world, client, task):
        unmounted.append(world.workers["a"])
        world.add_worker("b")
        client.submit([plain := client.task("plain", [task], size=40 * MIB)], want=[plain])
        client.change(Publish(0, "plain", [plain.key], b"", True))
        yield from client.sleep(20)
        assert world.scheduler.machine.cluster.objects.count == 2
        client.change(Unpublish(0, "plain"))

    unmounted = []
    monkeypatch.setattr(Store, "run", carry_out)
    run(program)
