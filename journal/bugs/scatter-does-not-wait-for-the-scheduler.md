# `scatter` fails if the scheduler is out of reach for 30 s, though other calls wait ten minutes

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** A `scatter` with no `timeout` that began during a cut raised `TimeoutError: the scheduler did not answer 'workers'` once the client's own `timeout` had passed, which is 30 s by default. `submit` in the same cut waited and went on. The joblib backend scatters its large arguments.
- **Cause:** `Client.scatter` (`client/client.py`) began with `wait_for_workers(1, self.timeout)`, whose limit also covers the scheduler's answer.
- **Fix:** Without a `timeout`, only the time in which the scheduler says that there is no worker counts.
- **Cost:** none
- **Test:** `tests/client/test_broken_links.py::test_a_call_waits_until_the_link_is_back`
