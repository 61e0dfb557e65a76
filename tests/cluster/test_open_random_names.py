"""A restart for memory would leave a file with a random name beside its successor."""

import uuid

from slackwater.system import writes
from tests.cluster.rig import Rig


def test_its_rows_count_while_it_is_open(tmp_path):
    def write():
        with open(tmp_path / f"{uuid.uuid4()}.csv", "w") as file:
            print("a row", file=file, flush=True)
            return bool(writes.page.effects or writes.page.is_changing)

    with Rig(1) as rig:
        assert rig.client.submit(write).result(120)
