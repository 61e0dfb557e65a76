# Ties may differ from this process's Dask if steps that branch lie between two `persist` calls

Status: stated limit

- **Found by:** a comparison with Dask, while fixing `ties-differ-after-second-persist.md`
- **Showed as:** After persist, a step that takes two computed columns, and persist, a sort orders
  equal keys otherwise than Dask in the same process. Both orders are steady within a process, and
  both change with `PYTHONHASHSEED`, so one machine has no single answer here.
- **Cause:** Dask fuses a step's inputs in the order of a set of their names, and the fused name
  seeds the sort. Those names depend on the first frame's values, which the second `persist` does
  not wait for.
- **Fix:** Fusing by one machine's names is exact where a wait is due anyway, as at a sort. Here it
  would make `persist` wait for all earlier work. Four hash seeds gave plain Dask four orders.
- **Cost:** none
- **Test:** `tests/graph/test_seeds.py::test_after_steps_between_two_persists_one_machine_has_no_one_order_of_ties`
