# A full cluster kept a small held result on one machine only

Status: fixed

- **Found by:** a check of the promises under load
- **Showed as:** A small frame was persisted, and written over its own source. One worker was killed, and the frame gave `ResultDiverged`.
- **Cause:** Its second copy went only to a worker under half full, and either copy was dropped when its space was wanted.
- **Fix:** The second copy is made even if it must be spilled, and neither machine's last copy is dropped while its disk has room.
  A first try (550af4bd) was undone, since a worker whose disk then filled could not get rid of such copies: it never offered one again
  once it had been told to keep it. Now it does when its disk fails, whatever the size, and the offer says so. The scheduler remembers that
  for a minute, as the worker forgets it once it is at rest. Without that, 24 results were copied 376 times in 33 s, and with it 18 times.
- **Cost:** Up to 16 MiB more is written for each held collection, so a program that holds many small ones, each computed by itself, keeps twice their size.
- **Test:** `tests/core/test_second_copies.py::test_a_small_held_result_is_kept_on_two_machines_though_every_worker_is_full`
