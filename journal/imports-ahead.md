# Importing libraries ahead of a new worker's tasks

## The problem

On a new cluster, a night that merges with a lookup table began like this: the client imported Dask's
dataframes and planned for 0.9 s, the table's task imported them for 1.9 s and read for 0.4, and the
index took 0.3. Only then did other workers get a task, and each of their processes imported the same
libraries, and kept its own copy of 100 MiB.

## Options

| When a worker imports | Why not |
|---|---|
| As it starts | It costs every worker 150 MiB and 2 s, and comes before any plugin |
| When a client connects that has imported them | Scripts import what their tasks never use |
| When a task on another worker does | One task's torch would reach a thousand workers |
| When a graph is submitted | Safe, but nothing overlaps the client's own import and planning |
| **When a connected client imports a collection, or builds a frame** | |

Only an idle worker with no set-up heeds it, and only if sharing the libraries pays by the usual rule.
That rule never shares on a worker of one slot. On 256 such machines, imports then took 13% of each
one's CPU, since a second process for reading needed a template after all. So one slot counts as two.
Its first tasks wait for the import, which they would otherwise each repeat.

A plugin or `client.run` may install a library, or set a variable that one reads on import. If either
comes before any task, the worker drops what it has imported, so nothing can tell.

## Figures

One worker of four slots and 2 GiB, and 32 local files:

| | Before | After |
|---|--:|--:|
| The table is made, seconds after the script begins | 3.2 | 2.9 |
| Core-seconds of task processes | 36.9 | 30.3 |
| Idle processes after a small job, MiB | 600 | 202 |

The worker still takes 2.2 s to import what the client does in 0.9, as the client had pandas and s3fs
already. That is now the longest step before the night's real work.

At first a worker that had run any task did not listen. So after one warm-up call, each of four slots
imported for itself, which took 5 of a small join's 20 core-seconds. Now it listens, and forks replace
the processes that have cached less than the libraries would add.

Arrays were announced only by their import, which most scripts do before they make a client. A night on
Zarr then had every process import Dask's arrays, zarr and s3fs: 35 core-seconds, against 26 once building
an array counted too. The template also imports our own modules for frames, and reads any CA bundle
that the environment names. Each had cost every process up to 0.1 s.

A worker that joins later is not told, and a busy one does not listen. Their processes
import for themselves, as before. Once the template has the same libraries, a process's own copy counts
as a leak, so it is replaced when a task is short of memory, unless it has cached four times as much.
