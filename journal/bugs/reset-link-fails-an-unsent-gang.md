# A link that is reset just as a gang starts fails the gang

Status: fixed

- **Found by:** the simulator's scenarios of retries (`--retries --seed 519`), and an independent test of the first fix
- **Showed as:** A rank "was lost with its worker", though it had not reached it and the worker was back at once.
- **Cause:** A rank waits for the journal before it is sent. It leaves no stray if its link closes meanwhile, so nothing made its gang wait. Nor does one that is lost on its way to an idle worker, which has no lease.
- **Fix:** The gang gives that worker `worker_timeout` to be back, and then sends it the rank.
- **Cost:** A gang whose worker dies in its first `worker_timeout` fails only when that has passed: after 2.9 s in one run, against 0.07 s.
- **Test:** `tests/sim/test_confirmed.py::test_a_gang_outlasts_a_link_that_breaks_before_its_ranks_arrive`
