# A write that was interrupted while it waited held up later ones for good

Status: fixed

- **Found by:** an independent test of the fixes to writers
- **Showed as:** After Ctrl-C in a waiting write, and 3 s of silence from that client, every other client's write to the folder waited for a job that was never to come.
- **Cause:** The question was answered after its client had given the job up, and that answer recorded the job as on its way.
- **Fix:** Giving a job up withdraws its open question too.
- **Test:** `tests/core/test_stopped_writers.py::test_nor_does_one_that_is_given_up_before_its_answer`
