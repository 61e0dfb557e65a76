# Upgrading a folder once

## The problem

Version 0.4 read old rows as they were, so old formats lay on the path of today's work: a field in
every `Run` and every order to a slot, a translation of every journalled fact, a look-up for every
copy that a worker reported, a wait in recovery, and two messages, an event and an effect to take
bundles apart. A review counted 550 lines. Any cheaper path for a task would have had to keep them.

## Options

| Option | Outcome |
|---|---|
| Refuse formats 1 to 3, and have users go by way of 0.4 | Rejected: unfinished jobs would be lost, and every release's data must open whole |
| Translate rows as they are read | What 0.4 did. It never ends, since the rows stay old |
| Rewrite the rows as the folder is opened | Chosen |

`Journal` rewrites them in one SQLite transaction, which also sets the format, so a crash leaves the
old folder or the new one. The new rows follow from the old ones alone. So standbys each upgrade
their own folder, and equal heads still mean equal rows. A damaged row refuses the upgrade and leaves
the folder for its own release to repair.

Tried with a leader and a standby of each of 0.3 and 0.4, killed halfway through two jobs on 60,000
chunks: the rewrite took 2.9 and 2.8 s, both answers were right, and nothing was recomputed. The
journal of 0.3, with its tiles, grew from 59 to 118 MiB.

A task from 0.3 or before has to store its result as its release did, or its checksum would not
match. Its payload is now wrapped in a pickle that arranges this as it is loaded, and `program.load`
undoes that for the next task. An ordinary task pays for one test of an empty list. A tile's members
each get their own steps: sharing the tile's payload, as they did in memory, would have stored it up
to 128 times.

## Bundles

A worker now takes its bundles apart before it joins, with plain reads and writes. It first seemed
that it could then drop them. But a task of 0.1 that split its input stored a bundle too, and only
the scheduler knows which kind a key is. So the bundle stays listed beside its first member, as
another generation of that key, and the scheduler refuses whichever is wrong. That costs room for
the bundles twice over, and it made the order simple: nothing changes until every member is synced.

If 0.3 had lost its members' checksums in two crashes, they get a stand-in that no copy has. The
bundle's own would have let the bundle pass for its first member. A member's copy names that
stand-in, and the scheduler looks at this only for a copy that it is about to refuse. I had meant to
leave no such trace in the scheduler, but without it those results would be lost.

The catalogue's new mark does not begin as the old one does. An earlier worker empties a spill file
whose mark it takes for a later version's, and the rows are the same.

## The exchanges of 0.2

Blocks have been laid out otherwise since 0.3, so 0.4 took the first recomputation of 0.2's on trust.
With an unseeded source, a user could get a mix of two versions and no error.

| Option | Outcome |
|---|---|
| Compare the checksums anyway | Every shuffled dataset that a user has read is lost |
| Run the task twice, and compare those | Misses a source that has changed since |
| Compute 0.2's checksum of a block beside today's | Says nothing of a join, or of the steps fused behind it |
| Keep 0.2's code for the tasks that it finished | Chosen: 700 frozen lines, and all four kinds of exchange in `values-2.tar.xz` match their checksums |

Unfinished tasks use today's code, which reads both layouts. 0.2's code can't read later blocks, and
a folder that 0.3 or 0.4 has opened does not say who made each. There today's code runs, and a
result of 0.2's counts as different: it is redone, or gives `ResultDiverged`. Tried by way of 0.3, of
0.4 and of both: the shuffled frame was refused, and the other three kinds were made again. A batch
does show that 0.2 accepted it, but not that 0.3 never finished or redid its blocks, and a wrong guess
would have 0.2's code read a layout that it does not know.

## Effects

Old formats kept no results and marked no writers, so an upgrade that lost the spill folders would
clear a half-written folder again, and append rows twice. The upgrade marks Dask's writers by the
names in their payloads, and keeps each result whose checksum is that of `None`. In `jobs-4.tar.xz`
without its spill folders, the clear is not repeated, and `to_sql` fails with each row there once.
Keeping every `None` was wrong. If the step that emptied a table had returned a count, it ran again
once the results were lost, and the finished inserts did not, where 0.4 would have redone them all. So a
`None` is kept only if each step before it is kept too, or serves it alone. Others are only marked, and
run again as they would have under their release. Dask's appends are kept regardless.

Large functions and expressions are literals, as is the writer of a Parquet file with 200 columns, so
those are searched too. No old folder says what was running, so an unfinished append whose inputs
were made fails until its user retries it: see [the bug](bugs/upgrade-repeats-a-cut-append.md).
A user's own writer that returned anything else runs again, as it would have under its release.

## The rules in detail

### Old data

A folder in an older [format](../docs/reference/limits.md#stored-formats) is converted once, as it is
opened. `former/state` rewrites a state folder's rows in one transaction, and `former/spill`
converts a spill file. A stored task must still produce the bytes that its checksum describes. Where
those would now differ, its payload calls `former/payloads`, which stores and exchanges values as
its own release did.
