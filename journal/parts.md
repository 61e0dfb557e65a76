# Cutting an array's graph into parts

## The problem

An `anomalies` job smooths a field, takes off its climatology, rechunks it to time series,
fits a model and forecasts. Only the edges of its bands of rows need to leave a machine. Yet on 14
machines it took 191 s, moved 350 GiB and wrote 232. Three things caused that.

- The scheduler deals roots in runs, so the 48 blocks of one band were made on many machines.
- A time series that straddled two bands made one band's exchange take a cut of every block of the
  next. So each block was cut twice, and a band was kept until its neighbour was finished.
- Dask gives an array that is passed to a delayed call keys of its own. The whole pipeline
  therefore runs twice, and nothing was known of the first copy's sizes.

Figures are single runs of the simulator unless they say otherwise. Real graphs went through the
client's compiler, and each task took a time that follows its bytes. Machines have two workers of 4
slots and 2 GiB, links of 250 MB/s and disks of 1 GB/s, and the data is 3 GiB a worker.

## What we chose

**Cut by size** (`graph/parts.py`). Halos, partial sums and tables are light. The other edges join
tasks into parts. Dask's notes were wrong for halos and for a reduction's first step, and missing
inside delayed calls, so `dask_compat/expansion/sizes.py` corrects them.

**Deal parts in rounds** (`graph/deals.py`), each to the fewest workers that it fits in. A round's
parts are neighbours, so the halos that they need are made at the same time. Long runs of bands for
each team would start every run's ends at once. Parts that are left over share the whole cluster.

**Sew the seams** (`dask_compat/exchanges/arrays.py`). A band's exchange takes only its own blocks,
and the few new chunks that straddle two bands are joined afterwards. Each block is cut once, so
the cut fuses with the step before it, and `anomalies` has a fifth fewer tasks.

`python -m benchmarks.parts NAME`, on 4 machines. Seams are sewn in both columns. Seconds, then GiB
between machines and GiB written:

| Job | Whole | In parts |
|---|---|---|
| `anomalies`, a model of that job | 177.5, 87.3, 48.8 | 43.0, 3.4, 7.1 |
| `kept_series`: time series kept for their mean | 30.9, 13.5, 20.9 | 13.9, 0.0, 18.1 |
| `two_fields`: a product of two rechunked arrays | 26.6, 12.8, 5.5 | 8.6, 0.3, 4.6 |
| `squares`: halos in two directions, then a rechunk | 32.0, 18.3, 9.6 | 24.7, 3.6, 8.6 |
| `columns`: `(x - x.mean(0)).std()`, with no exchange | 19.6, 10.6, 0.0 | 9.8, 0.0, 0.0 |
| `split_files`: blocks of 128 MiB, each cut in 64 | 40.2, 25.3, 24.6 | 15.0, 0.0, 0.0 |

## What each step gains

The job's own graph on 4 machines, where its tasks alone take 36 s. The rows were measured as
the work went on, so neighbours differ by more than one change, and 2 s is noise.

| Design | Seconds | Between machines | Written |
|---|---|---|---|
| Neither seams nor parts; without seams the graph is one part | 157 | 81 | 51 |
| Seams alone | 116 to 131 | 79 | 21 to 23 |
| Teams for roots, while a root with no team starves behind them | 95 | 26 | 56 |
| That cured, with a band on one worker, which it overfills | 53 | 8.0 | 35 |
| A band on one machine | 51 | 7.4 | 8.3 |
| The same, but left-over parts get ordinary teams | 55 | 11.5 | 9.8 |
| The same, but every round is dealt in one direction | 50 | 8.6 | 10.0 |
| **Every task of a part names its team, so few are stolen** | 43 to 45 | 4.2 to 5.3 | 7 to 11 |

Then, on 14 real machines, it took 67.9 s, but still wrote 177 GiB, of which 101 were source blocks.
The simulator showed the same once its messages took 40 ms.

- **Roots wait.** A part's roots for the whole job are ready at once, and a worker whose band was
  held up went on to later ones. Pacing let them through in three ways: it searched 64 results,
  mostly halos; its wait ran out once the earliest awaited task had ended; and its allowance between
  searches was a count, which a tiny task set high. With 40 ms messages 26 GiB written became 8.7,
  and without, 11 became 3.1, at a cost of 2 s. Real processes on one machine wrote 1.7 GiB against 3.4.
  `squares`, whose halos come from the next round, pays most: 24.7 s against 18.0.
- **Short tasks keep to their machine.** Near the end, idle workers stole the roots of bands that
  were under way, whose every later step then crossed a link. On 14 machines: 53 s and 32 GiB
  between machines, against 43 s and 16. Never stealing across machines gave 42 s and 12, but would
  leave an uneven job uneven, so a task may go if it outlasts six copies of its data. With roots
  waiting too, that is 45.6 s, 16 GiB between machines and 3.7 written.
- **Sections in their users' order.** Pacing takes an exchange's blocks to be freed when its last
  section is used. That was the survey's, which is used first, so a full worker waited seconds for
  memory that could not come free. Two jobs like `kept_series` and `two_fields` went from 35 to
  20 s and from 23 to 9.
- **A split block is not hot.** With 64 pieces it was, and was copied to every idle worker. Blocks
  of 256 MiB took 41 s whole, 25 s in parts, and 15.5 s once they stayed where they were made.

## What lost

- **Sorting the order part by part.** The depth-first walk goes that way already, and makes a
  neighbour's halo just in time. Sorted, `squares` took 23.3 s against 17.0, and `anomalies` 50.8
  against 43.8.
- **A part on two machines,** when it overfills one. A band of 3 GiB took 47 s, with 26 GiB between
  machines and 24 written. On one machine it took 44 s, with 6 and 35. A band of 6 GiB gained little
  on one machine, 57 s against 61, and wrote 65 GiB against 39, so such a graph gets no teams.
- **Sizing an array by its largest chunk.** A group-by leaves uneven chunks, so a band seemed 2.6
  GiB where it was 1.6, and was spread over two machines.
- **Running the shared pipeline once,** by undoing Dask's renaming. That took 29 s against 45, but
  wrote 31 GiB against 11, since the series must then be kept until the model is fitted. With a
  cheap source it would only add spilling, and it changes how often a user's function is called.
  It is not built.

## Before the first task

For 28 workers, on a busy machine, in seconds:

| | `anomalies` | `sessions` |
|---|---|---|
| The client imports its libraries, inside the timed part | 1.3 to 2.2 | 1.9 |
| It builds the collection | 2.2, of which 0.8 collecting garbage | Under 0.1 |
| It compiles the graph | 1.4 to 2.3 | 0.6 |
| The first tasks import the same libraries | About 1.5 | Not timed alone |

The collector is now paused during a rechunk, which leaves 0.2 to 0.3 s of that 0.8.

Workers could import while the client works. Told when it starts to compile, they would gain 1.5 s
of 50 in `anomalies`, and 0.6 in `sessions`, for a new message to every worker. Told when it connects or
imports, they would load NumPy before a `client.run` has set its variables. Neither is built.

Without compiled `.pyc` files, `import dask.dataframe` took 6.2 s against 3.4 on the same busy machine,
and every process pays that. `uv` compiles them only with `--compile-bytecode`.

## What is left

- Only arrays have sizes, so dataframes and delayed calls are never cut. Nor is a graph in tiles.
- Parts must be about equal, and side by side. Others are left to the scheduler.
- A stencil needs the next band's blocks for their edges, so a lone machine holds two bands. Two real
  workers of 2 GiB with 7.5 GiB of data still write 14 GiB, against 27 without parts.
- A part's exchange takes two hops if the cluster would need them, though its team would not.
- A spilled result that a task only slices is still read, and its slices may be written again.
