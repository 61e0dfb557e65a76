# A paged task could wait for memory inside its own fork

Status: fixed

- **Found by:** an independent test of paging
- **Showed as:** A task with 250 MiB on a worker of 160 forked ten times. In 5 of 7 runs of one build it raised `TaskMemoryError`, which blamed shared memory, stacks or other programs.
- **Cause:** The parent's first faults after the fork can bring a signal, whose handler waited for room. But nothing is paged out until the fork's own handler has run.
- **Fix:** The forking thread does not wait until then. All of 12 runs then finished.
- **Test:** None shows it each time. It took the full window that pages with checksums left at a fork, and those have been undone.
