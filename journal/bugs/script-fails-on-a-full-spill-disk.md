# A script fails if its worker's spill disk is full

Status: fixed

- **Found by:** an independent check of clients' records under faults
- **Showed as:** Scripts ended with 125, never having begun, beside two idle workers.
- **Cause:** The driver records its start before it makes its folder, and the full worker is always free.
- **Fix:** The driver stores the script before it asks to begin. If the disk refuses, the script is queued again, and that worker gets no script of that user for 30 s. It is a false start only if every worker has refused.
- **Cost:** A script that no disk takes fails after two minutes, and not at once.
- **Test:** `tests/cluster/test_scripts_in_outages.py`, `tests/core/test_submitted_scripts.py`
