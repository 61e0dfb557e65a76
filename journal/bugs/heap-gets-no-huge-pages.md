# A task's heap gets no huge pages

Status: fixed

- **Found by:** a profile of the lake night, which had become slower than the release's
- **Showed as:** More time in page faults, and in the gate's looks at its own maps. Only the stretches of the heap that NumPy had asked for could have huge pages. It depended on the build: of 100 new processes, all had them with the release's gate, and none with a later one.
- **Cause:** For `glibc.malloc.hugetlb=1`, glibc 2.36 reads the kernel's mode into a buffer on the stack, and compares it as a string without ending it. The byte after it was whatever the gate's start had left there.
- **Fix:** The gate zeroes that part of the stack, and then starts malloc before it does anything else. The tasks of one worker with four slots spent 5.9 and 7.0 s in the kernel for 32 files, against 7.2 and 9.5 with ordinary pages.
- **Test:** `tests/task/test_huge_pages.py`
