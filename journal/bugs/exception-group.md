# An `ExceptionGroup` with a member that pickles badly lost all its members

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** It arrived as a bare `RemoteError`.
- **Cause:** Only the outer exception was tried in other forms.
- **Fix:** Each member is packed as it would be alone, at any depth.
- **Cost:** None.
- **Test:**
  `tests/client/test_ending_waits.py::test_a_group_of_exceptions_arrives_with_members_that_pickle_badly`
