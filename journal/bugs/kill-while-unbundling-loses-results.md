# A worker that is killed just after an upgrade loses results that 0.3 had on disk

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** A job of 0.3 has its results in bundles. After the upgrade, a worker is killed as recovery ends, and restarted with its spill folder. Results are missing, and unseeded ones give `ResultDiverged`. A kill 2 s later loses none.
- **Cause:** A bundle's space is freed, and used again, as soon as its members are written (`core/worker/unbundling.py`, `ended`). Their rows reach the catalogue up to a heartbeat later, so until then it lists destroyed bundles and lacks their members.
- **Fix:** A worker takes its bundles apart before it joins, and a bundle stays listed until a scheduler refuses it. See [upgrading once](../upgrading-once.md).
- **Cost:** Room on the disk for the bundles twice over, once.
- **Test:** `tests/upgrade/test_late_workers.py::test_its_next_start_has_the_bundles_or_their_members`
