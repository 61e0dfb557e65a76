# What it costs to store an object

## The problem

Dask hands a result to the next task in the same process. Slackwater stores every result, which is
what lets it spill, copy and cap them. So work on many small objects lost to Dask, by up to 15 times.
Profiles of task processes showed three costs:

- Each result was pickled again for its *meaning*, the hash by which a recomputed result is compared.
- Any data that looked like a set's opcode, as most long lists of floats do, was pickled a third time.
- Each pass called Python for every object: our `reducer_override`, and cloudpickle's `ChainMap`.

## Each step by itself

Milliseconds to store a result with its meaning, on one core of a busy machine, where one figure can
be off by half. Each value has 50,000 items, except the 10,000 sets.

| | Dataclasses | Named tuples | Dicts | Decimals and dates | Sets | 5,000 columns |
|---|---|---|---|---|---|---|
| Before | 1,560 | 1,400 | 61 | 530 | 210 | 46 |
| Native hooks, and a walk for the meaning | 120 | 68 | 15 | 126 | 200 | 2.8 |
| Sets' tables read natively | | | | | 46 | |
| Cells stored by column | | | | 26 | | |
| Records | 20 | 13 | 8 | | 11 | |
| To load: before; now | 116; 20 | 98; 16 | 10; 15 | 19; 16 | 36; 7 | |

Dicts load no faster as records. Small values have the same bytes as before, and take, in µs:

| | Integer | Short tuple | NumPy number | Array of one | Array of 1 MiB | Frame of ten rows |
|---|---|---|---|---|---|---|
| To store: before; now | 1.6; 0.8 | 14; 1.5 | 16; 1.7 | 16; 1.7 | 5.2; 1.7 | 510; 240 to 390 |
| To load | 4.5; 0.7 | 4.6; 0.8 | 8.0; 1.3 | 6.4; 1.5 | 8.0; 2.2 | 120; 75 to 130 |

A small frame is still far from free. About half of storing one is pickle, with pandas' and Arrow's
own reducers.

## The meaning

| Option | Verdict |
|---|---|
| Hash only once two runs' bytes have differed | Impossible: by then the first value is lost |
| Hash the stored pickle, opcode by opcode | Not built. A pickle doesn't say whose identity counts, and has pandas' caches and blocks |
| A faster second pickle | Not built. With no memo, pickle looks a class up by name for every instance |
| Walk the value natively | Chosen. Python says once for each type what its parts are |

A container's hash is made from its parts' hashes, so a shared part is hashed once and the walk is
linear. That replaced a second attempt for loops. A first design hashed a reference to an enclosing
list by its distance, but then two such inner lists in different loops look alike. So an object that
is found within itself gets a number, as a user's object does.

State folders 1 to 4 record meanings of the old kind. Their tasks' payloads are marked as a folder is
opened, and those tasks still store and hash as they did (`former/meanings.py`).

## Records

With no Python in its hooks, pickle still took 1 to 2 µs to store a dataclass and 1.3 to load it. A
native reader of ordinary pickles would have kept the bytes, but not helped the storing. So a value
of 1,000 small objects or more is written in a format of its own, and whatever that doesn't know goes
in one pickle beside it.

The hard part is identity, as a class may hold one of its instances. Giving up whenever the two parts
share an object would always give up, since a dataclass shares its fields' names. So the pickle ends
with the objects that are in both, and the reader uses those in place of its own.

An array's decimals and dates have a simpler format, as text and day numbers. Records note every
object that they write, which costs too much memory beside 3 million cells.

## Twenty ordinary jobs

`python -m benchmarks.compare ordinary --systems slackwater,dask`: two workers of two slots on four
cores. The jobs were written before any of these changes, but with the causes above known. The
first run was of code that predates them. The walk and the hooks were written before its results
were known, but records and the work on sets came after some had been seen. No job was changed since.

Seconds, one run each on a busy machine. The last three columns were run in turn, and "now" includes
work elsewhere on the cost of a task. Differences of a third are noise.

| Job | First run | Dask then | Before | Now | Dask |
|---|---|---|---|---|---|
| `json-events` | 1.35 | 3.91 | 1.53 | 2.57 | 4.44 |
| `web-logs` | 6.84 | 3.23 | 8.53 | 1.73 | 4.48 |
| `bigrams` | 3.62 | 4.22 | 3.74 | 3.25 | 4.51 |
| `inverted-index` | 2.44 | 0.36 | 3.22 | 0.76 | 0.39 |
| `baskets` | 3.68 | 22.06 | 2.72 | 0.98 | 33.55 |
| `bootstrap` | 1.82 | 2.67 | 1.84 | 0.78 | 3.28 |
| `backtests` | 0.98 | 2.06 | 1.57 | 1.07 | 2.62 |
| `small-csvs` | 3.35 | 14.16 | 2.73 | 2.35 | 18.27 |
| `clean-text` | 1.34 | 2.64 | 1.62 | 1.71 | 4.19 |
| `explore` | 2.94 | 4.76 | 1.47 | 1.85 | 4.76 |
| `pivot` | 1.14 | 2.06 | 0.95 | 1.32 | 2.74 |
| `resample` | 1.16 | 2.58 | 0.91 | 1.00 | 1.82 |
| `enrich` | 0.91 | 2.35 | 1.53 | 1.07 | 2.72 |
| `apply-by-group` | 0.76 | 2.19 | 0.69 | 0.77 | 2.35 |
| `invoices` | 4.89 | 2.10 | 6.50 | 1.53 | 2.49 |
| `wide-features` | 2.29 | 6.88 | 2.59 | 3.06 | 6.74 |
| `sparse-text` | 1.32 | 2.46 | 1.37 | 1.38 | 3.17 |
| `grid-search` | 1.56 | 2.86 | 1.70 | 1.94 | 3.00 |
| `predict` | 1.95 | 3.20 | 1.76 | 1.51 | 2.68 |
| `components` | 0.84 | 1.30 | 1.15 | 1.12 | 1.55 |
| Times as fast as Dask, geometric mean | 1.64 | | 1.80 | 2.43 | |

## Eight more jobs

These (`ordinary/notebooks.py`) were each timed once before any profile of them, in the same way. We knew by
then that large arguments were slow, and had made their uploads overlap.

| Job | First run | Dask | Where the time went |
|---|---|---|---|
| `cohorts` | 1.00 | 3.19 | |
| `outliers` | 1.33 | 3.06 | |
| `means` | 3.29 | 8.30 | |
| `cells` | 2.74 | 4.51 | A fifth of the tasks' time is storing blocks |
| `duplicates` | 2.52 | 3.97 | Over half is Dask hashing the list in `from_sequence` |
| `online` | 1.62 | 3.91 | |
| `trends` | 3.40 | 4.17 | [A frame for each call](repeated-arguments.md). It now takes 0.94 |
| `selection` | 3.39 | 4.75 | 88% of the tasks' time is the user's function |

The first runs were 1.94 times as fast as Dask in the geometric mean. The aim was 2.5.

## Instances that are watched

Random reads of a hot list of dataclasses (`records`) lost on Python 3.11. Single runs of a script like it:

| | Seconds |
|---|---|
| Before | 20.3, under a profiler |
| An instance's bare table of attributes is watched, and it is given no dict | 14.5 and 18.0 |
| And a task prefers a used fork to a new one | 11.1 |
| Dask | 13.1 |

Pickling an instance gives it a dict, which would pass for a change. So a page that differs first has
such dicts taken away, and is compared again. We had blamed the checks for the loss, but they were a
tenth of the tasks' time. More went on copying pages again: a new fork was chosen over an idle one
that had its copies, which was then ended for lack of memory. 34 to 46 forks became 10. The benchmark
itself went from 19.7 s beside Dask's 15.7 to 12.0 beside 11.9.

## Imports

After `head()` on a worker of four slots, the next query took 1.4 to 1.6 s, as three processes that had run
nothing each imported pandas. They are now replaced once a template has the libraries, and it takes 0.25 s.
With that, sharing the client's import gains too, where it had gained nothing: a first nested job went
from 1.1 to 1.4 s to 0.8 to 1.0.

## What still loses

[Its own entry](what-still-loses.md) has each such job, its limit, and what was tried.
