# A worker that starts before its predecessor has exited never opens its spill file

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** A script sends SIGTERM to the scheduler and the workers, and starts them again without waiting. With three workers, 14 and 27 of 40 unseeded results gave `ResultDiverged`, though they were whole in the spill folders.
- **Cause:** With no scheduler, the old worker stays for `drain_timeout`. Its file is locked, so the new one makes another (`runtime/worker/spill/spill_claims.py`, `claim`). The old one then writes out its results and exits, and nobody opens that file. The scheduler takes a namesake as proof that they are gone.
- **Fix:** A worker locks its catalogue at SIGTERM. A new one of the same name, or with none as it had, waits for that worker's exit. It waits 20 s for a namesake that is not leaving, whose signal may be on its way. `nodes` also waits before it merges a file.
- **Cost:** The new worker starts that much later, and says why. A namesake from another cluster that shares the folder costs 20 s at the start.
- **Test:** `tests/deploy/test_nodes.py::test_the_successor_offers_what_its_predecessor_wrote`
