"""A restored state folder repeats nothing by itself."""

from copy import deepcopy

import msgspec
import pytest

from slackwater.core.scheduler.base.events import StoreAnswered, WorkerSpoke
from slackwater.observe.findings import Status, problems
from slackwater.protocol import clients, workers
from slackwater.protocol.base import Cause, Failure, Output, Rejected
from slackwater.protocol.stamps import Stamps
from slackwater.protocol.store import Errand, Stamp
from tests.core.desk import Desk


def sent(desk):
    return [(run.key, bool(run.fence)) for run in desk.heard("a", workers.Run)]


def served(desk, seconds=30, **fields):
    desk.worker("a", **fields)
    desk.wait(seconds)
    desk.machine.engine.validate()
    return desk


def resumed(desk):
    """An operator resumes every job that `status` shows to be waiting."""
    operator = desk.client(9, "operator")
    for job in operator.ask("status").value["jobs"]:
        assert not operator.ask("resume_job", job=job["obstacle"]["to_resume"]).error
    desk.wait(1)
    return desk


def test_a_job_whose_client_is_gone_is_not_begun_and_then_dropped():
    desk = Desk()
    ann = desk.client(1)
    ann.submit([ann.submit()])
    desk = served(desk.restored(), desk.cluster.settings.client_grace + 30)
    assert not (sent(desk) or desk.cluster.tasks or desk.cluster.waits)


def test_a_client_that_is_back_is_told_that_its_job_waits_and_can_resume_it():
    desk = Desk()
    key = desk.client(1).submit()
    desk = served(desk.restored())
    ann, (job,) = desk.client(1), desk.cluster.jobs
    desk.wait(3)
    (warning,) = ann.heard(Output)
    assert f"slackwater resume {job}" in warning.text and not sent(desk)
    ann.ask("resume_job", job=job)
    desk.wait(1)
    assert sent(desk) == [(key, True)]


def test_a_later_stage_is_listed_at_once_and_all_of_a_users_jobs_resume_together():
    def listed():
        jobs = operator.ask("status").value["jobs"]
        return sorted(job["id"] for job in jobs if job["obstacle"])

    desk = Desk()
    desk.client(1, "operator").ask("set_user", name="ann", ticket=5)
    ann, bob = desk.client(2, ticket=5), desk.client(3, "bob")
    ann.change(clients.Publish, "a", [first := ann.submit()], b"")
    bob.change(clients.Publish, "b", [bob.submit([first])], b"")
    jobs = sorted(desk.cluster.jobs)
    desk = served(desk.restored())
    (operator := desk.client(4, "operator")).ask("trust_tokens")
    assert listed() == jobs
    assert desk.client(5, ticket=5).ask("resume_job", job=None).value == jobs[:1]
    desk.wait(1)
    assert listed() == jobs[1:] and sent(desk) == [(first, True)]


def test_resumed_work_stays_fenced_if_it_is_given_back():
    desk = Desk()
    ann = desk.client(1)
    ann.change(clients.Publish, "table", [ann.submit([first := ann.submit()])], b"")
    desk = resumed(served(desk.restored()))
    desk.handle(WorkerSpoke("a", [workers.Returned([first])]))
    desk.wait(3)
    assert sent(desk) == [(first, True)] * 2


@pytest.mark.parametrize("is_shared", [False, True])
def test_an_outdated_datasets_work_waits_until_it_is_asked_for(is_shared):
    desk = Desk()
    ann = desk.client(1)
    key = ann.submit(options=clients.Options(workers=["b"]))
    for name in ("latest", "kept")[: 1 + is_shared]:
        ann.change(clients.Publish, name, [key], b"")
    backup = deepcopy(served(desk, 1).journal)
    ann.change(clients.Unpublish, "latest")
    remembered = Stamps()
    for each in desk.heard("a", Stamps):
        remembered.merge(each)
    (desk := desk.restarted(backup)).worker("b", stamps=remembered)
    served(desk)
    assert not desk.heard("b", workers.Run)
    assert not desk.client(2).ask("dataset", name="latest", allow_older=True).error
    desk.wait(1)
    assert [(run.key, bool(run.fence)) for run in desk.heard("b", workers.Run)] == [(key, True)]


@pytest.mark.parametrize("restarts", [False, True])
def test_a_fired_job_waits_until_it_is_resumed(restarts):
    desk = Desk()
    ann = desk.client(1)
    ann.change(clients.Detach, [key := ann.submit()])
    ann.say(clients.Goodbye())
    desk.wait(1)
    desk = served(desk.restored())
    if restarts:
        desk = served(desk.restarted())
    assert not sent(desk)
    operator = desk.client(2, "operator")
    (job,) = operator.ask("status").value["jobs"]
    assert not operator.ask("resume_job", job=job["obstacle"]["to_resume"]).error
    desk.wait(1)
    assert sent(desk) == [(key, True)]


def test_the_store_shows_an_old_folder_in_time_and_only_once():
    def started(desk):
        desk = served(Desk(desk.journal, desk.now + 1, store="s3://bucket"), 5)
        desk.handle(StoreAnswered(Errand("compare", stamp=Stamp(1, 1)), "it is later", True))
        desk.wait(30)
        return desk

    desk = Desk(store="s3://bucket")
    key = desk.client(1).submit(options=clients.Options(once=True))
    desk = started(desk)
    assert not sent(desk)
    assert "may have run since" in desk.cluster.result(key).error.text
    later = desk.client(2).submit(options=clients.Options(once=True, workers=["b"]))
    assert later not in started(desk).cluster.begun


def test_a_revocation_that_a_worker_remembers_ends_the_users_fired_work():
    desk = Desk()
    operator = desk.client(1, "operator")
    operator.ask("set_user", name="ann", ticket=5)
    ann = desk.client(2, ticket=5)
    ann.change(clients.Detach, [ann.submit()])
    ann.say(clients.Goodbye())
    backup = deepcopy(served(desk, 1).journal)
    operator.ask("set_user", name="ann", ticket=0)
    remembered = Stamps()
    for each in desk.heard("a", Stamps):
        remembered.merge(each)
    desk = served(desk.restarted(backup), stamps=remembered)
    assert not (sent(desk) or desk.cluster.tasks)


@pytest.mark.parametrize("cause", [Cause.LOST, Cause.RAISED])
def test_one_retry_lifts_the_fence_from_the_whole_graph_but_only_if_the_fence_stopped_it(cause):
    desk = Desk()
    ann = desk.client(1)
    last = ann.submit([first := ann.submit()])
    other = ann.submit(options=clients.Options(workers=["b"]))
    desk = served(desk.restored())
    again = desk.client(1)
    resumed(desk)
    (run,) = desk.heard("a", workers.Run)
    desk.handle(WorkerSpoke("a", [workers.Erred(first, Failure(cause, "stopped"), run.number)]))
    desk.wait(1)
    again.change(clients.Retry, [last])
    desk.wait(1)
    run = desk.heard("a", workers.Run)[-1]
    desk.handle(WorkerSpoke("a", [workers.Done(first, 1, 4, 1, 0, 0.1, b"None", run=run.number)]))
    desk.worker("b")
    desk.wait(1)
    stays = cause is Cause.RAISED
    assert sent(desk) == [(first, True), (first, stays), (last, stays)]
    assert [(run.key, bool(run.fence)) for run in desk.heard("b", workers.Run)] == [(other, True)]


@pytest.mark.parametrize("has_restarted", [False, True])
def test_a_late_witness_of_a_known_restore_casts_no_doubt_on_later_work(has_restarted):
    desk = served(Desk(), 1)
    backup = deepcopy(desk.journal)
    desk.client(1).change(clients.UploadFile, "model.py", b"")
    desk.wait(5)
    remembered = Stamps()
    for each in desk.heard("a", Stamps):
        remembered.merge(each)
    heard = {desk.instance: remembered.newest}

    desk = Desk(backup, desk.now + 1, is_restored=True)
    bob = desk.client(2)
    keys = [bob.submit(), bob.submit(options=clients.Options(once=True))]
    bob.change(clients.Detach, keys)
    bob.say(clients.Goodbye())
    desk.wait(1)
    memory = {"heard": heard} if has_restarted else {"stamps": remembered}
    desk = served(desk.restarted(), slots=2, **memory)
    assert sorted(sent(desk)) == [(key, False) for key in keys]


def test_a_revocation_outlasts_a_restore_with_no_worker_left():
    desk = Desk()
    operator = desk.client(1, "operator")
    operator.ask("set_user", name="ann", ticket=5)
    backup = deepcopy(served(desk, 1).journal)
    operator.ask("set_user", name="ann", ticket=0)
    desk = served(Desk(backup, desk.now + 1, is_restored=True))
    assert desk.client(2, ticket=5).heard(Rejected)


def test_a_store_that_shows_a_known_restore_late_casts_no_doubt_on_later_work():
    desk = Desk(store="s3://bucket")
    desk = Desk(desk.journal, desk.now + 1, store="s3://bucket", is_restored=True)
    ann = desk.client(1)
    ann.change(clients.Detach, [key := ann.submit()])
    ann.say(clients.Goodbye())
    desk.wait(1)
    desk = served(Desk(desk.journal, desk.now + 1, store="s3://bucket"), 5)
    desk.handle(StoreAnswered(Errand("compare", stamp=Stamp(1, 1)), "it is later", True))
    desk.wait(30)
    assert sent(desk) == [(key, False)]


def test_a_store_that_knew_nothing_of_one_restore_still_shows_the_next():
    desk = Desk(store="s3://bucket")
    desk = Desk(desk.journal, desk.now + 1, store="s3://bucket", is_restored=True)
    desk.handle(StoreAnswered(compare := Errand("compare", stamp=Stamp(1, 1)), "", False))
    ann = desk.client(1)
    ann.change(clients.Detach, [ann.submit()])
    desk = Desk(desk.journal, desk.now + 1, store="s3://bucket")
    desk.handle(StoreAnswered(compare, "it is later", True))
    assert not sent(served(desk))


def memory(desk):
    stamps = Stamps()
    for each in desk.heard("a", Stamps):
        stamps.merge(each)
    return stamps


@pytest.mark.parametrize("by_worker", [False, True])
def test_tokens_stay_suspended_until_a_former_worker_or_an_operator_vouches(by_worker):
    desk = Desk()
    desk.client(1, "operator").ask("set_user", name="ann", ticket=5)
    former = memory(served(desk, 1))
    desk = served(desk.restored(), 1)
    desk = served(desk.restarted(), 2, stamps=memory(desk))  # it joined only after the restore
    (rejection,) = desk.client(2, ticket=5).heard(Rejected)
    assert "user trust" in rejection.reason and not (rejection.final or desk.machine.accepts(5))
    (operator := desk.client(3, "operator")).ask("set_user", name="bob", ticket=6)
    assert not desk.client(4, ticket=6).heard(Rejected)
    if by_worker:
        desk.worker("b", stamps=former)
    else:
        assert operator.ask("trust_tokens").value == ["ann"]
    desk.wait(1)
    assert not desk.restarted().client(5, ticket=5).heard(Rejected)


def test_a_fired_job_waits_though_its_client_is_back():
    desk = Desk()
    ann = desk.client(1)
    fired = ann.submit([first := ann.submit()])
    ann.change(clients.Detach, [fired])
    ann.change(clients.Release, [first, fired])
    held = ann.submit()
    desk = served(desk.restored(), slots=2)
    desk.client(1)
    desk.wait(3)
    assert not sent(desk)
    assert sorted(sent(resumed(desk))) == [(first, True), (held, True)]


@pytest.mark.parametrize("is_restored", [True, False])
def test_a_spill_folders_cancellation_counts_only_against_a_backup(is_restored):
    desk = Desk()
    (ann := desk.client(1)).change(clients.Publish, "table", [key := ann.submit()], b"")
    (job,) = desk.cluster.jobs
    backup = deepcopy(desk.journal)
    desk.client(3, "operator").pose("cancel_job", job=job)
    desk.wait(5)
    noted = memory(served(desk.restarted(), 1)).cancelled  # by a worker that joined later
    desk = served(Desk(backup, desk.now + 9, is_restored=is_restored), cancelled=noted)
    assert sent(desk) == ([] if is_restored else [(key, False)])


@pytest.mark.parametrize("remembers", [True, False])
def test_a_cancellation_since_the_backup_holds_for_published_work(remembers):
    desk = Desk()
    (ann := desk.client(1)).change(clients.Publish, "table", [ann.submit([ann.submit()])], b"")
    (job,) = desk.cluster.jobs
    (bob := desk.client(2)).change(clients.Publish, "other", [other := bob.submit()], b"")
    backup = deepcopy(served(desk, 1).journal)
    desk.client(3, "operator").pose("cancel_job", job=job)
    desk.wait(5)
    remembered = Stamps()
    for each in desk.heard("a", Stamps) if remembers else ():
        remembered.merge(each)
    desk = served(Desk(backup, desk.now + 1, is_restored=True), slots=2, stamps=remembered)
    assert not sent(desk)
    assert not desk.client(2).ask("resume_job", job=desk.cluster.tasks[other].group.job.id).error
    desk.wait(1)
    assert sent(desk) == [(other, True)]
    assert bool(desk.cluster.jobs[job].active) != remembers  # it is cancelled again, or waits


@pytest.mark.parametrize("was_trusted", [False, True])
def test_a_worker_that_only_knew_suspended_tokens_vouches_for_none(was_trusted):
    desk = Desk()
    desk.client(1, "operator").ask("set_user", name="ann", ticket=5)
    backup = deepcopy(desk.journal)
    desk = served(desk.restored(), 1)
    if was_trusted:
        desk.client(2, "operator").ask("trust_tokens")
    remembered, desk.journal = memory(desk), backup
    desk = served(desk.restored(), 2, stamps=remembered)
    assert desk.machine.accepts(5) == was_trusted


def test_a_worker_vouches_for_no_token_that_it_never_knew():
    desk = Desk()
    operator = desk.client(1, "operator")
    operator.ask("set_user", name="bob", ticket=4)
    older = deepcopy(desk.journal)
    operator.ask("set_user", name="ann", ticket=5)
    newer, desk.journal = deepcopy(desk.journal), older
    desk = served(desk.restored(), 1)
    desk.client(2, "operator").ask("trust_tokens")
    remembered, desk.journal = memory(desk), newer
    desk = served(desk.restored(), 2, stamps=remembered)
    assert not desk.machine.accepts(5)


def test_status_says_that_tokens_are_suspended():
    def findings():
        return " ".join(problems(msgspec.convert(operator.ask("status").value, Status)))

    desk = Desk()
    desk.client(1, "operator").ask("set_user", name="ann", ticket=5)
    operator = served(desk.restored(), 1).client(2, "operator")
    assert "slackwater user trust" in findings()
    operator.ask("trust_tokens")
    assert "trust" not in findings()
