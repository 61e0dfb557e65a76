# A shuffle never ended while machines kept vanishing

Status: fixed

- **Found by:** running nights on machines that are replaced with no notice
- **Showed as:** With one of 16 machines lost every 5 s, no output was done after 150 s.
- **Cause:** One lost block sent its exchange back to waiting, and the next loss came before it was ready again. Checkpoints were priced against one loss at most.
- **Fix:** An exchange keeps its progress, and blocks get second copies once losses are seen. See [the design](../outliving-machines.md).
- **Cost:** While losses go on, each block is sent and written twice.
- **Test:** `tests/core/test_lost_blocks.py`, `tests/runtime/test_gathering.py`, `tests/scenarios/test_spot.py`
