# The cache asks the workers for their packages, and lists a folder's objects

## The workers' packages

A name had only the client's, so an upgrade of the workers alone gave the old answer.

| Option | Outcome |
|---|---|
| Demand the client's packages on the workers | It ends caching for most laptops |
| A digest in each worker's greeting | Every start reads each package's list of files, and a later installation is missed |
| The same in its heartbeat | An old answer for a second after the installation |
| Remember the last workers' digest | If all hits, no worker starts, and an upgraded image is never seen |
| **Ask up to eight workers at each cached submission** | Chosen. With none, the client's own packages stand in |

The sample only gains hits. A task's process checks that it runs one of the name's digests, or its
result is not kept. A process that has imported a replaced package gives way to a new one. If it had
inherited that, nothing that it makes is kept.

A cached submission takes one more round trip, or 3 s if a sampled worker has just frozen. A task
process lists its packages as it starts. A client whose packages differ from the workers' gets no
hit while there is no worker. Results that were cached before are not found.

## Objects that come and go

An object that is replaced, or removed and put back, has a new time, so its folder's name never
recurs. Only a newcomer that leaves again brings a name back. So the check is only that each object
which a task finds was in the client's listing.

| Option | Outcome |
|---|---|
| List the folder again as the task ends | It misses what left during the task |
| A digest of every object in each cover | Quadratic for a store that every task is sent |
| **Digests of the latest 256, and a time for the rest** | Chosen. Both times are the store's own |

It costs up to 2.5 KiB in a cover. In a larger folder, a multipart upload that began before the latest
256 objects passes for an old one, as S3 dates it by its start.
