# A short timeout blames a sound store

Status: fixed

- **Found by:** an independent test of the wait for the store's stamp
- **Showed as:** `Queue.put(future, timeout=0)` added a stored result and then raised `ClusterError`, saying that the store was failing. A caller that tried again added it twice. With an asynchronous client and a store that did fail, the error said that the queue had its value, but the value was taken back.
- **Cause:** The timeout, which is for the wait for room in the queue, also limited the write of the stamp. And a coroutine that raises undoes its step.
- **Fix:** The stamp has the 10 s past the timeout that the scheduler's answer has. That error undoes nothing.
- **Test:** `tests/cluster/test_stamped_names.py`
