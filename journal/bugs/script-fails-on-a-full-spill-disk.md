# A script fails if its worker's spill disk is full

Status: open

- **Found by:** an independent check of clients' records under faults
- **Showed as:** Scripts ended with 125, never having begun, beside two idle workers.
- **Cause:** The driver records its start before it makes its folder, and the full worker is always free.
- **Fix:** Not tried. Make the folder first, hand the driver back if that fails, and avoid that worker.
- **Cost:** None.
- **Test:** `tests/cluster/test_scripts_in_outages.py`
