# A lost result that is a lazy collection of delayed calls can't be made again

Status: open

- **Found by:** an independent test of the core
- **Showed as:** A task returns `dd.from_delayed([...])`. After its worker has died, the next task that takes it gives `ResultDiverged`, if something made from it has been delivered.
- **Cause:** Dask gives each delayed call a random name, which is part of the value.
- **Fix:** A small held result now gets a copy on a second machine. That leaves a cluster of one machine, and a frame that no user holds. Two other designs could turn the error into a wrong answer, and were not built. If the comparison ignored names, a frame from the first run and one from the second would make one random call twice when combined. If names followed from the task, a second run that took another path would give an old name to another call.
- **Cost:** none
- **Test:** `tests/cluster/test_remade_values.py::test_a_lazy_frame`
