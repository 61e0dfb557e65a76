# Writing the state folder beside a busy loop

A job is acknowledged only when it is durable, and the writer thread shares the GIL with a
scheduler that is rarely idle. `executemany` looked like the cheap way to write many rows. But
`sqlite3` gives up the GIL for every row, and can wait 5 ms to get it back.

| 1,000 rows of 200 bytes, loop busy in 20 ms turns | Until durable |
|---|---|
| `executemany` | 1,850 ms |
| One statement holding all the rows | 40 ms |

These are single runs, on ext4 in an AMD EPYC virtual machine. With the loop idle, the one
statement took 12 ms, and a single row 1.2 ms.

So the writer reduces all that is queued to its net effect, deletes and then appends, and applies
each in statements of up to 4,000 rows.

In a loop of single tasks the writer was busy for 40% of the scheduler's samples, with commits that
nobody waited for: every change was written within 5 ms, in case its client did. A client now says
when it waits, and gets its write at once. Other changes are gathered for 50 ms.

For small commits, compiling the statements counts.
Caching eight of them, and asking a roomy disk for its free space only twice a second, took a small
commit from 456-539 µs of CPU to 309-345, on a busy machine. A larger cache would pin more blobs.

`auto_vacuum` alone did not give space back: in WAL mode the file shrinks only at a checkpoint, and
44 MiB stayed after every row was deleted. The writer now checkpoints when 4 MiB can be freed.
