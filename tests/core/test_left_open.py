"""Known faults of limits, quorums and the scheduler's shared process."""

from types import SimpleNamespace

import pytest

from slackwater.config.settings import SchedulerSettings
from slackwater.core.scheduler.base import juries
from slackwater.runtime.scheduler.sidecars import Sidecars
from tests.core.desk import Desk
from tests.core.test_rights import people


def open_bug(name):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{name}.md")


@open_bug("losing-the-small-zone-kills-the-large-zones-tasks")
def test_the_larger_of_two_zones_has_a_majority_of_the_quorum():
    line = [SimpleNamespace(zone=zone, host=str(at)) for at, zone in enumerate("aabbbbb")]
    seats = [each.zone for each in juries._jurors(line)]
    assert 2 * seats.count("b") > len(seats)


@open_bug("first-user-ends-a-running-study")
def test_the_shared_process_outlasts_the_first_user():
    desk, call = Desk(), SimpleNamespace(shared=True)
    sidecars = Sidecars(None, SchedulerSettings(), desk.machine)
    before = sidecars._first_for(call, 0)
    people(desk)
    assert sidecars._first_for(call, 0) is before
