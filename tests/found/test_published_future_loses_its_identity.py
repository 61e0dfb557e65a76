"""A future that a shared value holds twice is still one future when the value is fetched."""

import pytest

from slackwater import Variable


def through_dataset(client, value):
    client.publish_dataset(runs=value)
    return client.get_dataset("runs")


def through_variable(client, value):
    variable = Variable("runs", client)
    variable.set(value)
    return variable.get(60)


@pytest.mark.parametrize("share", [through_dataset, through_variable])
def test_futures_are_found_in_the_dict_that_came_with_them(fleet, share):
    client = fleet.start(1)
    mine = client.map(abs, range(3))
    futures, labels = share(client, (mine, dict(zip(mine, "abc", strict=True))))
    assert [labels[future] for future in futures] == ["a", "b", "c"]
