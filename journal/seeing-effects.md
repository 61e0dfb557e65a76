# Seeing that a run had an effect

The scheduler is more careful with a task that was seen to write. The mark must cost an empty task
about nothing, and should not be set by readers, since marked results are saved.

Eleven writers and nine harmless tasks (those of `tests/task/test_effects.py`) ran in a task process
on ext4, with three ways of watching.

| Way | Writers seen | Harmless tasks marked | Cost |
|---|---|---|---|
| A Python audit hook | 9. Not Arrow or SQLite | 3, with a filter on `open`, remove and rename that leaves out `__pycache__` | `id` is audited: it takes 3.3 times as long, and `copy.deepcopy` 1.5 times |
| The same, with a dict's `pop` as the hook, which runs no Python | It sees no paths | | `id` 2.5 times and `deepcopy` 1.9 times, on a busy machine: the cost is in the call |
| The kernel's count of blocks written (`ru_oublock`) | 5. No removal, rename, program or empty file, nor an append to a page that is dirty | 3: temporary files, `local_directory`, and a `.pyc` | 1 µs for each look |
| **The gate's wrappers of `close`, `unlink` and `rename`** | 11 | 0 | Three accesses to a page for each task, and one more `fcntl` for each `close` |

The audit hook looked the best beforehand, as it needs no C. But a hook can't be removed, and it
slows code that touches no file. The gate had those wrappers already, to count files in memory.

Looking at `close` and not at `open` tells SQLite's `select` from its `insert`, as both open the file
to write. A file that the run made and removed does not count, up to 32 at a time. Of the first imports
of twelve libraries only h5py's is marked, as it starts a program.

Sockets say nothing: a `GET` looks like a `PUT`, and TLS hides both. So the method is noted in
`http.client` and `aiohttp`, which boto3, requests and s3fs use.

It misses what is sent to a database server, Arrow's own S3 client, a file that is still open when the
task ends, `mkdir` and `rmdir`, static programs, and anything under `/dev` or a `.cache` folder.

The same wrappers fence a second run whose later tasks have written: it is killed before it removes or
renames a file that is older than itself. An error in its place would run its `finally` blocks, and
`rmtree(ignore_errors=True)` would hide it.

## The rules in detail

### What is seen

A task is marked if it is seen to change and close a file, set its mode or time, or remove, rename or link to it. Files that it creates and
  removes itself don't count, nor do lock files, or those in `local_directory`, `/dev`,
  `__pycache__` or `~/.cache`;

Detection is not complete. It misses other database drivers that are used directly. A write to a file
that stays open, such as a log, does not count, but a [second run's](../docs/reference/promises.md#second-runs) appends are then
left out. A temporary file counts until it is removed, unless it is in `local_directory`.
