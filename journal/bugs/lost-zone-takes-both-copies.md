# Both copies of a result can be in one zone, and are lost with it

Status: open

- **Found by:** stopping four of twelve machines at once, as the loss of one zone in three would
- **Showed as:** About a third of 60 results with two copies had both in one zone. Those that could not be made again gave `ResultDiverged`.
- **Cause:** A worker can't name its zone. `Safeguard`, `replicate` and the choice of jurors know only machines.
- **Fix:** None yet. Next: a `zone` setting, which second copies and jurors are spread over. Until then, `replicate` to a worker of each zone by name, or use a store.
- **Test:** `tests/scenarios/test_spot.py::test_two_copies_are_in_two_zones`
