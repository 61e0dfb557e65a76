# A writer that is killed after its headers empties the object

Status: fixed

- **Found by:** trying what SeaweedFS 4.18 makes of a `PUT` that ends early
- **Showed as:** An empty object in place of the old one, in 1 of 5 tries, when a reset came right
  after the headers.
- **Cause:** botocore sends `Expect: 100-continue`, so the headers travel alone. SeaweedFS takes an
  end before the body's first byte for an empty body.
- **Fix:** Dask's writers send no `Expect` with a whole object, so the headers leave with the body's
  start.
- **Test:** `tests/objects/test_uploads.py::test_a_writers_headers_never_travel_alone`
