# A revoked user went on through a task's token, or her actor

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** While a dataset of hers was published, a saved task's token ran new work and read
  others' results. Her published actor did the same.
- **Cause:** That token worked for as long as any task of hers was on record, and clients in tasks
  were spared.
- **Fix:** A revocation ends all her tasks' tokens, clients and actors. A later `user add` does not
  revive them.
- **Cost:** A task of her datasets that uses a client fails if it must run again.
- **Test:** `tests/core/test_revoked.py`
