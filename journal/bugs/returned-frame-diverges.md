# A lost result that is a lazy collection of delayed calls can't be made again

Status: open

- **Found by:** an independent test of the core
- **Showed as:** A task returns `dd.from_delayed([...])`. After its worker has died, the next task that takes it gives `ResultDiverged`, if something made from it has been delivered.
- **Cause:** Dask gives each delayed call a random name, which is part of the value.
- **Fix:** A small held result now gets a copy on a second machine. That leaves a cluster of one machine, and a frame that no user holds.
- **Cost:** none
- **Test:** `tests/cluster/test_remade_values.py::test_a_lazy_frame`
