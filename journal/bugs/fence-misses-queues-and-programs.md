# A second run's queues, events and programs' clients are not fenced

Status: open

- **Found by:** reading the fence, and an independent test of the fixes to second runs' children
- **Showed as:** With no error, a second run puts its item on a `Queue` again, takes one that was
  meant for later work, or clears an `Event` that has been set since. A program that it starts, and
  gives a token, overwrites later files and variables through a `Client` of its own.
- **Cause:** Only variables and datasets ask `writes.changing_name`. And `writes.page` is set only in
  a task's process and its forks, so another program's client doesn't know that it is fenced.
- **Next step:** Stop a fenced run before it changes a queue or an event that its family did not
  make. Have `writes.is_fenced` ask the gate, which the program has loaded.
- **Test:** the second expected failure in `tests/cluster/test_fenced_families.py`
