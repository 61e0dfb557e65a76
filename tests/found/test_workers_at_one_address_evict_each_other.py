"""A shared file of settings gives two workers one contact address."""

from tests.deploy.processes import eventually, free_port


def test_a_second_worker_at_one_address_is_refused(fleet):
    flags = f"--port={free_port()}", "--contact-address=127.0.1.1"
    client = fleet.start(workers=1, flags=flags)
    second, seen = fleet.worker("w1", machine=1, flags=flags), set()

    def is_settled():
        seen.update(worker["name"] for worker in client.ask("workers"))
        return second.poll() is not None or "w1" in seen

    eventually(is_settled)
    assert (seen, second.poll()) == ({"w0"}, 2)
