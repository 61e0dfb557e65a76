# An idle worker that has imported libraries refuses a retiring worker's result

Status: fixed

- **Found by:** an independent test of the core under faults
- **Showed as:** Two workers of 256 MiB. One is idle and holds no result, but its idle task process
  keeps 136 MiB of imported libraries. The other has a 150 MiB result. `retire` fails after 30 s
  with "no other worker has room", and after SIGTERM the result is not handed over, so it leaves
  with its worker. A task on the idle worker fetches the same result at once.
- **Cause:** `Acquiring._settle` makes room only by evicting results. Unlike `reclaim`, it never
  takes back grants, or ends idle processes and holders. By the code, `replicate` and `scatter` meet
  the same refusal.
- **Fix:** A copy that must be made gets its room as a task's input does, by ending idle processes
  and holders if need be.
- **Cost:** Those processes import their libraries again.
- **Test:**
  `tests/cluster/test_draining.py::test_a_result_is_handed_to_a_worker_whose_idle_process_has_grown`
