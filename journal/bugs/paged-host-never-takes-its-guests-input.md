# A guest with a large input hangs once its host is paged

Status: fixed

- **Found by:** an independent test of nested tasks
- **Showed as:** Beside a tied plugin, eight children each took an array of 61 MiB, under a cap of 512 MiB. None had begun after 28 s, and the job had not ended after 120 s. No release had this.
- **Cause:** The [guest's](../guests.md) own process held several copies of the input, so the host was paged as it read it. The host counted as waiting, and so had the least window, of 32 MiB.
- **Fix:** A paged host shares the room while it has a guest that has not seceded. Messages are pickled straight into the socket, which saves a copy. The job then took 19 s on one slot of a busy machine.
- **Test:** `tests/cluster/test_large_guests.py::test_a_host_has_room_for_its_guests_step`
