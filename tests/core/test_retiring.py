"""`retire` succeeds only for a worker that can be switched off."""

from core.desk import Desk

from slackwater.core.scheduler.events import Closed
from slackwater.protocol import workers


def test_a_restarted_scheduler_tells_a_drained_worker_from_a_lost_one():
    desk = Desk()
    for number, name in enumerate(["drained", "lost", "staying"]):
        desk.worker(name, process=number)
    desk.client(1).pose("retire", workers=["drained"])
    desk.wait(0.2)
    assert desk.heard("drained", workers.Stop)
    ann = desk.restarted().client(1)
    assert not ann.ask("retire", workers=["tcp://drained:1"], missing_ok=True).error
    assert "lost before" in ann.ask("retire", workers=["lost:1"], missing_ok=True).error


def test_a_worker_that_dies_while_it_is_drained_is_not_called_retired():
    desk = Desk()
    desk.worker("a", process=1)
    ann = desk.client(1)
    ann.submit()
    desk.worker("b", process=2)
    request = ann.pose("retire", workers=["a"])
    desk.handle(Closed("a"))
    desk.wait(0.2)
    assert (
        ann.answer(request).error
        == "a was lost before it had been drained; it will be if it returns"
    )
