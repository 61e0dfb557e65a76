# Workers never read a scheduler file again

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** A killed scheduler leaves its `--scheduler-file` behind. A worker that starts
  before the next scheduler (on `--port 0`, or on another machine) reads it, and calls the dead
  address for ever, with an empty log, though the file has been rewritten. So do
  workers that were connected.
- **Cause:** `cli/locate.py` reads the file once, before `runtime/worker/main.py` begins to call.
- **Fix:** Workers and clients read the file again before each try to connect. At their start they
  wait for a file whose scheduler answers, and take that one's token.
- **Cost:** none
- **Test:** `tests/client/test_broken_links.py::test_a_worker_follows_a_rewritten_scheduler_file`
