"""The only worker is retired while its task waits for a child, which has nowhere to run."""

from tests.deploy.processes import eventually


def test_a_retirement_that_cannot_finish_gives_the_worker_back(fleet):
    begun, go = fleet.folder / "begun", fleet.folder / "go"

    def parent():
        import time

        from slackwater import worker_client

        begun.touch()
        while not go.exists():
            time.sleep(0.02)
        with worker_client() as client:
            return client.submit(abs, -1).result()

    client = fleet.start(workers=1)
    result = client.submit(parent)
    eventually(begun.exists)
    retire = fleet.spawn("retire", "retire", "w0", f"--address={fleet.address}", "--timeout=60")
    eventually(lambda: retire.poll() is not None or "retiring" in str(client.ask("workers")))
    go.touch()
    assert result.result(20) == 1
