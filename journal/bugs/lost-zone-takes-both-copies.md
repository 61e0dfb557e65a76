# Both copies of a result could be in one zone, and were lost with it

Status: fixed

- **Found by:** stopping four of twelve machines at once, as the loss of one zone in three would
- **Showed as:** About a third of 60 results with two copies had both in one zone. Those that could not be made again gave `ResultDiverged`.
- **Cause:** A worker could not name its zone. `Safeguard`, `replicate` and the choice of jurors knew only machines.
- **Fix:** A `zone` setting, which [second copies and jurors are spread over](../zones.md).
- **Test:** `tests/scenarios/test_zones.py::test_two_copies_are_in_two_zones`, and `python -m simulator --zones`
