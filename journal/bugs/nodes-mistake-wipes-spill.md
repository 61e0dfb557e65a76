# A refused start of `nodes` deleted its other workers' spill files

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** One port of the range was taken, and 12 of 16 saved results were lost.
- **Cause:** SIGINT meant both "stop now" and "empty the spill folder", and it is how a supervisor
  and its janitor end their children.
- **Fix:** No signal deletes results. A worker removes its files only if they hold nothing, and
  whoever made a temporary folder removes it.
- **Cost:** Ctrl-C leaves results in a folder that was given. The next start frees those that are
  not needed.
- **Test:**
  `tests/cluster/test_wrong_starts.py::test_nodes_never_empties_the_folder_that_it_was_given`
