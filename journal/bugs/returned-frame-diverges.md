# A lost result that is a lazy collection of delayed calls can't be made again

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** A task returns `dd.from_delayed([...])`. After its worker has died, the next task that takes it gives `ResultDiverged`, if something made from it has been delivered.
- **Cause:** Dask gives each delayed call a random name, which is part of the value.
- **Fix:** A result of up to 16 MiB that holds Dask's objects and such a name is marked unique (`task/data/uniqueness.py`). It is saved in the state folder before anything is made from it, whether or not a user holds it.
- **Options that lost:** Both could turn the error into a wrong answer. If the comparison ignored names, a frame from the first run and one from the second would make one random call twice when combined. If names followed from the task, a second run that took another path would give an old name to another call.
- **Cost:** Its takers wait for one file to be written. It needs [room](inner-futures-diverge.md) in the state folder.
- **Test:** `tests/cluster/test_remade_values.py::test_a_lazy_frame`
