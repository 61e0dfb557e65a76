# A worker that was given an address joins the cluster in a scheduler file

Status: fixed

- **Found by:** an independent test of the fixes to users' rights and the operator's tools
- **Showed as:** With `scheduler_file` in the environment or a settings file, `slackwater worker
  ADDRESS` joins the file's scheduler if the two share a token: at random when it starts, and
  whenever its own scheduler restarts. Version 0.3 kept to the address.
- **Cause:** `runtime/worker/main.py` always passes the file to `Schedulers`, though `find_scheduler`
  lets an address beat it. `nodes` gives its workers both, so it must say which was meant.
- **Fix:** An address clears `scheduler_file`.
- **Cost:** none
- **Test:**
  `tests/cluster/test_awaited_workers.py::test_a_worker_joins_only_the_scheduler_that_it_was_given`
