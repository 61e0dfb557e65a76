# Sending only what is sliced from a rechunk

## The problem

The `anomalies` job fits a model to four days of each series, and its first pass exchanged all 1,440
days. A trace of every task showed 25.5 GiB gathered for tasks that kept 0.07. We had
[left this alone](slices.md), since Dask gives a merged block the type of its first piece, or a mask
if any piece has one.

## The options

| Design | Verdict |
|---|---|
| Rewrite `x.rechunk(...)[:4]` as `x[:4].rechunk(...)` as it is built | Can change a block's type. A loop of many slices would make as many exchanges |
| Leave out the sources that no slice reaches | Would also spare 2,400 subtractions, but can change the type too |
| Make smaller blocks, and shift each slice's index | A view would get other strides, so a sum of floats could get other last bits |
| **Send every piece, cut down to a *crop*, and join it into zeros of the full shape** | The slice runs as it was written, on a block of the same type and layout |

`graph/crops.py` finds the least box that holds all that is sliced from an exchange's outputs. Any
other use of an output puts all of that output in the box. A step in a slice saves nothing, and nor
does a slice that comes after another operation.

A block that is shorter than its chunks say moves later items forward, and so could bring zeros into
the crop. The join raises an error for that. Along a seam nothing is cropped, since neither exchange
sees the other's pieces.

## Figures

8 workers of 4 slots on 32 cores. The job gathers 25.6 GiB in place of 51.0, and sends 24 over
loopback in place of 43. With the first two changes of [the next entry](copies-of-a-block.md), its
first pass took 22 s in place of 31, and its second as long as before.
