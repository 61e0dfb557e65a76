"""Which workers a client's work reaches."""

import random

import pytest

from slackwater.core.scheduler.base import events
from slackwater.core.state.stored import Shelf
from slackwater.protocol import clients, workers
from slackwater.protocol.base import TASK_TICKET, Cause, Output, basis_of, session_of
from slackwater.protocol.clients import Options
from slackwater.protocol.environments import environment_of
from slackwater.protocol.plugins import plugin_file, plugin_name
from slackwater.protocol.scripts import DRIVER_DEPTH
from slackwater.protocol.tasks import File, Recall, Run
from tests.core.desk import Desk

OLD = {"python": "3.11.7", "dask": "2026.8.0", "pandas": "2.2.3"}
NEW = {"python": "3.13.1", "dask": "2027.1.0", "pandas": "3.1.2"}
BARE = {"python": "3.11.7", "dask": "2026.8.0"}
LATER = OLD | {"pandas": "3.1.2"}


def connect(desk, number, versions, **more):
    return desk.client(number, environment=environment_of(versions), **more)


def sent(desk, worker):
    return [each.key for each in desk.heard(worker, Run)]


def lose(desk, worker):
    desk.handle(events.WorkerSpoke(worker, [workers.Farewell()]))
    desk.handle(events.Closed(worker))


@pytest.mark.parametrize(
    "versions", [OLD | {"python": "3.11.9", "pandas": "2.2.0"}, BARE, OLD | {"pyarrow": "27.0.0"}]
)
def test_a_patch_version_or_a_package_on_one_side_is_no_difference(versions):
    desk = Desk()
    desk.worker("new", versions=NEW)
    desk.worker("old", versions=OLD)
    assert [connect(desk, 1, versions).submit()] == sent(desk, "old")


def test_work_that_no_worker_matches_is_refused_with_the_difference():
    desk = Desk()
    desk.worker("new", versions=NEW)
    client = connect(desk, 1, OLD)
    text = "new has Python 3.13, not 3.11; dask 2027.1, not 2026.8; pandas 3.1, not 2.2."
    assert text in client.batch(client.spec())
    assert text in client.heard(clients.ClientWelcome)[0].warnings[0]
    desk.worker("old", versions=OLD)
    assert [client.submit()] == sent(desk, "old")
    assert "new has Python 3.13" in client.batch(client.spec(options=Options(workers=["new"])))


@pytest.mark.parametrize("options", [None, Options(resources={"GPU": 1}), Options(workers=["old"])])
def test_work_that_came_before_any_worker_goes_to_the_first_that_matches(options):
    desk = Desk()
    key = connect(desk, 1, BARE).submit(options=options)
    desk.worker("new", versions=NEW, resources={"GPU": 1})
    desk.worker("old", versions=OLD, resources={"GPU": 1})
    assert (sent(desk, "new"), sent(desk, "old")) == ([], [key])


def test_a_team_whose_workers_are_away_waits_is_told_why_and_at_last_fails():
    desk = Desk(environment_timeout=10.0)
    desk.worker("new", versions=NEW)
    desk.worker("old", versions=OLD)
    lose(desk, "old")
    client = connect(desk, 1, OLD)
    client.submit()
    desk.wait(8)
    (warning,) = client.heard(Output)
    assert "pandas 3.1, not 2.2" in warning.text and not client.heard(clients.Failed)
    wanted = [each["wanted_workers"] for each in client.ask("status").value["environments"]]
    assert wanted == [0, 1]
    desk.wait(5)
    (failed,) = client.heard(clients.Failed)
    assert failed.failure.cause is Cause.UNLIKE and "pandas 3.1" in failed.failure.text


def test_work_that_came_first_is_soon_refused_if_only_unlike_workers_come():
    desk = Desk()
    plain, named = connect(desk, 1, OLD), connect(desk, 2, OLD | {"name": "risk"})
    plain.submit()
    named.submit()
    desk.worker("new", versions=NEW)
    desk.wait(40)
    assert plain.heard(clients.Failed) and not named.heard(clients.Failed)


def test_with_no_workers_at_all_work_waits_for_ever():
    desk = Desk(environment_timeout=1.0)
    client = connect(desk, 1, OLD)
    client.submit()
    desk.wait(6)
    assert not client.heard(clients.Failed | Output)


def test_named_workers_are_kept_for_those_who_ask_for_them():
    desk = Desk()
    desk.worker("risk", versions=OLD | {"name": "risk"})
    other = connect(desk, 1, OLD)
    assert "the name 'risk'" in other.batch(other.spec())
    connect(desk, 2, OLD | {"name": "ads"}).submit()  # its workers may be yet to start
    assert [connect(desk, 3, OLD | {"name": "risk"}).submit()] == sent(desk, "risk")


def test_a_job_that_two_environments_match_keeps_to_one_past_its_client_and_a_restart():
    desk = Desk()
    desk.worker("old", versions=OLD)
    client = connect(desk, 1, BARE)
    first = client.literal()
    lose(desk, "old")
    key = client.submit([first])
    client.change(clients.Detach, [key])
    client.say(clients.Goodbye())
    desk.wait(2)
    desk = desk.restarted()
    desk.worker("later", versions=LATER)
    desk.wait(30)
    desk.worker("more", versions=OLD | {"pyarrow": "27.0.0"})
    desk.wait(1)
    assert (sent(desk, "later"), sent(desk, "more")) == ([], [key])


def test_a_client_with_no_tasks_follows_an_upgrade_and_leaves_no_row():
    desk = Desk()
    desk.worker("old", versions=OLD)
    client = connect(desk, 1, BARE)
    lose(desk, "old")
    desk.worker("later", versions=LATER)
    assert [each["name"] for each in client.ask("workers", own=True).value] == ["later"]
    client.say(clients.Goodbye())
    desk.wait(3)
    assert not [row for row in desk.journal.load() if row[0] == Shelf.ENVIRONMENT]


def test_a_client_in_a_task_keeps_to_its_parents_workers():
    desk = Desk()
    desk.worker("old", versions=OLD, slots=2)
    desk.worker("later", versions=LATER, slots=8)
    parent = connect(desk, 1, OLD).submit()
    child = connect(desk, 2, LATER, ticket=TASK_TICKET + 1).submit()
    assert sent(desk, "old") == [parent, child]


def test_work_of_an_unknown_environment_keeps_to_one():
    desk = Desk()
    desk.worker("old", versions=OLD)
    desk.worker("new", versions=NEW)
    client = desk.client(1)
    client.batch(*(client.spec() for _ in range(9)))
    assert bool(sent(desk, "old")) != bool(sent(desk, "new"))


@pytest.mark.parametrize("do_come", [True, False])
@pytest.mark.parametrize(
    "options", [None, Options(resources={"GPU": 1}), Options(workers=["own", "risk"])]
)
def test_stored_work_of_an_unknown_environment_never_takes_named_workers(options, do_come):
    desk = Desk()
    key = desk.client(1).submit(options=options)
    assert not [row for row in desk.journal.load() if row[0] == Shelf.ENVIRONMENT]  # as in 0.4
    desk = desk.restarted()
    client = desk.client(1, sent=1)
    desk.worker("risk", versions=NEW | {"name": "risk"})
    desk.wait(90)
    assert not sent(desk, "risk") and not client.heard(clients.Failed)
    if do_come:
        desk.worker("own", versions=OLD, resources={"GPU": 1})
        desk.wait(2)
        assert sent(desk, "own") == [key]
    else:
        desk.wait(desk.cluster.settings.environment_timeout)
        (failed,) = client.heard(clients.Failed)
        assert failed.failure.cause is Cause.UNLIKE
        assert "Start a worker without --environment" in failed.failure.text
    assert not sent(desk, "risk")


def plugins_on(desk, worker):
    newest = {each.name: each.content for each in desk.heard(worker, File)}
    return {plugin_name(name): content for name, content in newest.items() if content}


def test_each_environment_has_its_own_plugins():
    desk = Desk()
    desk.worker("old", versions=OLD)
    old, new = connect(desk, 1, OLD), connect(desk, 2, NEW)
    old.change(clients.UploadFile, plugin_file("db"), b"old")
    new.change(clients.UploadFile, plugin_file("db"), b"first")
    new.change(clients.UploadFile, plugin_file("db"), b"new")
    desk.wait(6)
    desk.worker("new", versions=NEW)
    assert (plugins_on(desk, "old"), plugins_on(desk, "new")) == ({"db": b"old"}, {"db": b"new"})
    assert "several" in connect(desk, 3, LATER).change(clients.UploadFile, plugin_file("db"), b"")
    new.change(clients.UploadFile, plugin_file("db"), b"")
    assert (plugins_on(desk, "old"), plugins_on(desk, "new")) == ({"db": b"old"}, {})
    assert not connect(desk, 4, NEW).heard(clients.ClientWelcome)[0].warnings
    lose(desk, "old")
    (warning,) = connect(desk, 5, NEW).heard(clients.ClientWelcome)[0].warnings
    assert "'db' reaches no worker" in warning


@pytest.mark.parametrize("content", [b"later", b""])
def test_a_team_that_has_upgraded_leaves_the_plugin_of_the_team_that_stayed(content):
    desk = Desk()
    desk.worker("w", versions=OLD)
    connect(desk, 1, OLD).change(clients.UploadFile, plugin_file("db"), b"old")
    for has_changed in False, True:
        desk = desk.restarted()
        desk.worker("w", versions=LATER)
        desk.worker("stayed", versions=OLD)
        desk.wait(10)
        if not has_changed:
            connect(desk, 2, LATER).change(clients.UploadFile, plugin_file("db"), content)
        assert plugins_on(desk, "stayed") == {"db": b"old"}
        assert plugins_on(desk, "w").get("db", b"") == content


def test_plugins_follow_an_upgrade_and_a_client_that_did_not_is_refused_at_once():
    desk = Desk()
    desk.worker("w", versions=OLD)
    connect(desk, 1, OLD).change(clients.UploadFile, plugin_file("db"), b"old")
    desk = desk.restarted()
    desk.worker("w", versions=LATER)
    desk.worker("other", versions=NEW)
    desk.wait(10)
    assert (plugins_on(desk, "w"), plugins_on(desk, "other")) == ({"db": b"old"}, {})
    stale = connect(desk, 2, OLD)
    assert "pandas 3.1, not 2.2" in stale.batch(stale.spec())
    connect(desk, 3, LATER).change(clients.UploadFile, plugin_file("db"), b"")
    assert not plugins_on(desk, "w")


@pytest.mark.parametrize("seed", range(6))
def test_no_rule_of_placement_crosses_between_environments(seed):
    """Random graphs with every option, on workers that are slow, fail tasks and give them back."""
    rng, desk, teams = random.Random(seed), Desk(), {1: OLD, 2: NEW}
    names = {f"w{n}": 1 + n % 2 for n in range(6)}
    for process, (name, team) in enumerate(names.items(), 1):
        desk.worker(name, versions=teams[team], process=process, resources={"GPU": 1})
    members, keys, done = {n: connect(desk, n, each) for n, each in teams.items()}, [], set()
    for turn in range(300):
        if turn < 20:
            client = members[1 if rng.random() < 0.8 else 2]
            choices = [
                {},
                {"team": (rng.randrange(4), 4)},
                {"resources": {"GPU": 1}},
                {"urgent": True},
                {"workers": ["w0", "w1"]},
                {"workers": [rng.choice([*names])], "allow_other_workers": True},
            ]
            specs = [
                client.spec(
                    rng.sample(keys, min(len(keys), rng.randrange(3))),
                    options=Options(retries=99, **rng.choice(choices)),
                )
                for _ in range(10)
            ]
            assert client.batch(*specs, job=turn + 1) is None
            keys += [each.key for each in specs]
        for name in rng.sample([*names], 3):
            runs = desk.heard(name, Run)
            recalled = {key for each in desk.heard(name, Recall) for key in each.keys}
            desk.mail[name].clear()
            for run in runs:
                assert session_of(run.key) == names[name]
                if run.key in recalled:
                    report = workers.Returned([run.key], runs=[run.number])
                elif rng.random() < 0.05:
                    report = workers.Erred(run.key, clients.Failure(Cause.RAISED, "no"), run.number)
                else:
                    basis = basis_of(each.checksum for each in run.inputs)
                    report = workers.Done(
                        run.key, run.number, 1 << 20, 7, basis, 0.5, run=run.number
                    )
                    done.add(run.key)
                desk.handle(events.WorkerSpoke(name, [report]))
        desk.wait(0.2)
    assert done == set(keys)


def test_a_teams_last_worker_stays_for_the_tasks_of_its_script():
    desk = Desk()
    desk.worker("new", versions=NEW)
    desk.worker("old", versions=OLD)
    client = connect(desk, 1, OLD)
    driver = client.submit(options=Options(once=True, depth=DRIVER_DEPTH))
    desk.handle(events.WorkerSpoke("old", [workers.Seceded(driver)]))
    retiring = client.pose("retire", workers=["old"])
    task = client.submit()
    desk.wait(2)
    assert task in sent(desk, "old")
    assert "no other worker could run its tasks" in client.answer(retiring).error


@pytest.mark.parametrize("restarts", [False, True])
def test_a_lost_result_is_made_again_when_its_team_returns_but_a_failed_job_stays_so(restarts):
    desk = Desk(environment_timeout=5.0, holder_timeout=1.0)
    desk.worker("new", versions=NEW)
    desk.worker("old", versions=OLD)
    table = (client := connect(desk, 1, OLD)).submit()
    desk.handle(events.WorkerSpoke("old", [workers.Done(table, 1, 1 << 20, 7, 0, 0.1)]))
    lose(desk, "old")
    taker = client.submit([table])
    desk.wait(15)
    assert desk.cluster.result(table).error.cause is Cause.UNLIKE
    if restarts:
        connect(desk := desk.restarted(), 1, OLD)
    desk.mail["old"].clear()
    desk.worker("old", versions=OLD, process=2)
    desk.wait(10)
    assert sent(desk, "old") == [table]
    assert desk.cluster.result(taker).error.cause is Cause.UNLIKE


def test_a_team_that_has_undone_an_upgrade_is_waited_for():
    desk = Desk()
    desk.worker("new", versions=NEW)
    for versions in OLD, LATER, OLD:
        desk.worker("old", versions=versions)
        lose(desk, "old")
    key = connect(desk, 1, OLD).submit()
    desk.worker("old", versions=OLD)
    assert sent(desk, "old") == [key]


def test_an_exchange_of_saved_blocks_does_not_wait_for_its_team_for_ever():
    desk = Desk(environment_timeout=5.0, holder_timeout=1.0)
    desk.worker("new", versions=NEW)
    desk.worker("old", versions=OLD)
    block = (client := connect(desk, 1, OLD)).submit()
    desk.handle(events.WorkerSpoke("old", [workers.Done(block, 1, 1 << 16, 7, 0, 0.1)]))
    desk.machine.engine.lifecycle.save(desk.cluster.result(block), 1 << 16)
    lose(desk, "old")
    section = desk.cluster.result(client.submit([block], sections=[0]))
    desk.wait(3)
    assert section.error is None
    desk.wait(12)
    assert section.error.cause is Cause.UNLIKE
