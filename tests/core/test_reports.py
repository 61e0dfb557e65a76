"""What a worker repeats on a new link, and when it may forget that."""

from slackwater.client.session.output import Printer
from slackwater.core.scheduler.base.events import Closed, WorkerSpoke
from slackwater.core.worker import events, printing, reports
from slackwater.protocol import prints
from slackwater.protocol.base import Cause, Failure, Output, ScriptEnded
from slackwater.protocol.slots import Raised
from slackwater.protocol.tasks import Erred, Recorded
from tests.core.desk import Desk
from tests.core.test_admission import Busy


def test_finishes_are_kept_and_no_task_starts_until_they_are_on_record(monkeypatch):
    monkeypatch.setattr(reports, "RECENT_RESULTS", 1)
    monkeypatch.setattr(reports, "MOST_UNRECORDED_BYTES", 3 * reports.REPORT_BYTES)
    node = Busy(slots=1)
    for key in (1, 2, 3):
        node.run(key), node.finishes(0)
    node.take(Recorded)
    node.connect(scheduler=2)
    assert [each.key for each in node.greeting[-1].reports] == [1, 2, 3]
    node.run(4)
    assert not node.running
    node.tell(*node.take(Recorded))
    assert node.running == [4]
    node.connect(scheduler=3)
    assert [each.key for each in node.greeting[-1].reports] == [3]


def test_an_error_is_repeated_until_it_is_on_record():
    node = Busy(slots=1)
    node.run(1, number=7)
    node.says(0, Raised(Failure(Cause.RAISED, "ValueError")))
    sent = node.take(Erred)
    node.connect(scheduler=1)
    assert node.greeting[-1].erred == [(1, 7)] and node.take(Erred) == sent
    node.tell(node.take(Recorded)[-1])
    node.connect(scheduler=1)
    assert not (node.greeting[-1].erred or node.take(Erred))


def shown(outputs, capsys):
    printer = Printer()
    for each in outputs:
        printer.show(each)
    printer.close()
    printer._thread.join()
    return tuple(capsys.readouterr())


def test_prints_outlast_a_broken_link_and_are_shown_once(capsys):
    node = Busy(slots=1)
    node.run(1)
    node.says(0, Output(1, "stdout", "a"), Output(1, "stdout", "b"))
    arrived = node.take(Output)[:1]
    node.connect(scheduler=2)
    node.says(0, Output(1, "stdout", "c"))
    assert shown(arrived + node.take(Output), capsys) == ("abc", "")


def test_a_gap_in_the_prints_is_marked(capsys, monkeypatch):
    monkeypatch.setattr(prints, "MOST_BYTES", prints.MESSAGE_BYTES + 1)
    node = Busy(slots=1)
    node.run(1)
    node.tell(events.Signal.DISCONNECTED)
    node.says(0, Output(1, "stdout", "a"), Output(1, "stdout", "b"))
    node.take(Output)
    node.connect(scheduler=2)
    assert shown(node.take(Output), capsys) == ("b", printing.GAP)


def test_prints_wait_for_a_client_that_is_reconnecting():
    desk = Desk()
    desk.worker("a")
    key = (client := desk.client(1)).submit()
    desk.handle(Closed(client.link))
    desk.handle(WorkerSpoke("a", [line := Output(key, "stdout", "a", 1, 1)]))
    desk.wait(1)
    assert desk.client(1).heard(Output) == [line] and not desk.client(2).heard(Output)


def test_a_scripts_end_is_repeated_until_it_is_on_record():
    node = Busy(slots=1)
    node.run(1)
    node.says(0, ended := ScriptEnded(1, 77, 0, [(0, b"last")]))
    assert node.take(ScriptEnded) == [ended]
    node.take(Recorded)
    node.connect(scheduler=2)
    assert node.greeting[-1].scripts_ended == [ended]
    node.tell(*node.take(Recorded))
    node.connect(scheduler=3)
    assert not node.greeting[-1].scripts_ended
