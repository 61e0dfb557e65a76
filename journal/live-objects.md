# Locks and generators in tasks

## SerializableLock

Version 0.2 looked for these locks in a graph, and made each holder take the one before it as an
input. It missed locks in `map` and in attributes: 53 of 200 updates were kept. One holder's error
also failed all later ones.

| Option | Result |
|---|---|
| Search harder, and order holders by a resource | No search finds a lock inside the user's own pickle. Not built |
| Replace it as it is pickled | `copy.deepcopy` in a task, or `SerializableLock(token)`, would lock nothing again. Not built |
| In a task, any lock made from a token is the cluster's `Lock` | 200 of 200. Built, and the search was deleted |

The cost is a round trip and a disk write for each acquisition, and that a waiter keeps its slot.
Locks that only guard code that is not thread-safe would make a cluster read one file at a time, so
libraries' globals and that of `from_array(lock=True)` stay with their process. A Zarr write locks
only the chunks that it covers in part.

## Generators

A returned generator was drained into a list, so `iterparse` with `clear()` summed to 0. It is now
handed to the next step as it is. At the end of a chain it stays in its process, like anything else
that can't be pickled. Bags are the exception, as their partitions must move: they are listed, and
items for a later task are copied as they are yielded.

Draining everywhere with such copies was the other option. It can't serve an endless generator, and
it changes when a generator's side effects happen.

## Amounts of a resource

Each distinct amount had a queue, and every task's end searched them all: 3,000 amounts kept another
client waiting about a second. Amounts within a factor of two now share a queue, and those that fit
no worker wait apart, so that they block nothing. The other client waits 6 ms.
