# One user's `replicate` filled another's quota

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** bob replicated ann's published table and left. Her next task failed with
  `ClusterFull`.
- **Cause:** Anyone could raise a count of copies for good, and all copies were charged to the
  result's owner.
- **Fix:** Further copies are charged to the user who asked, and are kept up only while his client
  holds the result. An operator's count still lasts.
- **Cost:** a new kind of fact in the state folder
- **Test:**
  `tests/core/test_rights.py::test_anothers_copies_are_his_and_are_kept_up_while_he_holds_the_result`
