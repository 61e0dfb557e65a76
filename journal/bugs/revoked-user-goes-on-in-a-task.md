# A revoked user went on through a task's token, or her actor

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** While a dataset of hers was published, a saved task's token ran new work and read
  others' results. Her published actor did the same.
- **Cause:** That token worked for as long as any task of hers was on record, and clients in tasks
  were spared.
- **Fix:** A revocation ends all her tasks' clients and her actors. While a task of her datasets
  runs, its token can take locks, and nothing else. A later `user add` does not revive it. Refusing
  the token outright was tried first, but a reader with a `SerializableLock` could then not run
  again.
- **Cost:** A task of her datasets that submits tasks, or is using its client at that moment, fails.
- **Test:** `tests/core/test_revoked.py`
