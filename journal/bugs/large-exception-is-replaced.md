# A large exception arrives as TaskMemoryError from a small worker

Status: fixed

- **Found by:** an independent test of the fixes to spill disks and the cap
- **Showed as:** A `UnicodeDecodeError` with 5 or 7 MiB in it came from a worker of 96 MiB as
  `TaskMemoryError`. On 0.3 it arrived, and the node peaked at 66 MiB. A worker of 128 MiB passes it
  on.
- **Cause:** `Slot._execute` asks for four times the exception's size, for the worker's copies. That
  was held against the task together with the heap that packing had freed
  (free-heap-refuses-a-task.md), and a refusal failed the task.
- **Fix:** Free heap is given back first, so it now arrives whole. The process also sends the
  exception's short form ahead. If there is no room for the whole, the task fails with that.
- **Cost:** One more round trip to the worker for an exception over 64 KiB. A task that has too
  little room left even to pack its exception, about five times its size, still gets
  `TaskMemoryError`, as on 0.3.
- **Test:** `tests/client/test_failed_tasks.py::test_a_small_worker_passes_on_a_large_exception`,
  `tests/core/test_admission.py::test_an_exception_that_there_is_no_room_for_arrives_in_its_short_form`
