"""A function or argument of a few KiB is a literal, which all workers want as a job begins."""

from scenarios.test_broadcast import cluster_of

from simulator.scheduler import Scheduler


def test_only_a_few_workers_fetch_it_from_the_scheduler(monkeypatch):
    stage, served, serve = cluster_of(30, each=4), [], Scheduler.serve

    def counted(scheduler, transfer):
        served.append(transfer.receiver)
        serve(scheduler, transfer)

    def program(client):
        function = client.task("literal", size=9_000, literal=True)
        tasks = [client.task("read", [function], seconds=1.0) for _ in range(480)]
        client.submit([function, *tasks], tasks)
        yield from client.wait(tasks)

    monkeypatch.setattr(Scheduler, "serve", counted)
    stage.add_client(program)
    stage.run()
    assert 0 < len(served) < 16
