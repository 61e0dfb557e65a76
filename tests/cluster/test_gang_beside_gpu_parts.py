"""A gang's ranks start together, even where other tasks have left the devices unequal room."""

from slackwater import Client, Event, LocalCluster


def test_no_rank_starts_while_another_has_no_room_on_a_device():
    def hold(name):
        Event(f"{name} began").set()
        Event("may end").wait(60)

    shape = {"n_workers": 1, "threads_per_worker": 4, "memory_limit": "1GiB"}
    with LocalCluster(**shape, resources={"GPU": 2}) as cluster, Client(cluster) as client:
        held = [client.submit(hold, part, resources={"GPU": part}) for part in (0.6, 0.8)]
        assert all(Event(f"{part} began").wait(60) for part in (0.6, 0.8))
        held += client.map_together(hold, "ab", resources={"GPU": 0.25})
        began = [Event(f"{name} began").wait(5) for name in "ab"]
        Event("may end").set()
        client.gather(held)
    assert sum(began) != 1
