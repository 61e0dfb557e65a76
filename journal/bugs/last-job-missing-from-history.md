# A job that finishes just before a crash can be missing from the history

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** A job finishes in the last 0.1 s before the scheduler dies, and neither its client
  nor its workers return. The history lacks it, or it runs again.
- **Cause:** A success is told at once, and written with the next batch of facts.
- **Fix:** A result of a job that has stopped running is told only once the job's tasks and record
  are on disk, as its first failure already was. Results of a running job don't wait, and none waits
  for a disk that is failing or has been stuck for 10 s. If its worker is lost with the scheduler, a
  result that a client held is still made again until that client is given up, as any lost result
  is.
- **Cost:** One write in each round trip. The median of 500 `submit(abs, i).result()` on one worker
  went from 2.9 to 7.0 ms, on a heavily loaded machine with a virtual disk. A `map` of 30,000 calls
  took 14.1 s against 13.7. With standbys the write also waits for them and for etcd, and pauses
  when acknowledgements do.
- **Test:**
  `tests/core/test_messages.py::test_a_job_that_its_client_saw_finish_is_in_the_history_after_a_crash`
