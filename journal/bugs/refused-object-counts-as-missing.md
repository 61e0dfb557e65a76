# An object that the store refuses for a while counts as missing

Status: fixed

- **Found by:** an independent test of the store
- **Showed as:** S3 refused a stored result for 8 s, as it does an archived object, but gave the small `format`. A reader failed with
  `ResultDiverged`, where the release waited and got the value.
- **Cause:** To serve keys that may not list their bucket, any refusal beside a readable `format` counted as missing.
- **Fix:** That holds only if a name which is known to be absent is refused too.
- **Cost:** One more request after a refusal.
- **Test:** `tests/cluster/test_store_requests.py::test_an_object_that_is_refused_to_a_key_that_may_list_is_not_missing`
