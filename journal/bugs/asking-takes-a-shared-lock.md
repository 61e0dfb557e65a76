# A free lock that set-up made says that it is held

Status: fixed

- **Found by:** a test that failed once, on a busy machine
- **Showed as:** Two tasks called `locked()` at the same moment, and one was told `True`.
- **Cause:** It found out by taking the lock and giving it back.
- **Fix:** It asks the kernel who holds the byte, with `F_GETLK`.
- **Cost:** none
- **Test:** `tests/cluster/test_setup.py::test_asking_whether_a_shared_lock_is_held_does_not_take_it`
