# Cancelling an output that has failed leaves its inner tasks running

Status: fixed

- **Found by:** the record checker, in an independent test of the core
- **Showed as:** One task of a graph raises while another is stuck. The user cancels the output, and
  the stuck task keeps its slot until the client closes.
- **Cause:** `Lifecycle.cancel` does nothing for a task that has failed, so its inputs are never
  called off.
- **Fix:** Cancelling a failed output stops its graph's running inner tasks that nothing needs.
- **Cost:** none
- **Test:** `tests/client/test_reach_of_cancel.py::test_cancelling_a_failed_output_stops_its_inner_tasks`
