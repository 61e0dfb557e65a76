"""The state folder is replaced by a copy while its scheduler runs."""

import contextlib
import shutil

from slackwater import Variable
from slackwater.client.errors import ClusterError


def test_nothing_is_acknowledged_into_a_folder_that_is_gone(fleet):
    client = fleet.start(workers=0)
    shutil.copytree(fleet.state, copy := fleet.folder / "copy")
    shutil.rmtree(fleet.state)
    copy.rename(fleet.state)
    acknowledged = False
    with contextlib.suppress(TimeoutError, ClusterError):
        Variable("model", client=client).set(1, timeout=10)
        acknowledged = True
    client.close()
    fleet.restart("scheduler")
    assert not acknowledged or Variable("model", client=fleet.client()).get(timeout=10) == 1
