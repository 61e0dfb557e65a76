# Journal

One entry for each key decision: the problem, the options with their numbers, and what failed. An
entry tells how things stood when it was written, and the last column says what has replaced it
since. Many end with "The rules in detail", which is kept current. [The docs](../README.md#documentation) describe today's product, and
[bugs](bugs/README.md) has an entry for each bug.

## The client and its graphs

| Entry | Subject | Since replaced |
|---|---|---|
| [fusion-and-ordering](fusion-and-ordering.md) | Turning millions of tasks into batches, in an order that keeps few results alive | Taking turns at a `SerializableLock` through the graph, by [live-objects](live-objects.md) |
| [tiles](tiles.md) | Scheduling many small tasks as one, and why that was removed | Tiles are gone |
| [parts](parts.md) | Keeping each band of an array on a few workers | |
| [cost-of-collections](cost-of-collections.md) | Expanding arrays from templates, and building delayed calls | |
| [cost-of-a-future](cost-of-a-future.md) | What `submit` and `map` cost the client | |
| [cost-of-the-client](cost-of-the-client.md) | Sending millions of tasks, and persisting many collections | |
| [sending-large-graphs](sending-large-graphs.md) | Sending a large graph | |
| [many-small-blocks](many-small-blocks.md) | Arrays of many small blocks | |
| [repeated-arguments](repeated-arguments.md) | Large arguments in a loop of `submit` | |
| [slices](slices.md) | Running slices inside the tasks that use them | |
| [crops](crops.md) | Sending only what is sliced from a rechunk | |
| [uploads](uploads.md) | Making `scatter` fast though it is durable | |
| [same-as-dask](same-as-dask.md) | Three patches of Dask that changed its answers, and reading Parquet files apart exactly | |
| [other-peoples-libraries](other-peoples-libraries.md) | Running XGBoost, LightGBM, dask-ml and xarray unchanged | |
| [folded-layers](folded-layers.md) | A layer as one task with columns | |
| [looping-clients](looping-clients.md) | A client that takes results one at a time | |
| [laptops](laptops.md) | A client on macOS or Windows, behind a firewall | |
| [names-of-tasks](names-of-tasks.md) | One name for a task, for restarted scripts and the cache | |
| [what-a-name-does-not-cover](what-a-name-does-not-cover.md) | Keeping no cached result that read more than its name has | |
| [a-process-remembers](a-process-remembers.md) | Counting all that a process has looked at | |
| [one-version-of-a-module](one-version-of-a-module.md) | Running a module as it was at the submission | |
| [resuming-scripts](resuming-scripts.md) | A restarted script resumes whole, or starts over whole | |
| [a-job-carries-its-modules](a-job-carries-its-modules.md) | Sending a job's own modules along with it | |
| [cache-asks-the-workers](cache-asks-the-workers.md) | The workers' packages, and a folder's objects, in a cached name | |
| [what-a-job-has-imported](what-a-job-has-imported.md) | Failing a job whose tasks ran two versions of a module | |

## The scheduler

| Entry | Subject | Since replaced |
|---|---|---|
| [scheduler-shape](scheduler-shape.md) | Its records and events, for 20,000 tasks a second | One record for each fused chain |
| [scheduler-stalls](scheduler-stalls.md) | Keeping each turn of its loop short | Keeping every socket in one process, by [link-processes](link-processes.md) |
| [link-processes](link-processes.md) | 2,000 workers' links, failing over at the peak, and congestion | |
| [task-table](task-table.md) | Tasks and their transitions in a native table | The steps, by [steps-in-python](steps-in-python.md) |
| [steps-in-python](steps-in-python.md) | Returning the scheduler's and worker's steps to Python, and what that cost | |
| [scheduler-goals](scheduler-goals.md) | The scheduler's goals, and what limits each | |
| [lingering-reports](lingering-reports.md) | A scheduler for 2,000 workers and 600 users | |
| [shelved-results](shelved-results.md) | Kept results that stay only in the journal | |
| [fair-slots](fair-slots.md) | Giving each freed slot to whoever is furthest below their share | |
| [levelling](levelling.md) | Levelling backlogs before anyone is idle | |
| [long-turns](long-turns.md) | Dividing gathers, inventories and recovery | |
| [one-owner](one-owner.md) | One module that writes each fact | |
| [scheduler-size](scheduler-size.md) | What each new part costs in lines, and why it is not smaller | |
| [history](history.md) | Keeping past jobs through restarts and floods of small ones | |
| [one-task](one-task.md) | The latency of `submit(...).result()` | |
| [placement](placement.md) | Where tasks run, and what each rule gains | Its last section revises the earlier ones' windows, runs and guesses at a wait |
| [tuned-rules](tuned-rules.md) | Tuned rules that the manual leaves out | |
| [sick-machines](sick-machines.md) | Giving slow machines less work, and finding a slow link in an exchange | Its rescue of an exchange, by [one-verdict](one-verdict.md) |
| [gangs-and-resources](gangs-and-resources.md) | Tasks that need more than a slot | |
| [full-cluster](full-cluster.md) | Quotas, and who gets the last of the room | |
| [giving-up-for-room](giving-up-for-room.md) | When a job is given up for want of room | |
| [wide-night](wide-night.md) | A join of 300,000 files | |
| [tails](tails.md) | Reads that nobody stole, and levelling by machine | |
| [routine-reports](routine-reports.md) | The scheduler's core in the lake night | |
| [windows-and-a-late-scheduler](windows-and-a-late-scheduler.md) | Queues that cover the scheduler's round trip | |
| [one-verdict](one-verdict.md) | One account and one verdict for each machine | |
| [spare-runs](spare-runs.md) | Making a kept part again for a late machine | |
| [crawling-machines](crawling-machines.md) | Tasks on a machine that crawls | |
| [several-faults-at-once](several-faults-at-once.md) | Two sick machines, and power cuts during a write, on real machines | |

## Copies and spilling

| Entry | Subject | Since replaced |
|---|---|---|
| [eager-or-on-demand-drops](eager-or-on-demand-drops.md) | When to drop a spare copy | |
| [moving-or-spilling](moving-or-spilling.md) | Sending results to idle workers, or to disk | |
| [eviction-order](eviction-order.md) | Which result leaves memory | Refined in [writing-less](writing-less.md) |
| [write-ahead](write-ahead.md) | Spilling before memory is full | The choice of which results to write, by [writing-less](writing-less.md) |
| [writing-less](writing-less.md) | Spilling when the disk is the limit | |
| [needless-spilling](needless-spilling.md) | Not making what can't be used yet | |
| [large-results](large-results.md) | Storing and sending results of several GB | Sending whole copies in turn, by [broadcast](broadcast.md) |
| [broadcast](broadcast.md) | Passing a hot result on as it arrives | |
| [compression](compression.md) | Why LZ4 was a setting, and off | By [packed-tier](packed-tier.md) |
| [packed-tier](packed-tier.md) | Packing what would spill | |
| [packed-sections](packed-sections.md) | Sections between machines | |
| [copies-of-a-block](copies-of-a-block.md) | What whole nights spend on a block | |
| [what-a-task-may-have](what-a-task-may-have.md) | What stands between a task and the cap | |
| [data-threads](data-threads.md) | Moving data links' bytes on threads | |
| [checkpoints](checkpoints.md) | A second copy where losing the first would cost more | |
| [settling](settling.md) | Letting users and their hot tables settle on workers | |
| [store](store.md) | A holder that outlasts workers | |
| [many-small-inputs](many-small-inputs.md) | Fetching tiny inputs from hundreds of workers | |
| [several-tables](several-tables.md) | Hot tables that don't fit together | |
| [sick-spill-disks](sick-spill-disks.md) | A spill disk that is full, fails or hangs | |

## Joins, sorts and rechunks

| Entry | Subject | Since replaced |
|---|---|---|
| [shuffles](shuffles.md) | Dask's task shuffle on a store of bytes | All but the fusing of column operations, by [exchange](exchange.md) |
| [exchange](exchange.md) | Moving each byte once, with exactly Dask's outputs | When and where a second hop regroups, by [moving-bytes](moving-bytes.md) |
| [moving-bytes](moving-bytes.md) | Bringing an exchange near its links' rate | Where a second hop regroups, and how large a group is, by [sites](sites.md) |
| [sites](sites.md) | Two hops at any width, where a lost machine costs about its share | |
| [skew](skew.md) | Joining a heavy key in slices, and hashing a lookup table once | |
| [wide-surveys](wide-surveys.md) | Surveying 300,000 sources in parts, and joining two types at once | |
| [outliving-machines](outliving-machines.md) | Shuffles that go on while machines keep vanishing | |
| [lookup-tables](lookup-tables.md) | Making a dataframe's lookup table and its index once | |
| [sieves](sieves.md) | Filtering a merge's large side, exactly | |
| [column-encodings](column-encodings.md) | Short forms for a shuffle's columns | |
| [shared-dictionaries](shared-dictionaries.md) | Categories in a shuffle | |
| [batches](batches.md) | Partitions that are larger than a worker | |
| [exact-operations](exact-operations.md) | Cutting only what is listed as exact | |
| [group-by-kernels](group-by-kernels.md) | Numbering and adding up a group-by's rows | |
| [text-kernels](text-kernels.md) | Numbering and sorting text | |
| [several-links](several-links.md) | Several links to each holder of a shuffle's blocks, and what limits a join | |
| [fewer-links](fewer-links.md) | Tiny fetches without links, and one crossing for a second shuffle | |

## Task processes

| Entry | Subject | Since replaced |
|---|---|---|
| [inputs-and-grants](inputs-and-grants.md) | Pristine inputs, and the first way of holding a task to its grant | Hot objects, by [hot-values](hot-values.md); the limit and its shortages, by [waiting-for-memory](waiting-for-memory.md) |
| [child-processes](child-processes.md) | The first way of holding a task's children to the cap | All, by [waiting-for-memory](waiting-for-memory.md) and [guard](guard.md) |
| [waiting-for-memory](waiting-for-memory.md) | The gate, at which a task waits for memory | [guard](guard.md) now stands behind it, and [process-tree](process-tree.md) limits each wait |
| [whole-transfers](whole-transfers.md) | Whole reads and writes under the gate's signals | |
| [guard](guard.md) | Holding tasks to the cap from outside | |
| [counting-page-faults](counting-page-faults.md) | Checking memory that no call announces, by page faults | |
| [forking-parent](forking-parent.md) | Set-up that runs once a worker | Who sees it, by [process-tree](process-tree.md); reseeding, by [hot-values](hot-values.md) |
| [set-up-scopes](set-up-scopes.md) | Pairing set-up with teardown, and keeping users' set-up apart | |
| [process-tree](process-tree.md) | One tree of processes, and one way to start a task again | |
| [hot-values](hot-values.md) | One loaded copy of a table or model, and random generators | |
| [board](board.md) | Handing tasks to processes in shared memory | |
| [cost-in-a-slot](cost-in-a-slot.md) | Tidying only what a task touched | |
| [cost-of-an-object](cost-of-an-object.md) | Storing and hashing many small objects | |
| [what-still-loses](what-still-loses.md) | What still loses to Dask | |
| [cost-of-the-fixes-for-0-5](cost-of-the-fixes-for-0-5.md) | The main jobs before and after the fixes for 0.5 | |
| [loaded-values](loaded-values.md) | Keeping partitions, caches and sessions loaded | |
| [waiting-for-storage](waiting-for-storage.md) | Readers that wait for storage | |
| [idle-slots](idle-slots.md) | Why slots were idle in TPC-H | Its way of reading Parquet files apart, by the exact one in [same-as-dask](same-as-dask.md) |
| [live-objects](live-objects.md) | `SerializableLock` and generators in tasks, and many amounts of a resource | |
| [script-classes](script-classes.md) | Copies of a class that a script defines | |
| [uneven-tasks](uneven-tasks.md) | Rare heavy tasks, leaks, and workers with many slots | |
| [tasks-that-wait](tasks-that-wait.md) | Tasks that wait for tasks | |
| [guests](guests.md) | Children of a task that waits beside a tied plugin | |
| [python-versions](python-versions.md) | Which Pythons to admit | What it says of `RLIMIT_DATA`, by [waiting-for-memory](waiting-for-memory.md) |
| [paging](paging.md) | Paging a task's own memory | |
| [object-storage](object-storage.md) | Keeping cores busy on object storage | |
| [imports-ahead](imports-ahead.md) | Importing libraries ahead of a new worker's tasks | |
| [actors](actors.md) | Actors | |
| [slots-and-gpus](slots-and-gpus.md) | Tasks that take several slots, or a GPU | |
| [warm-heaps](warm-heaps.md) | What a worker spends on a file, beyond the libraries | |

## Second runs and effects

| Entry | Subject | Since replaced |
|---|---|---|
| [finished-work](finished-work.md) | Keeping small results, so that finished work is not repeated | |
| [saving-in-rounds](saving-in-rounds.md) | Saving many writers' results with few connections and syncs | |
| [held-results](held-results.md) | Never undoing a result that a user holds | |
| [run-records](run-records.md) | A number and one record for each run | |
| [seeing-effects](seeing-effects.md) | Seeing that a run wrote something | |
| [saving-large-results](saving-large-results.md) | Saving a marked result of any size, within an allowance | |
| [replays](replays.md) | A second run replays without writing | |
| [truces](truces.md) | Leases that outlast the scheduler | |
| [stopping](stopping.md) | Stopping a run so that it commits nothing | |
| [writers](writers.md) | Whole files, each row once, and marks on tasks | |
| [later-writes-wait](later-writes-wait.md) | A write waits for the earlier writers of its target | |
| [native-requests](native-requests.md) | Requests from native code | |
| [write-intents](write-intents.md) | Stopping a lost writer's next run before it applies an update twice | |
| [using-the-notice](using-the-notice.md) | A stopping worker waits for a replacement | |

## Faults, state and security

| Entry | Subject | Since replaced |
|---|---|---|
| [generations-and-recovery](generations-and-recovery.md) | Never mixing two versions of a result, across restarts too | Undoing what a user holds, by [held-results](held-results.md) |
| [state-folder](state-folder.md) | Writing SQLite beside a busy loop | |
| [appended-commits](appended-commits.md) | Making a small commit cheap | |
| [lost-machines](lost-machines.md) | Ending a night when machines never return | |
| [upgrading-once](upgrading-once.md) | Upgrading an old folder as it is opened | |
| [saving-a-loop](saving-a-loop.md) | Saving a result in place of its lineage | |
| [standby](standby.md) | A scheduler that outlives its machine | |
| [who-may-lead](who-may-lead.md) | One pure function that says who may lead | |
| [finding-the-scheduler-again](finding-the-scheduler-again.md) | A second route to it, and look-ups that back off | |
| [waiting-for-an-operator](waiting-for-an-operator.md) | When no rule can tell an old state from the latest | |
| [backups](backups.md) | Backups without a pause | |
| [requests-that-crash](requests-that-crash.md) | Refusing a request that keeps ending the scheduler | |
| [locks](locks.md) | Locks and queues that survive faults | Its speeds are from before a `get` was confirmed |
| [tokens](tokens.md) | A token for each user | |
| [limits](limits.md) | Where the manual says less than the promises, and why | |
| [transport-security](transport-security.md) | TLS with nothing but the token | Every handshake in the scheduler's process, by [link-processes](link-processes.md) |
| [zones](zones.md) | Copies and quorums across zones | |
| [tokens](tokens.md) | Keeping users from becoming operators | |

## The service

| Entry | Subject | Since replaced |
|---|---|---|
| [submitted-scripts](submitted-scripts.md) | Submitted scripts | |
| [environments](environments.md) | Several environments on one cluster | |
| [kits](kits.md) | A job's variables and packages | |
| [launchers](launchers.md) | Launching workers under Slurm, and how many to want | |

## Measuring and checking

| Entry | Subject | Since replaced |
|---|---|---|
| [cost-of-exactness](cost-of-exactness.md) | What the fixes of silent losses cost the main job | |
| [first-cluster](first-cluster.md) | The first working cluster, as a baseline | Its figures, by [the benchmarks](../docs/benchmarks.md) |
| [benchmark-table](benchmark-table.md) | One repeatable table with floors, and version 0.3 beside 0.2 | |
| [earlier-figures](earlier-figures.md) | Version 0.2 beside Dask, and other figures from earlier commits | Some rows, by [the benchmarks](../docs/benchmarks.md) |
| [fleet-night](fleet-night.md) | Simulating a night of 2,000 workers and 40 TB | |
| [fault-harness](fault-harness.md) | Judging real processes under faults | |
| [simulated-world](simulated-world.md) | Folders, clears and appends in the simulator | |
| [second-runs-property](second-runs-property.md) | One property of second runs, on random programs and in the simulator | |
| [night-under-faults](night-under-faults.md) | The nightly job on 200 nodes while workers and the scheduler fail | |
| [promises-checked](promises-checked.md) | Checking the promises of 0.5 from outside | |
| [night-by-phase](night-by-phase.md) | Where the night's cores go on one machine | |
| [night-by-cause](night-by-cause.md) | Why the night's slots were idle | |
| [night-by-core-second](night-by-core-second.md) | What limits the night on one machine | |
| [fleet-with-cheap-tasks](fleet-with-cheap-tasks.md) | What limits 14 machines once a task is cheap | |
| [fleet-under-faults](fleet-under-faults.md) | A fleet that loses a fifth of its machines and its leader at once | |
| [where-time-goes](where-time-goes.md) | Naming the cause of a job's time | |
| [advice-and-progress](advice-and-progress.md) | Advice and progress that follow the work | |
| [looking-into-tasks](looking-into-tasks.md) | Stacks, profiles and logs while every slot is busy | |
| [where-the-time-goes](where-the-time-goes.md) | Where the lake night's time goes, on 2,000 workers | |
| [lake-night-cpu](lake-night-cpu.md) | What the lake night's cores do | |
| [tests-that-fail-at-random](tests-that-fail-at-random.md) | Why tests failed now and then | |
