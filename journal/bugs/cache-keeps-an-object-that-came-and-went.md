# The cache keeps an answer for a bucket's folder that changed while its job waited

Status: open

- **Found by:** the work on [what changes after a name](cache-keeps-what-changed-after-its-name.md)
- **Showed as:** A task is sent a folder of objects. One is added while the job waits, and is removed later. The answer that saw it then hits. A web page, or an object that Arrow reads, can do the same. Without the change back, the next job misses.
- **Cause:** For those a cover has only the URL. An ETag is compared only for an object that is named by itself and read through botocore.
- **Tried:** Nothing was built. Every object's ETag would make each task's cover as large as the folder, and a listing's pages would have to be compared too.
- **Test:** `tests/recall/test_old_answers.py::test_an_answer_is_not_kept_under_a_folder_that_lacks_an_object_that_it_found`
