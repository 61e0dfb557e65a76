# A scheduler's restart killed an actor in the middle of a call

Status: fixed

- **Found by:** the simulator, `--actors --seed 32`
- **Showed as:** A worker's link is reset, and the scheduler crashes just after it is back. The next scheduler killed the worker's running call, and so the actor, while another worker was still away. Any running `once` task failed likewise.
- **Cause:** The journal's roster lacked that worker, so its runs were taken to have rivals on the absent one.
- **Fix:** A `once` task has no rival if the journal says that it was sent to this very process.
- **Test:** `tests/sim/test_actors.py::test_an_actor_outlasts_a_scheduler_whose_roster_lacks_its_worker`
