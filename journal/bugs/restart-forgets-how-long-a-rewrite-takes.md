# After a scheduler's restart, a second run is stopped half way through a finished file

Status: fixed

- **Found by:** an independent test of the fixes to second runs
- **Showed as:** A task writes a file in 16 s, and its result is delivered. The scheduler restarts.
  The holder then dies, the task is run again, and the client closes. The run is stopped after 11 s,
  and the file stays half written. Without the restart it is finished. 0.3 stopped it in either case.
- **Cause:** `reruns.allowance` goes by `group.longest` and `group.seconds`, which a restart forgets.
  It is then 1 s for any task. The wait of an original that has returned uses the same figure.
- **Fix:** A task that this scheduler has not timed is taken to need 60 s.
- **Cost:** After a restart, a second run that never ends keeps its slot, or holds up its original,
  for 10 minutes.
- **Test:** `tests/cluster/test_rewritten_files.py::test_closing_a_client_leaves_a_slow_tasks_file_whole`
