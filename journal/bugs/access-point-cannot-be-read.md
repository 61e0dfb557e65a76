# A folder behind an access point could not be read

Status: fixed

- **Found by:** an independent test of the connectors
- **Showed as:** An error from `read_parquet`.
- **Cause:** The planner cut the path at its first slash, which is inside the ARN.
- **Fix:** s3fs splits the path.
- **Test:** `tests/objects/test_listing.py::test_an_access_points_name_is_not_cut_at_its_slash`
