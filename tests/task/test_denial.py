"""A task that is told that there is no more gives back its free heap before it is judged."""

import os
import signal

from slackwater.config.limits import MIB


def test_what_a_task_wanted_before_its_denial_is_not_held_against_it(worker, monkeypatch):
    def task():
        len(b"x" * (60 * MIB))  # which stays in the heap, as free
        return len(b"x" * (160 * MIB))

    def grant_but_look_before_it_wakes(need, grant=worker._grant):
        if need.wanted <= worker.most or worker.denied:
            return grant(need)
        os.kill(worker.process.pid, signal.SIGSTOP)
        os.waitid(os.P_PID, worker.process.pid, os.WSTOPPED)
        grant(need)
        early_looks.append(worker.gate.need())
        os.kill(worker.process.pid, signal.SIGCONT)

    early_looks = []
    monkeypatch.setattr(worker, "_grant", grant_but_look_before_it_wakes)
    worker.most = worker.held + 190 * MIB
    assert worker.run(task) == 160 * MIB
    assert early_looks == [None]
