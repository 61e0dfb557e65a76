# Writes with `ChecksumAlgorithm` failed

Status: fixed

- **Found by:** an independent test of the connectors
- **Showed as:** S3 refused to complete an upload that Dask would have sent whole.
- **Cause:** Objects went up in parts whatever the user's options, and the parts' checksums were not
  listed.
- **Fix:** Only listed options are uploaded in parts. Any other leaves the upload to s3fs.
- **Test:**
  `tests/objects/test_uploads.py::test_an_option_that_is_not_listed_leaves_the_upload_to_s3fs`
