# One machine with no route to the bucket failed the whole job

Status: fixed

- **Found by:** a night on 20 machines, with one fault at a time
- **Showed as:** `to_parquet` raised that machine's `EndpointConnectionError`, though three others could have written every partition.
- **Cause:** An exception was final unless the task had `retries`.
- **Fix:** A task whose request got no answer through botocore is tried on up to three other machines, if it has changed nothing. One of Dask's writers may have changed objects, since it starts again after a lost worker too. [Other libraries](arrow-without-its-bucket.md) came later.
- **Test:** `tests/objects/test_lost_route.py`
