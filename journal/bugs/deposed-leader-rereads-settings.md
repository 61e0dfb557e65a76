# A deposed leader reads its settings again, and may then lead without etcd

Status: open

- **Found by:** an independent test of the operator's tools
- **Showed as:** A scheduler is started with `--config <(...)`, which names its etcd. It is frozen
  for 5 s, and its standby takes over. It starts again to be a standby, reads the emptied pipe as a
  file with no settings, and leads alone beside the new leader. Clients get old values at random. By
  the code, a file that was edited since the start does the same, and `up` ignores `[worker]` in a
  pipe.
- **Cause:** `cli/servers.py` starts the original command line again, and not the settings that were
  in force.
- **Fix:** not tried yet
- **Cost:** none
- **Test:** `tests/found/test_deposed_leader_rereads_settings.py::test_a_deposed_leader_keeps_its_settings`
