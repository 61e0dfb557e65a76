"""Tasks' exceptions count for their user's room in the state folder."""

import os

import pytest

from slackwater.config.limits import KIB, MIB
from slackwater.core.scheduler.base import quota as quotas
from slackwater.core.scheduler.base.events import WorkerSpoke
from slackwater.protocol import clients, workers
from slackwater.protocol.base import Cause, Failure
from slackwater.serialization.exceptions import pack_exception, unpack_exception
from tests.core.desk import Desk


def raising(size, count, quota):
    desk = Desk()
    desk.worker("a")
    ann, keys = desk.client(1), []
    desk.cluster.users["ann"].state_quota = quota
    packed = pack_exception(UnicodeDecodeError("utf-8", os.urandom(size), 0, 1, "is no text"))
    for job in range(count):
        spec = ann.spec()
        assert ann.batch(spec, job=job) is None
        keys.append(spec.key)
    for _ in keys:
        key = next(iter(desk.cluster.workers["a"].assigned))
        failure = Failure(Cause.RAISED, "UnicodeDecodeError", packed)
        desk.handle(WorkerSpoke("a", [workers.Erred(key, failure)]))
        desk.wait(0.1)
    failures = [desk.cluster.tasks[key].failure for key in keys]
    return desk, ann, keys, [unpack_exception(each.exception, each.text) for each in failures]


@pytest.mark.parametrize(("quota", "most"), [(20 * MIB, 6 * MIB), (0, 65 * MIB)])
def test_later_exceptions_are_shortened_and_keep_their_type(monkeypatch, quota, most):
    monkeypatch.setattr(quotas, "MOST_WHOLE_FAILURES", 64 * MIB)
    desk, _, _, errors = raising(MIB, 80, quota)
    assert {type(each) for each in errors} == {UnicodeDecodeError}
    assert len(errors[0].object) == MIB
    assert sum(len(each.object) for each in errors) < desk.cluster.users["ann"].stored + 80 * KIB
    assert desk.cluster.users["ann"].stored < most


def test_past_the_quota_only_their_text_is_kept():
    desk, _, _, errors = raising(10 * KIB, 60, 300 * KIB)
    assert desk.cluster.users["ann"].stored <= 300 * KIB
    assert "UnicodeDecodeError" in str(errors[-1]) and "state quota" in str(errors[-1])


def test_the_charge_outlasts_a_restart_and_ends_with_the_tasks():
    desk, ann, keys, _ = raising(MIB, 3, 0)
    user = desk.cluster.users["ann"]
    assert desk.restarted().cluster.users["ann"].stored == user.stored > 3 * MIB
    ann.change(clients.Release, keys)
    desk.wait(1)
    assert user.stored == user.failures == 0
