# A frame with an `Int64` column was taken to differ when it was made again

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** One worker's death failed a deterministic job with `ResultDiverged`.
- **Cause:** Results were compared by their bytes. pandas pickles its dtypes' caches, which fill as
  a process does other work. Which parts of a value are one object, Arrow's chunks and unset bytes
  have the same effect.
- **Fix:** Every result but a scalar or a plain array now has a *meaning*
  (`serialization/meanings.py`): the hash of a pickle with no notes of identity, in which pandas'
  and Arrow's objects are reduced to what a user can see. Results with equal meanings are one
  generation. Making the stored bytes canonical instead would have voided every checksum in existing
  state folders. A value whose lists or dicts form a loop, or repeat a part over 64 times its size,
  is hashed with its identities.
- **Cost:** Such a result is pickled and hashed twice, and the scheduler keeps and journals one more
  number for it.
- **Test:**
  `tests/serialization/test_meanings.py::test_processes_with_unlike_pasts_agree_on_every_type`,
  `tests/cluster/test_made_again.py::test_equal_results_in_other_bytes_are_not_taken_to_differ`
