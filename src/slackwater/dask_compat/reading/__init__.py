"""Has Dask's readers use `slackwater.objects` for S3. Dask's own code still decodes every byte."""
