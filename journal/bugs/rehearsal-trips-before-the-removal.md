# A finaliser that raises only in its rehearsal deletes its files too early

Status: fixed

- **Found by:** an independent test of the third fixes to task processes
- **Showed as:** A result's `__del__` updates a file with `r+`, or looks at one that it has just written, and then removes its folder. Later tasks find the folder gone, as in 0.3. The first fix of finalisers had kept it.
- **Cause:** In task/rehearsal.py, files opened to write are replaced by the null device, so the finaliser raises before it reaches the removal. `rehearse` takes that exception for the finaliser's own, and calls it harmless.
- **Fix:** The rehearsal of every finaliser was undone. As before, only one whose code names a deletion is rehearsed. That reopens [finaliser-deletes-through-other-code](finaliser-deletes-through-other-code.md), which 0.3 had too. [An audit hook](../live-objects.md#finalisers) has since replaced the rehearsal.
- **Cost:** none
- **Test:** `tests/cluster/test_finalisers.py::test_a_result_keeps_a_folder_that_its_finaliser_removes_last`
