# A large exception arrives as TaskMemoryError from a small worker

Status: open

- **Found by:** an independent test of the fixes to spill disks and the cap
- **Showed as:** A `UnicodeDecodeError` with 5 or 7 MiB in it came from a worker of 96 MiB as
  `TaskMemoryError`. On 0.3 it arrived, and the node peaked at 66 MiB. A worker of 128 MiB passes it
  on.
- **Cause:** `Slot._execute` asks for four times the exception's size, and a refusal fails the task.
  It does not fall back on the exception's brief form.
- **Fix:** not tried yet
- **Cost:** none
- **Test:** `tests/found/test_large_exception_is_replaced.py`
