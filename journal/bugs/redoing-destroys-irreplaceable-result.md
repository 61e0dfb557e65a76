# A worker's pause destroys a finished result that lies on another worker

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** A model is made from an unseeded sample and a table that has since been released and can't be made again. The sample's worker pauses for 5 s. The model's copies are deleted, and it fails for good, though no byte was lost.
- **Cause:** When the sample came out differently, `Generations._replace` undid all that was made from it at once, without knowing that it could be redone.
- **Fix:** The lost result is put on trial (scheduler/trials.py). Each released input that the redoing would take is first made once more. If one can't be, the finished results stand, and the lost one waits for its holder or fails with `ResultDiverged`. While a user holds one of those results, a holder that may be back is also awaited for 30 s. What remains is in [redone-task-fails-by-itself](redone-task-fails-by-itself.md).
- **Cost:** Only when a lost result comes out differently: it and those inputs run once more, and it may wait 30 s.
- **Test:** `tests/cluster/test_held_results.py::test_a_pause_does_not_undo_a_result_whose_other_input_is_gone`, `tests/core/test_redoing.py`
