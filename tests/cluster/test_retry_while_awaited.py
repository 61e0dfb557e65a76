"""`retry` of a lost result whose original is still awaited."""

from slackwater import wait
from tests.deploy.processes import eventually


def test_a_retry_after_a_restart_runs_a_failed_input_again(fleet):
    client, down = fleet.start(1), fleet.folder / "down"
    runs = fleet.folder / "runs.lock"  # which marks nothing, and a second run may write to

    def load():
        is_down = down.exists()
        with runs.open("a") as file:
            file.write("x")
        if is_down:
            raise ValueError("the source is down")
        return bytes(300_000)

    wait(future := client.submit(bytes.upper, client.submit(load)), timeout=60)
    eventually(lambda: sum(map(len, client.has_what().values())) == 1)
    down.touch()
    fleet.kill("w0")
    fleet.worker("w1")
    client.submit(len, future, pure=False).exception(60)
    fleet.restart("scheduler")
    future.retry()
    eventually(lambda: runs.read_text() == "xxx")
    client.submit(abs, -1).result(60)  # it gets the only slot once that run has ended
    down.unlink()
    future.retry()
    assert client.submit(len, future, pure=False).result(60) == 300_000
    assert runs.read_text() == "xxxx"
