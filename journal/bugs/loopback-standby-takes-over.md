# A standby that listens on another machine's loopback counts as in step

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** `--host` is forgotten for a standby on a second machine. `status` lists it in step,
  and gives no warning. After a takeover no worker or client can reach it, and it keeps the lease,
  so the old leader can't serve again either.
- **Cause:** `runtime/scheduler/failover/standby.py` and `runtime/scheduler/failover/leading.py` never check that a remote standby's
  address can be reached from elsewhere, as `runtime/worker/main.py` does for a worker.
- **Fix:** A standby that listens on loopback, and whose leader is on another machine, exits and
  names the `--host` to give.
- **Cost:** none
- **Test:** `tests/standby/test_handing_over.py::test_a_standby_on_another_machines_loopback_is_refused`
