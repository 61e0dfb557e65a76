# A short pause destroys finished results whose unseeded input has been released

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** A task takes an unseeded input, which is then released, and reads a file, which is
  then removed. A worker with its result, or with another made from that input, is frozen for 6 s.
  The result is deleted, wherever it lies, and its task fails when it is redone.
- **Cause:** The input is made again, differs, and is replaced at once. `Trials._awaits_holder`
  waits only for a holder of the input itself, and the absent worker holds its descendants.
- **Fix:** If a user holds any result that a replacement would undo, the absent holder of any
  needed one among them is awaited. A result that differs and is no longer needed replaces nothing.
- **Cost:** Up to 30 s and one more run, unless the lost worker is seen to have ended.
- **Test:** `tests/cluster/test_held_results.py`
