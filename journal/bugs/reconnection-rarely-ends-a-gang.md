# A worker's brief reconnection can still end a gang, rarely

Status: open

- **Found by:** `tests/client/test_broken_links.py::test_a_gang_outlives_a_reconnection`, once, on a loaded machine
- **Showed as:** `KilledWorker`, though the worker's link had only been reset.
- **Cause:** Not traced. By reading, a tick may come after the rank's input is back and before its run is adopted, and
  `Gangs._fault` then takes it for lost.
- **Test:** None that fails reliably yet
