# An empty state folder told users that their tokens were revoked

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** Their clients closed for good.
- **Cause:** Any unknown token was taken for a revoked one.
- **Fix:** A client names the scheduler that last welcomed it. If the folder does not know that one,
  the refusal is not final.
- **Cost:** none
- **Test:**
  `tests/cluster/test_wrong_starts.py::test_an_empty_folder_closes_no_users_client_and_frees_no_lock`
