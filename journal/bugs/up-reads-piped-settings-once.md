# `up` ignores `[worker]` in a settings file that is a pipe

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** With `up --config <(...)`, workers get the default cap and slots without a word:
  101 GiB, where 256 MiB was asked for.
- **Cause:** `cli/groups.py` loads the file once for each role, and the second reading finds it
  empty.
- **Fix:** A process keeps what it has read from a pipe. That covers `LocalCluster`, `worker` and
  `nodes` too, which also load both roles' settings.
- **Cost:** none
- **Test:**
  `tests/deploy/test_nodes.py::test_up_gives_its_workers_the_cap_in_a_piped_file`
