"""The client's side of the protocol, against a scheduler that follows a script."""

import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from operator import add, neg

import numpy as np
import pytest
from client.scripted import TOKEN, Scripted, inline

from slackwater import (
    CancelledError,
    Client,
    ClusterError,
    ClusterFull,
    DataLost,
    KilledWorker,
    LimitExceeded,
    ResultDiverged,
    SessionLost,
    wait,
)
from slackwater.client.session import link
from slackwater.client.session import state as sessions
from slackwater.protocol.base import Cause, Failure
from slackwater.protocol.clients import (
    FROM_CLIENT,
    Ack,
    Answer,
    Ask,
    Cancel,
    ClientWelcome,
    Collect,
    Collected,
    Confirmed,
    Delivered,
    Failed,
    Finished,
    Goodbye,
    JobFailed,
    Refused,
    Release,
    SeenFinished,
    Stalled,
    Submit,
    Unpublish,
)
from slackwater.protocol.parts import Joiner, Part, in_parts
from tests.deploy.processes import free_port


@pytest.fixture
def scheduler():
    scheduler = Scripted()
    yield scheduler
    scheduler.close()


@pytest.fixture
def background():
    with ThreadPoolExecutor(3) as pool:
        yield pool.submit


@pytest.fixture
def client(scheduler, background):
    with Client(scheduler.address, token=TOKEN, set_as_default=False) as client:
        yield client


def test_waits_for_a_scheduler_that_starts_later(background):
    port = free_port()
    connecting = background(Client, f" tcp://127.0.0.1:{port} ", token=TOKEN, set_as_default=False)
    time.sleep(0.1)
    scheduler = Scripted(port)
    with connecting.result() as client:
        assert client.status == "running"
    scheduler.expect(Goodbye)
    scheduler.close()


def test_gives_up_after_the_timeout():
    with pytest.raises(TimeoutError, match="no scheduler answered"):
        Client(f"127.0.0.1:{free_port()}", timeout="100ms", token=TOKEN)


def test_a_wrong_token_is_named(scheduler):
    with pytest.raises(PermissionError, match="different token"):
        Client(scheduler.address, token="another")


def test_the_address_comes_from_the_environment(scheduler, monkeypatch):
    monkeypatch.setenv("SLACKWATER_ADDRESS", scheduler.address)
    with Client(token=TOKEN, name="ada", set_as_default=False):
        assert scheduler.hellos[0].user == "ada"


def test_version_mismatches_are_warned_of(scheduler):
    scheduler.welcome.versions.append({"numpy": "0.9"})
    with pytest.warns(UserWarning, match=r"numpy is .* here and 0\.9 on workers"):
        Client(scheduler.address, token=TOKEN, set_as_default=False).close()


@pytest.mark.filterwarnings("error::UserWarning")
def test_the_scheduler_needs_none_of_the_clients_versions(scheduler):
    scheduler.welcome.versions[0] |= {"python": "3.4.0", "numpy": "0.9"}
    with Client(scheduler.address, token=TOKEN) as client:
        future = client.submit(neg, 1)
        assert scheduler.expect(Submit).want == [future.id]


def test_a_refused_batch_fails_its_futures_and_is_never_sent_again(scheduler, client):
    future = client.submit(neg, 1)
    scheduler.say(Refused(scheduler.expect(Submit).seq, Failure(Cause.NO_ROOM, "no room")))
    assert isinstance(future.exception(), ClusterFull) and scheduler.expect(Confirmed).seq == 1
    scheduler.hang_up()
    assert scheduler.expect(Release) == Release(1, [])


def test_no_call_waits_for_ever_on_a_failing_state_folder(scheduler, client, background):
    calls = [background(client.unpublish_dataset, "x")]
    scheduler.expect(Unpublish)
    calls.append(background(client.list_datasets))
    scheduler.say(Stalled("the disk is full", [scheduler.expect(Ask).request]))
    for call in calls:
        with pytest.raises(ClusterError, match="the disk is full"):
            call.result()


def test_a_long_question_and_its_long_answer_go_in_parts(scheduler, client, background):
    keys, joiner = list(range(1 << 40, (1 << 40) + 200_000)), Joiner()
    answer = background(client.ask, "who_has", keys=keys)
    assert joiner.add(scheduler.expect(Part)) is None
    (ask,) = FROM_CLIENT.decode(joiner.add(scheduler.expect(Part)))
    for part in in_parts(Answer(ask.request, ask.arguments["keys"])):
        scheduler.say(part)
    assert answer.result() == keys


def test_a_dropped_input_is_released_after_the_task_that_needs_it(scheduler, client):
    outer = client.submit(neg, client.submit(neg, 1))
    first, second = scheduler.expect(Submit), scheduler.expect(Submit)
    assert second.tasks[0].deps == first.want
    assert scheduler.expect(Release).keys == first.want
    del outer
    assert scheduler.expect(Release).keys == second.want


def test_a_shared_key_is_released_with_its_last_future(scheduler, client):
    one, two = client.submit(neg, 1), client.submit(neg, 1)
    scheduler.expect(Submit)
    one.release()
    other = client.submit(neg, 2)
    assert scheduler.expect(Submit).want == [other.id]
    two.release()
    assert scheduler.expect(Release).keys == [one.id]
    with pytest.raises(CancelledError, match="released"):
        client.submit(neg, one)


def test_what_was_not_applied_is_sent_again(scheduler, client, background):
    kept = [client.submit(neg, 1), client.submit(neg, 2)]
    uploading = background(client.submit, neg, np.arange(100_000))
    sent = [scheduler.expect(Submit) for _ in range(3)]
    result = background(kept[1].result)
    collect = scheduler.expect(Collect)
    answer = background(client.ask, "status")
    ask = scheduler.expect(Ask)

    scheduler.welcome = ClientWelcome(2, 1, [])
    scheduler.hang_up()
    assert [scheduler.expect(Submit), scheduler.expect(Submit)] == sent[1:]
    assert (scheduler.expect(Collect), scheduler.expect(Ask)) == (collect, ask)
    assert scheduler.puts == [sent[2].tasks[0].key] * 2
    scheduler.say(Ack(3), Collected(collect.request, [inline(kept[1].id, -2)]))
    scheduler.say(Answer(ask.request, "fine"))
    assert (result.result(), answer.result(), uploading.result().status) == (-2, "fine", "pending")

    scheduler.welcome = ClientWelcome(2, 3, [])
    scheduler.hang_up()
    assert scheduler.expect(SeenFinished).keys == [kept[1].id]
    assert scheduler.expect(Delivered).results == [(kept[1].id, inline(0, -2).checksum)]
    assert scheduler.hellos[2].superseded == [1]


def test_what_had_finished_is_told_before_a_cancel_is_sent_again(scheduler, client, background):
    source = client.submit(neg, 1)
    made, dropped = client.submit(neg, source), client.submit(abs, source)
    keys = [source.id, made.id, dropped.id]
    sent = [scheduler.expect(Submit) for _ in keys]
    scheduler.say(Finished(keys))
    wait([source, made, dropped])
    del dropped
    sent.append(scheduler.expect(Release))
    cancelling = background(source.cancel)
    sent.append(scheduler.expect(Cancel))
    scheduler.welcome = ClientWelcome(2, 0, [])
    scheduler.hang_up()
    assert scheduler.expect(SeenFinished).keys == keys
    assert [scheduler.expect(type(each)) for each in sent] == sent
    scheduler.say(Ack(len(sent)))
    cancelling.result()


def test_a_scheduler_that_lost_its_state_fails_the_work_but_not_the_client(
    scheduler, client, background
):
    future = client.submit(neg, 1)
    getting = background(client.get, {"x": (neg, 1)}, "x")
    scheduler.expect(Submit), scheduler.expect(Submit), scheduler.expect(Collect)
    scheduler.say(Ack(2))
    while client.session._acknowledged < 2:
        time.sleep(0.01)
    scheduler.hang_up()
    for call in (getting.result, future.result, lambda: client.submit(neg, future)):
        with pytest.raises(SessionLost, match="no longer has"):
            call()
    again = client.submit(neg, 1)
    assert scheduler.expect(Release).seq == 1  # of the task that was refused just above
    assert scheduler.expect(Submit).want == [again.id]
    assert again.id >> 32 == scheduler.hellos[-1].session != scheduler.hellos[0].session
    assert scheduler.hellos[-1].former == [scheduler.hellos[0].session]


def test_a_silent_link_is_replaced(scheduler, monkeypatch):
    monkeypatch.setattr(link, "TICK_SECONDS", 0.05)
    with Client(scheduler.address, token=TOKEN, set_as_default=False) as client:
        future = client.submit(neg, 1)
        assert scheduler.expect(Submit) == scheduler.expect(Submit)
        assert future.status == "pending"


def test_a_scheduler_that_never_returns_ends_the_client(monkeypatch):
    monkeypatch.setattr(link, "RECONNECT_SECONDS", 0.1)
    scheduler = Scripted()
    with Client(scheduler.address, token=TOKEN, timeout=0.1, set_as_default=False) as client:
        future = client.submit(neg, 1)
        scheduler.close()
        with pytest.raises(SessionLost, match="no scheduler answered"):
            future.result()
        assert client.status == "closed"


def test_unacknowledged_work_holds_the_sender_back(scheduler, client, background, monkeypatch):
    monkeypatch.setattr(sessions, "WINDOW_BYTES", 1)
    mapping = background(client.map, neg, range(200))
    scheduler.expect(Submit)
    time.sleep(0.1)
    assert scheduler.heard.empty() and not mapping.done()
    scheduler.say(Ack(1))
    assert len(mapping.result()) == 200


def test_a_refused_upload_fails_only_its_own_call(scheduler, client):
    scheduler.put_error = "the disk is full"
    for _ in range(3):
        with pytest.raises(ClusterError, match="the disk is full"):
            client.submit(neg, np.arange(1_000_000))
        with pytest.raises(ClusterError, match="the disk is full"):
            client.submit(neg, np.arange(100_000), pure=False).result(30)
    assert scheduler.expect(Release) == Release(1, [])
    assert client.status == "running"


def test_get_fails_at_the_first_failure_and_releases_its_work(scheduler, client, background):
    getting = background(client.get, {"x": (neg, 1), "y": (add, "x", "x")}, ["x", "y"])
    submit, collect = scheduler.expect(Submit), scheduler.expect(Collect)
    assert (submit.want, sorted(submit.hold)) == ([], sorted(collect.keys))
    scheduler.say(JobFailed(submit.job, Failure(Cause.CRASHED, "it crashed", task="x")))
    with pytest.raises(KilledWorker, match="x: it crashed"):
        getting.result()
    assert scheduler.expect(Collect) == Collect(collect.request, [])
    assert sorted(scheduler.expect(Release).keys) == sorted(submit.hold)


def test_ctrl_c_releases_a_get(scheduler, client):
    def interrupt():
        scheduler.expect(Submit), scheduler.expect(Collect)
        time.sleep(0.05)
        signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)

    if threading.current_thread() is not threading.main_thread():
        pytest.skip("signals reach only the main thread")
    previous = signal.signal(signal.SIGINT, signal.default_int_handler)
    threading.Thread(target=interrupt).start()
    with pytest.raises(KeyboardInterrupt):
        client.get({"x": (neg, 1)}, "x")
    signal.signal(signal.SIGINT, previous)
    assert scheduler.expect(Collect).keys == []
    assert scheduler.expect(Ask).verb == "cancel_job"
    assert len(scheduler.expect(Release).keys) == 1


@pytest.mark.parametrize(
    ("cause", "kind"),
    [
        (Cause.MEMORY, MemoryError),
        (Cause.CRASHED, KilledWorker),
        (Cause.CANCELLED, CancelledError),
        (Cause.NO_ROOM, ClusterFull),
        (Cause.DIVERGED, ResultDiverged),
        (Cause.LOST, DataLost),
        (Cause.REFUSED, LimitExceeded),
    ],
)
def test_each_cause_has_its_exception(scheduler, client, cause, kind):
    future = client.submit(neg, 1)
    scheduler.say(Failed(scheduler.expect(Submit).want, Failure(cause, "the reason")))
    assert isinstance(future.exception(), kind)
    with pytest.raises(kind, match="the reason"):
        future.result()


def test_an_unreachable_worker_is_relayed_by_the_scheduler(scheduler, client, background):
    future = client.submit(neg, 1)
    scheduler.expect(Submit)
    result = background(future.result)
    value = scheduler.keep(future.id, np.arange(50_000), source=f"127.0.0.1:{free_port()}")
    scheduler.say(Collected(scheduler.expect(Collect).request, [value]))
    array = result.result()
    array += 1
    assert array.sum() == 50_000 * 50_001 // 2


def test_damaged_bytes_are_refetched_and_generations_never_mix(scheduler, client, background):
    a, b = client.map(neg, [1, 2])
    scheduler.expect(Submit)
    results = background(client.gather, [a, b])
    old = [scheduler.keep(a.id, "old a"), scheduler.keep(b.id, "old b")]
    place = b.id, old[1].checksum
    scheduler.blobs[place] = scheduler.blobs[place].replace(b"old", b"bad")
    request = scheduler.expect(Collect).request
    scheduler.say(Collected(request, old[:1], more=True), Collected(request, old[1:]))
    request = scheduler.expect(Collect).request
    scheduler.say(Collected(request, [scheduler.keep(a.id, "new a"), inline(b.id, "new b")]))
    assert results.result() == ["new a", "new b"]


def test_closing_wakes_every_waiter(scheduler, client, background):
    future = client.submit(neg, 1)
    waiters = [background(future.result), background(client.ask, "status")]
    called = threading.Event()
    future.add_done_callback(lambda _: called.set())
    for _ in range(3):
        scheduler.heard.get(timeout=20)
    client.close()
    for waiter in waiters:
        with pytest.raises(CancelledError, match="closed"):
            waiter.result()
    assert called.wait(20) and future.cancelled()


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_a_forked_child_is_refused_and_leaves_the_session_alone(scheduler, client):
    if (pid := os.fork()) == 0:
        try:
            client.close()
            client.submit(neg, 1)
        except RuntimeError:
            os._exit(7)
        finally:
            os._exit(1)
    assert os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) == 7
    future = client.submit(neg, 1)
    assert scheduler.expect(Submit).want == [future.id]
