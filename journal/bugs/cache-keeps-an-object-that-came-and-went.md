# The cache keeps an answer for a bucket's folder that changed while its job waited

Status: fixed

- **Found by:** the work on [what changes after a name](cache-keeps-what-changed-after-its-name.md)
- **Showed as:** A task is sent a folder of objects. One is added while the job waits, and is removed later. The answer that saw it then hits. A web page, or an object that Arrow reads, can do the same. Without the change back, the next job misses.
- **Cause:** For those a cover has only the URL. An ETag is compared only for an object that is named by itself and read through botocore.
- **Fix:** A folder's cover [lists its objects](../cache-asks-the-workers.md), and a task that finds any other on S3 is not kept, nor one that gets a page with another ETag. Other stores [remain](cache-keeps-a-passing-object-outside-s3.md).
- **Test:** `tests/recall/test_old_answers.py::test_an_answer_is_not_kept_under_a_folder_that_lacks_an_object_that_it_found`, and `tests/recall/test_surroundings.py`
