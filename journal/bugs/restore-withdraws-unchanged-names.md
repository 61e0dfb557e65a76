# After over 256 names have been replaced or removed, a restore withdraws the unchanged ones too

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** A backup is restored beside running workers. Every dataset, module, plugin, token
  and variable gives an error until it is set again.
- **Cause:** Workers remember 256 changes. Past that they could not say which names had changed, and
  an error is safer than an old value. A larger table would only move the limit.
- **Fix:** Workers also keep the version of each dataset, file and token that exists now. A name that
  has the folder's version there has not changed. The stamps that variables, events and queues share
  are never forgotten.
- **Cost:** For each such name, about 100 bytes on every worker and 18 in each greeting.
- **Test:**
  `tests/cluster/test_restoring.py::test_a_dataset_a_module_and_a_token_that_did_not_change`
