# A job's last task follows a sick machine for ever

Status: fixed

- **Found by:** an independent test of sick machines
- **Showed as:** Beside a worker that was killed every 7 s, or that received no large packet, a job never ended though others were idle.
- **Cause:** A task that was lost with its worker goes to the youngest idle one, which was always the sick one.
- **Fix:** From a machine's second loss of tasks in ten minutes, they are steered to other machines, as retries are. The case now takes 28 s, against 20 with the machine lost.
- **Test:** `tests/core/test_lost_machines.py::test_a_task_does_not_follow_a_machine_that_keeps_crashing`
