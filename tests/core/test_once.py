"""A task that is marked `once`, and whose worker is lost."""

from slackwater.core.scheduler.base.events import Closed, ProcessEnded
from slackwater.protocol.clients import Options, Retry
from slackwater.protocol.coordination import Process
from tests.core.desk import Desk


def test_its_error_waits_for_no_free_slot():
    desk, process = Desk(), Process("machine", 1, 0)
    desk.worker("lost", identity=process)
    key = (ann := desk.client(1)).submit(options=Options(once=True, workers=["lost", "busy"]))
    desk.worker("busy", process=2)
    ann.batch(*[ann.spec(options=Options(workers=["busy"], priority=9)) for _ in range(30)])
    desk.handle(Closed("lost"))
    desk.wait(5)
    desk.handle(ProcessEnded(process))
    desk.wait(30)
    assert "may have begun on a worker that was lost" in desk.cluster.result(key).error.text


def test_it_outlasts_a_link_that_breaks_as_it_is_sent_to_an_idle_worker():
    desk = Desk()
    desk.worker("a")
    key = desk.client(1).submit(options=Options(once=True))
    desk.worker("b", process=2)
    desk.handle(Closed("a"))
    desk.wait(0.5)
    desk.worker("a")
    desk.wait(1)
    assert desk.cluster.result(key).error is None


def test_one_that_is_found_running_after_a_retry_is_known_to_have_begun():
    desk, process = Desk(), Process("machine", 1, 0)
    desk.worker("a", identity=process)
    key = (ann := desk.client(1)).submit(options=Options(once=True))
    desk.worker("b", process=2)
    desk.handle(Closed("a"))
    desk.wait(desk.cluster.settings.longest_outage + 30)
    assert desk.cluster.result(key).error is not None
    desk.handle(Closed("b"))
    ann.change(Retry, [key])
    desk.worker("a", identity=process, running=[key])
    desk.wait(1)
    assert desk.cluster.result(key).error is None and not desk.cluster.workers["a"].strays
    desk.worker("b", process=2)
    desk.handle(Closed("a"))
    desk.handle(ProcessEnded(process))
    desk.wait(30)
    assert "may have begun on a worker that was lost" in desk.cluster.result(key).error.text
