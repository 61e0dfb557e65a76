# With no limit on the stack, a paged block that grows turns to zeros

Status: fixed

- **Found by:** an independent test of what the code assumes of the kernel
- **Showed as:** Under `ulimit -s unlimited`, 40 MiB of a paged task's bytes read as zeros, or it died in `realloc`.
- **Cause:** Any block below the heap's end was taken for the heap's. Under that limit Linux puts maps below the heap, so glibc remapped a piece of the page file away from its place.
- **Fix:** Both ends of the heap are tested, in the gate and in Python.
- **Test:** `tests/cluster/test_paging.py::test_a_block_grows_rightly_if_maps_lie_below_the_heap`
