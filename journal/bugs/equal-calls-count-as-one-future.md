# The futures of two equal calls counted as one

Status: fixed

- **Found by:** an independent test of one machine's answers
- **Showed as:** After two `submit`s with equal arguments, `wait(...).done`, a set of the futures or a
  dict keyed by them silently lacked one, so a sum over them was short. 0.3 did the same.
- **Cause:** Futures were equal if they shared a result.
- **Fix:** A future is equal only to itself, as on Dask. Equal calls still run once.
- **Cost:** A program that compared two futures with `==` must compare their `key`.
- **Test:** `tests/client/test_whose_future.py`
