"""Questions that describe every worker."""

from core.desk import Desk

from slackwater.core.scheduler.clients import questions


def test_frequent_askers_wait_for_the_next_look_and_share_it(monkeypatch):
    monkeypatch.setattr(questions, "FEW_WORKERS", 0)
    monkeypatch.setattr(questions, "SURVEY_SECONDS_A_WORKER", 1.0)
    desk = Desk()
    desk.worker("a")
    ann, bob = desk.client(1), desk.client(2, "bob")
    assert len(ann.ask("status").value["workers"]) == 1
    asked = {ann: ann.pose("status"), bob: bob.pose("status")}
    desk.wait(0.5)
    assert not any(client.answer(request) for client, request in asked.items())
    desk.worker("b")
    assert len(desk.machine.questions.inspect("status", {}).workers) == 2
    desk.wait(0.6)
    first, second = (client.answer(request).value for client, request in asked.items())
    assert first == second and len(first["workers"]) == 2


def test_a_job_learns_the_clusters_size_without_waiting_for_a_look(monkeypatch):
    monkeypatch.setattr(questions, "FEW_WORKERS", 0)
    desk = Desk()
    desk.worker("a", slots=4, memory_limit=400), desk.worker("b", address="a:2", memory_limit=300)
    ann = desk.client(1)
    ann.ask("workers")
    assert ann.answer(ann.pose("size")).value == [2, 1, 5, 100]
