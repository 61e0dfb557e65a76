# Outside S3, the cache keeps an answer for a folder that changed while its job waited

Status: open

- **Found by:** the work on [objects that come and go](cache-keeps-an-object-that-came-and-went.md)
- **Showed as:** A task is sent a folder of another fsspec store. An object is added while the job waits, and is removed later. The answer that saw it then hits. Without the change back, the next job misses.
- **Cause:** For those stores the hooks see the paths that a task asks for, and not the answers.
- **Tried:** Demanding each path in the cover's listing would end the hits for a folder of over 256 objects, as a path has no time, and would still miss listings. Each store's answers need a hook of their own.
- **Test:** `tests/recall/test_surroundings.py::test_a_folder_outside_s3_has_its_objects_in_its_cover`
