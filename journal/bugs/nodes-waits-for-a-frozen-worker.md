# `nodes` never exits after SIGTERM if a worker is frozen

Status: fixed

- **Found by:** an independent test of the fixes to `nodes` and spill folders
- **Showed as:** with one worker stopped or hung, `nodes` ignores every SIGTERM, and says nothing.
  It used to end that worker 10 s after `drain_timeout`.
- **Cause:** so as not to cut writes short, it leaves each worker to give up by itself, which a
  frozen one can't.
- **Fix:** Past `drain_timeout`, `nodes` ends its workers once none of them has run at all for 10 s.
- **Cost:** None.
- **Test:** `tests/deploy/test_nodes.py::test_nodes_exits_after_sigterm`
