# Outside S3, the cache keeps an answer for a folder that changed while its job waited

Status: fixed

- **Found by:** the work on [objects that come and go](cache-keeps-an-object-that-came-and-went.md)
- **Showed as:** A task is sent a folder of another fsspec store. An object is added while the job waits, and is removed later. The answer that saw it then hits. Without the change back, the next job misses.
- **Cause:** For those stores the hooks see the paths that a task asks for, and not the answers.
- **Fix:** Every store's folder has its listing in the cover, as on S3. As a cached task ends, it finds the objects at each place in such a folder that it asked for. For a pattern, which an independent test showed to be missed, that is the folder before its first wildcard. If the listing lacks one, its result is not kept.
- **Cost:** One more listing for each such place, in cached tasks outside S3.
- **Left:** An object that has gone again by the task's end, and a listing through a file system that is not asynchronous, which no hook sees.
- **Test:** `tests/recall/test_surroundings.py::test_a_folder_outside_s3_is_kept_unless_an_object_came_while_its_job_waited`
