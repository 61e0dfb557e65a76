# Limits that stay

The manual says less than the [four promises](../docs/reference/promises.md#the-promises) in the places below.
Where a promise is simply not kept, that is a [known issue](../README.md#known-issues), and is not here.

## No design removes these

| Limit | Why |
|---|---|
| A task may run twice after a fault, and repeat a side effect | A worker can die between the effect and any record of it. The task must then run again, or have no result |
| A result that can't be made again the same ends in `ResultDiverged` or `DataLost` once every copy is gone | The only other answer would be a guess |
| A lock whose holder is silent stays held, and an irreplaceable result on a silent machine is awaited | Silence does not tell a dead machine from a cut-off one. Only an operator can |
| A client that is silent for `client_grace` loses its work | For the same reason, some span must end it, or dead clients would fill the cluster |
| Nobody leads without etcd's majority, or after an unprotected leader's loss | Whoever did might lack an acknowledged write |
| An old state folder is noticed only if something else remembers a later change | Otherwise nothing tells it from the latest |
| Calls with no timeout wait for an absent scheduler, tasks for a named worker or a resource, and workers for a scheduler | Each may yet come. Timeouts end the wait, and `status` names it |
| A task that uses several times its worker's cap in no order fails | It is [paged](paging.md), but a disk gives 10,000 scattered pages a second where memory gives 100 million |
| Module globals differ between slots, a module's seeded generator repeats in each process, and a stored value is a new object | Processes on several machines share no heap. With one machine's threads, what a task finds in a changing global depends on timing too |
| A result that can't be pickled can't be fetched | It has no form outside its process |
| Last bits depend on the number of BLAS threads | So they do on one machine |
| The guard can't hold a task while the kernel gives it no core | Only the kernel could, through a cgroup, which kills where the worker would wait |
| Page cache and mapped files don't count towards the cap, but for those of paging | The kernel takes them back when it needs the room |
| The scheduler's view is right one cycle after recovery, not after its start | Until workers have reconnected, there is nobody to ask |
| Annotations inside a dataframe are ignored | Dask does not record them |
| Anyone with a token can run code on the workers | That is what a task is |

## These are choices

| Limit | Why it was chosen |
|---|---|
| There is no standby by default, and `up` has a temporary state folder | A standby needs another machine and etcd. `up` is a cluster for one sitting, unless it is given `--state-dir` |
| A machine is a host address | Nothing else shows from inside a container. The Kubernetes recipe spreads its pods |
| A library's own lock, and that of `from_array(lock=True)`, lock one process | They guard that process's state. A lock of the cluster would have it read one file at a time |
| `client.run` does not reach later workers, and a task that waits for a lock keeps its slot | As on Dask. Plugins and `secede` do otherwise |
| dask-ml's grid search retries a failing fit for ever | The loop is the library's |
| A paused worker keeps its queue for up to 15 s, and starts one task if no write can free memory | Most pauses last milliseconds, and only that task's end can free any. The cap holds meanwhile |
| A task may run twice with no fault, if its result is stranded on a slow machine | Other data may be recomputed, so the job carries on without it |
| Published data, fired work, queues and variables outlive their client | They are meant to. Quotas bound them |
| With no `spill_limit`, a task is paged only up to 32 caps | One that never stops growing would fill a disk that others share |
| A quota can be passed by one result | Its size is known only once it is made, and a saved result is never dropped |
| Eviction is not plain least-recently-used | That order reads everything back on each pass over data that does not fit: see [eviction-order](eviction-order.md) |
| Links within a machine are not encrypted | They never leave its kernel, and both ends still prove the token |

## Not shown

The largest real runs were of 2,000 nodes of 256 MiB, and of 14 workers of 16 GiB, with version 0.3. The
systemd and Kubernetes recipes have not run under their managers. `has_what`, `rebalance`, `retry` and
`restart` take one turn of the scheduler each, however large they are.
