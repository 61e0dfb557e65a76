# Two workers with one contact address evict each other for ever

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** Two workers have different names and the same `contact_address` and port, as from a
  shared file of settings. They take each other's place ten times a second. No log and no `status`
  names the mistake.
- **Cause:** `core/scheduler/links.py` checks for a live rival only by name, and
  `core/scheduler/workers/membership.py` ends whoever has the address.
- **Fix:** A newcomer with a live worker's address waits for that worker's next heartbeat, as a
  namesake does, and is then refused with the reason.
- **Cost:** A worker that takes the address of one that died silently joins up to 4 s later.
- **Test:** `tests/cluster/test_awaited_workers.py::test_a_second_worker_at_one_address_is_refused`
