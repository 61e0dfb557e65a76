# A deposed leader read its settings again, and could lead alone

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** Its file was a pipe, so it lost `etcd`, and served beside the new leader.
- **Cause:** It started its first command line again.
- **Fix:** It starts again with every setting as a flag, and no file.
- **Cost:** none
- **Test:** `tests/standby/test_handing_over.py::test_a_deposed_leader_keeps_its_settings`
