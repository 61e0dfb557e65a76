# A worker that starts before its predecessor has exited never opens its spill file

Status: open

- **Found by:** an independent test of the operator's tools
- **Showed as:** A script sends SIGTERM to the scheduler and the workers, and starts them again without waiting. With three workers, 14 and 27 of 40 unseeded results gave `ResultDiverged`, though they were whole in the spill folders.
- **Cause:** With no scheduler, the old worker stays for `drain_timeout`. Its file is locked, so the new one makes another (`runtime/spill.py`, `claim`). The old one then writes out its results and exits, and nobody opens that file. The scheduler takes a namesake as proof that they are gone.
- **Fix:** not tried
- **Cost:** none
- **Test:** `tests/found/test_early_successor_strands_spill.py::test_the_successor_offers_what_its_predecessor_wrote`
