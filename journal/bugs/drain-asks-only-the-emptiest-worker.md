# A retiring worker offers a result only to the emptiest worker, though that has no room

Status: fixed

- **Found by:** an independent test of the core under faults
- **Showed as:** A worker with a 200 MiB result gets SIGTERM. One other worker holds no results, but
  runs a long task of 300 MiB; a third is idle, with over 400 MiB free. The result is never handed
  over, so it leaves with its worker.
- **Cause:** `_Targets.choose` ranks workers by their results alone, and remembers no refusal. The
  busy worker declines after 10 s, and is chosen again. By the code, `replicate` and `scatter`
  choose the same way.
- **Fix:** Workers are ranked by their tasks' memory as well as their results, and one that has
  declined goes last for 30 s.
- **Cost:** None.
- **Test:**
  `tests/cluster/test_draining.py::test_a_result_is_handed_to_the_worker_with_room`
