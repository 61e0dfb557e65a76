# An upgrade lost results that were computed from shared views

Status: fixed

- **Found by:** an independent test of the fixes to arguments, stored values and classes
- **Showed as:** A published result from a state folder of format 5 raised `ResultDiverged` when it
  was made again, if its input held an array and its view, or a frame with an attribute.
- **Cause:** Only tasks of formats 1 to 4 stored such values as their release had. And the tasks
  that pack very many inputs lacked the mark of today's tasks, so they stored views in the old way.
- **Fix:** A task of format 5 stores them as its release did. Packing tasks have the mark.
- **Cost:** A job from before the upgrade finishes with that release's answers, so it lacks the
  fixes of `views-part-from-their-array.md` and `write-to-a-column-changes-its-copy.md`.
- **Test:** `tests/graph/test_last_digits.py::test_a_task_of_a_release_hands_on_arrays_and_frames_as_that_did`
  and `test_a_view_keeps_its_gaps_among_very_many_inputs`
