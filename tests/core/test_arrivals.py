"""Uploads that are ahead of their Submit, and whose room they take."""

from slackwater.config.limits import MIB
from slackwater.core.scheduler.clients.arrivals import Arrivals
from slackwater.protocol.transfers import Put
from tests.core.desk import Desk


def test_uploads_of_a_client_that_has_gone_take_no_room_from_its_users_next():
    desk = Desk()
    desk.client(1), desk.client(2)
    first = desk.cluster.sessions[1]
    first.principal.state_quota = 20 * MIB
    arrivals = Arrivals(desk.cluster, desk.machine.engine.quota)
    assert not arrivals.admit(Put(1 << 32, 18 * MIB, 7, 1))
    later = Put(2 << 32, 5 * MIB, 7, 1)
    assert "its quota is 20.0 MiB" in arrivals.admit(later)
    first.connected = False
    assert not arrivals.admit(later)
