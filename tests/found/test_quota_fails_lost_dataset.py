"""A quota never takes kept results away, so it must let lost ones be made again."""

from slackwater import wait


def test_a_lost_dataset_is_made_again_past_a_lowered_quota(fleet):
    operator = fleet.start(1, "--full-timeout=1")
    with fleet.client(name="ann") as ann:
        parts = ann.map(lambda n: bytes([n]) * 2_000_000, range(8))
        wait(parts, timeout=60)
        ann.publish_dataset(parts, name="table")
    assert not fleet.command("user", "set", "ann", "--kept-quota=8MB", "--timeout=60").returncode
    fleet.restart("w0")
    sizes = operator.map(len, operator.get_dataset("table"))
    assert [each.result(60) for each in sizes] == [2_000_000] * 8
