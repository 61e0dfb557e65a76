# A full cluster kept a small held result on one machine only

Status: fixed

- **Found by:** a check of the promises under load
- **Showed as:** A small frame was persisted, and written over its own source. One worker was killed, and the frame gave `ResultDiverged`.
- **Cause:** Its second copy went only to a worker under half full, and either copy was dropped when its space was wanted.
- **Fix:** The second copy is made even if it must be spilled, and neither machine's last copy is dropped while its disk has room.
- **Cost:** Up to 16 MiB more is written for each held collection, so a program that holds many small ones, each computed by itself, keeps twice their size.
- **Test:** `tests/core/test_second_copies.py::test_a_small_held_result_is_kept_on_two_machines_though_every_worker_is_full`
