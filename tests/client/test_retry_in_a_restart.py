"""`retry` returns only once its futures are pending again."""

from slackwater import wait


def test_while_the_scheduler_waits_for_its_workers(fleet):
    def fail_once():
        if not failed.exists():
            failed.touch()
            raise OSError
        return 1

    client, failed = fleet.start(1), fleet.folder / "failed"
    wait(future := client.submit(fail_once))
    fleet.freeze("w0")
    fleet.restart("scheduler")
    future.retry()
    assert future.status == "pending"
    fleet.thaw("w0")
    assert future.result(60) == 1


def test_futures_that_inherited_the_failure_are_pending_too(fleet):
    def fail_once():
        if not failed.exists():
            failed.touch()
            raise OSError
        return -1

    client, failed = fleet.start(1), fleet.folder / "failed"
    first = client.submit(fail_once)
    retried, other = client.submit(abs, first), client.submit(str, first)
    wait([retried, other])
    fleet.freeze("w0")
    fleet.restart("scheduler")
    retried.retry()
    assert (retried.status, other.status) == ("pending", "pending")
    fleet.thaw("w0")
    assert client.gather([retried, other]) == [1, "-1"]
