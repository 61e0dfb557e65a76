"""A result with futures in it must outlive its worker from the moment when it is delivered."""


def test_returned_futures_outlive_a_worker_that_dies_as_they_are_delivered(fleet):
    client = fleet.start(2)

    def parent():
        from slackwater import get_client

        children = get_client().map(abs, range(4), workers=["w1"])
        return children, bytes(5_000)  # too large for the scheduler to keep

    returned = client.submit(parent, workers=["w0"], allow_other_workers=True)
    returned.result(60)
    fleet.processes["w0"].kill()
    assert client.submit(len, returned).result(60) == 2
