# A disk was counted once for each worker that spilled to it

Status: fixed

- **Found by:** an independent test at the limits
- **Showed as:** With six workers on a disk, one user took 95% of the room, and not 80%. The next user's job failed. Every other share of the room acted as late.
- **Cause:** Each worker reported its file system's whole free space, and the scheduler added them up.
- **Fix:** Workers name their file system, by the kernel's boot and the device. Once a second the scheduler divides its free space among them, in proportion to what each may take. A network file system is still counted once for each machine.
- **Test:** `tests/core/test_room_at_the_limits.py::test_a_disk_counts_once_however_many_workers_share_it`
