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
