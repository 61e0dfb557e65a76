# On Python 3.13, a hot instance's attributes could be reordered unseen

Status: fixed

- **Found by:** a random test of reads and changes of watched instances, run on 3.13
- **Showed as:** a watch found an instance intact after an attribute had been deleted and set again to
  the same object. A later task would have had it in another order, in `vars` and in its pickle.
- **Cause:** the table of values was watched, but not the bytes after it that give their order.
- **Fix:** Those are marked too (`system/native/live/walk.c`).
- **Cost:** none
- **Test:** `tests/task/test_watched_instances.py::test_no_read_and_every_change_is_seen`
