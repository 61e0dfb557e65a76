"""A restarted scheduler frees nothing until its clients have had time to resend."""

import pytest
from core.desk import Desk


@pytest.mark.parametrize("client_is_back", [False, True])
def test_its_own_stall_does_not_count_as_that_time(client_is_back):
    desk = Desk()
    desk.client(1).submit()
    desk = desk.restarted()
    if client_is_back:
        desk.client(1)
    desk.wait(0.05)
    desk.now += 10
    desk.wait(0.05 if client_is_back else 4)
    assert desk.cluster.recovering
    desk.wait(1.5)
    assert not desk.cluster.recovering
