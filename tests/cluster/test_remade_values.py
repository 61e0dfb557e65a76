"""Results that are hard to compare with their second run's."""

import dask
import dask.dataframe as dd
import pandas as pd

from slackwater import get_client


def _used_again_after_its_loss(fleet, make, use):
    client = fleet.start(1, cap="1GiB", slots=2)
    made = client.submit(make)
    first = client.submit(use, made, pure=False).result(120)
    fleet.restart("w0")
    return first, client.submit(use, made, pure=False).result(120)


def test_a_plain_value(fleet):
    assert _used_again_after_its_loss(fleet, lambda: [1, 2], sum) == (3, 3)


def test_a_large_value_with_futures_that_it_submitted(fleet):
    def make():
        return get_client().map(abs, [-1, -2]), bytes(20 << 20)

    def use(value):
        return sum(get_client().gather(value[0]))

    assert _used_again_after_its_loss(fleet, make, use) == (3, 3)


def test_a_lazy_frame(fleet):
    def make():
        return dd.from_delayed([dask.delayed(pd.DataFrame)({"x": [1, 2]})])

    def use(frame):
        return int(frame.x.sum().compute(scheduler="sync"))

    assert _used_again_after_its_loss(fleet, make, use) == (3, 3)
