# Bugs

One entry for each bug: who found it, how it showed, its cause, its fix and its test.

## Open

Worst first.

- [A snapshot from before a cluster's last new name leads under the next one](old-folder-leads-after-two-new-names.md)
- [A script that starts over replaces a backup made by hard link](starting-over-replaces-a-linked-backup.md)
- [A resumed script that counts its tasks' files takes finished tasks for the rest](resumed-script-counts-what-is-left.md)
- [A script that has ended runs again if its end was never reported](ended-script-runs-again.md)
- [A second run repeats `mkdir`, and a write to a named pipe](second-run-repeats-a-mkdir.md)
- [A program without the gate loses part of a write if it must itself be stopped](stopped-program-is-cut-short.md)
- [A resumed script removes an empty folder that its task has made](resumed-script-removes-a-tasks-empty-folder.md)
- [A script that starts over takes names and sizes from the lost run's output](starting-over-lists-the-lost-runs-output.md)
- [A failing task or a set-up reads the lost run's output unseen](failing-task-reads-the-lost-runs-output.md)
- [A script that starts over reads the lost run's rows through a view](view-reads-the-lost-runs-rows.md)
- [A job can mix two versions of a module through an object that another job has left in a library](object-left-in-a-library-mixes-a-job.md)
- [A set-up's lock on the worker keeps no other task out under a few names](lock-is-not-found.md)
- [Bits that flip in a page file change a paged task's memory](damaged-page-file-goes-unnoticed.md)
- [Arrow's chunks can still differ from one machine's](arrow-chunks-still-differ.md)
- [A job that has yet to import a module runs an edit that came after its submission](first-import-runs-a-later-edit.md)
- [A process that can't end runs an edited module's old version for later jobs](process-that-cannot-end-runs-an-old-module.md)
- [A module that a running task has rewritten is not seen after a signal from outside the cluster](pipe-does-not-publish-a-module.md)
- [Ties differ after rows become a frame twice](ties-differ-after-two-conversions.md)
- [`repartition(partition_size=...)` cuts persisted categories elsewhere](persisted-categories-are-smaller.md)
- [A chain that is cut between tables believes a wrong `meta`](cut-chain-believes-a-wrong-meta.md)
- [A restore with no witness believes an ended token in `SLACKWATER_TOKEN`](restore-believes-an-ended-token-that-it-is-given.md)
- [Hundreds of threads that block their signals can pass the cap while they are paged](paged-threads-pass-the-cap.md)
- [A link that is ten times slower sets the pace of a shuffle that has begun](tenfold-slower-link-gets-no-verdict.md)
- [An array's steps, and delayed calls, take all their tables in one task](arrays-steps-keep-their-tables-together.md)
- [With a tied plugin, a call waits for the running task, and two tasks that meet unseen never end](tied-plugin-holds-up-a-call.md)
- [A group-by fails if one partition's groups take several times the cap](one-partitions-groups-must-fit.md)
- [A small script can be killed for memory on a small, busy worker](script-is-refused-though-it-fits.md)
- [A loop of persists keeps every task, if the state folder has no room for its results](large-loop-keeps-every-task.md)
- [Some scripts are refused a restart that would have done no harm](harmless-restarts-are-refused.md)
- [Two versions of a module can fail a job that uses only the user's other modules](edit-fails-a-job-of-other-modules.md)
- [An outer merge of two large sides is paged, and may fail](outer-merges-smaller-side-must-fit.md)
- [The first `user add` ends Optuna storages that may write files](first-user-ends-a-study-in-files.md)
- [Beside a tied plugin, children with large inputs may fail for memory though each would fit](large-guests-crowd-each-other-out.md)
- [A queued `once` task fails as its worker returns, if its user has a maximum](recalled-once-task-fails-unbegun.md)
- [A stored partition that is larger than the cap is loaded whole, and paged, by every task that takes it](stored-partition-is-paged-by-every-task.md)
- [A large inventory takes more than one policy cycle](large-inventory-takes-cycles.md)
- [Tasks with side effects that wait for each other are held up in turn](writers-that-meet-wait-in-turn.md)
- [A large cache is filled again for every task whose key has a new prefix, and for every new client](cache-is-filled-for-every-new-name.md)

## Stated limits

No design gives the right answer, or one machine or Dask does the same. The manual, or the journal entry of its mechanism, has each.

- [A plugin that binds a port fails the tasks that take an older result that can't be pickled](binding-plugin-fails-older-process.md)
- [A task's change to a script's class is lost with no error, if it returns no instance](class-change-without-an-instance-is-lost.md)
- [An argument's copy leaves a file that its task made](copy-leaves-its-lock-file.md)
- [A script that ends while its worker is cut off counts as lost](cut-off-script-that-ended-is-lost.md)
- [An early teardown undoes what is not a file, while other processes use it](early-teardown-undoes-shared-work.md)
- [An exit handler's removal is misjudged if it uses a program or native code](exit-handlers-program-removes-a-file.md)
- [The fence on second runs misses some changes](fence-misses-some-changes.md)
- [A first gang passes a quota by many results](first-gang-passes-the-quota.md)
- [Task processes share the names and counters that set-up's modules have taken](forks-share-set-ups-names.md)
- [A run on a frozen node keeps its locks, so the second run fails](frozen-node-keeps-its-locks.md)
- [Code that needs no total can't read a class's tally](harmless-read-of-a-tally-raises.md)
- [Some harmless uses of a class raise `ClassChanged`](harmless-use-raises-class-changed.md)
- [A returned text file that is open for reading and writing can't be made again](lost-text-file-diverges.md)
- [A retry fails if its task wrote to an open file that another task returned](retry-cannot-reopen-its-file.md)
- [A stored set of a user's own objects may iterate in another order than on one machine](set-of-instances-changes-order.md)
- [A lock that set-up made keeps no other task out](set-ups-lock-does-not-lock.md)
- [Some values that share memory or objects still part](some-shared-values-still-part.md)
- [Stopping all workers starves a waiting task whose children need a resource or may run only once](stop-starves-waiting-tasks.md)
- [A task that nearly fills a cap is refused if its last growth was sudden](sudden-growth-is-refused.md)
- [A script's filters of warnings miss the tasks of its `LocalCluster`](tasks-options-differ-from-the-scripts.md)
- [Teardowns' programs can't each rewrite a file that holds no rows](teardowns-programs-cannot-share-a-file.md)
- [Ties may differ from this process's Dask if steps that branch lie between two `persist` calls](ties-differ-after-fused-steps.md)
- [Ties may differ from one machine's after a frame with Arrow text is persisted](ties-differ-with-persisted-text.md)
- [A lost result that can't be pickled fails its tasks, once something made from it has been delivered](unpicklable-input-diverges.md)
- [A task can't take results that can't be pickled from two processes](unpicklable-results-cannot-meet.md)
- [A small result from before an upgrade may run its task again](upgrade-leaves-small-results-unsaved.md)
- [A frame with a nullable column that 0.2 or 0.3 made may raise `ResultDiverged` when it is made again](upgrade-set-index-diverges.md)
- [An object in its own set, or a class whose base requires a keyword, fails to load](value-fails-to-load.md)
- [A young program outlives a worker that is killed with its guard](young-program-outlives-its-worker.md)

## Fixed

- [A task that needed 215 MiB was now and then refused 222](a-stack-is-charged-with-a-block.md)
- [A teardown without rows, or one that moves or deletes objects, wipes another's rows](a-teardown-without-rows-wipes-a-key.md)
- [`release` leaves a lock held, if an earlier task ended while holding it through the same object](abandoned-lease-is-released-again.md)
- [An abandoned job's writer replaced the next job's file](abandoned-writer-overwrites-the-next.md)
- [A killed script's task began its write after the rerun had succeeded](absent-clients-task-writes-after-the-rerun.md)
- [A result was given up after 30 s though its holder came back](absent-result-is-given-up.md)
- [Workers flooded the name server while the scheduler was away](absent-scheduler-floods-dns.md)
- [A scheduler that is away for 20 s makes healthy tasks return wrong totals, or repeat rows](absent-scheduler-spoils-tasks.md)
- [A folder behind an access point could not be read](access-point-cannot-be-read.md)
- [An actor forgot what it had added to its class](actor-forgets-its-class-attributes.md)
- [An actor lost its client between calls](actor-loses-its-client.md)
- [An actor can't import its job's packages in a call from outside that job](actor-loses-its-jobs-packages.md)
- [A call of another environment's actor hung](actor-of-another-environment-hangs.md)
- [Beside a tied plugin, another task's crash ended an actor](actor-shares-a-tied-plugins-process.md)
- [An actor that changed a setting refused other callers](actor-with-a-setting-refuses-callers.md)
- [A call of an actor overtook earlier ones](actors-call-overtakes-earlier-ones.md)
- [An actor's method that raised `CancelledError` or `SystemExit` dropped the calls behind it](actors-cancelled-method-drops-later-calls.md)
- [An actor's lock was released as its call ended](actors-lock-is-held-twice.md)
- [An actor's thread has no default client between calls](actors-thread-has-no-client-between-calls.md)
- [With a store, one small published result keeps `adapt` from reaching zero](adapt-keeps-a-worker-for-a-published-mean.md)
- [An adaptive cluster never grew for ranks](adapt-never-starts-ranks.md)
- [`adapt` stopped growing while it retired a worker whose task had seceded](adapt-stops-growing.md)
- [After an upgrade, a scheduler that asks workers crashes on an absent worker's name](adopted-name-crashes-roll-call.md)
- [A `once` task that was found running after a `retry` could start again unasked](adopted-once-task-runs-again.md)
- [One task's alarm failed another user's task](alarm-fails-another-users-task.md)
- [A teardown beside an idle Unix socket gets an error, though it loses nothing](an-idle-unix-socket-gets-a-teardown-error.md)
- [A teardown's upload hides an unknown server with the same port number](an-upload-hides-a-server-on-its-port.md)
- [On Python 3.14, a script's annotated class came back with copies of its globals](annotated-classes-lose-their-globals-on-3-14.md)
- [`to_hdf` raises under `repeatable` or `once`](annotated-to-hdf-raises.md)
- [An annotation was lost between two rechunks](annotation-is-lost-between-two-rechunks.md)
- [`dask.annotate` around `submit` and `map` was ignored](annotations-around-submit-are-dropped.md)
- [One client's `restart` and `run` wipe a module that only the workers have](anothers-restart-wipes-a-workers-only-module.md)
- [One client's `restart` and `run` wipe another's set-up](anothers-restart-wipes-set-up.md)
- [Dask's writers that append repeated rows when their task ran again](appending-writers-repeat-rows.md)
- [Appends of over 1 MiB tear each other](appends-are-made-in-pieces.md)
- [Each task's copy of an argument deletes its files](argument-copies-delete-its-files.md)
- [An argument that holds a future may share no objects with the call's other arguments](argument-with-a-future-shares-no-objects.md)
- [One call's arguments were copied apart](arguments-are-copied-apart.md)
- [Arrays that tasks add to a file of set-up are overwritten, once a task has read it or sought in it](arrays-after-a-read-are-overwritten.md)
- [Parquet with an Arrow filesystem object takes a relative path from the worker's folder](arrow-filesystem-reads-workers-folder.md)
- [Arrow's floats had other sums once they were stored or shuffled](arrow-floats-lose-their-chunks.md)
- [Distinct rows of large Arrow integers depended on the cap](arrow-integers-past-a-float-are-distinct-by-batch.md)
- [A large join on Arrow's integers lost 44% of its rows](arrow-keys-with-a-null-miss-each-other.md)
- [An Arrow table that one task destroyed crashed the next](arrow-self-destruct-crashes-next-task.md)
- [A heavy key that repeats Arrow's own text was not sliced](arrow-text-is-not-sliced.md)
- [An output with over 2 GiB of Arrow text could not be joined](arrow-text-overflows-its-offsets.md)
- [A machine with no route to the bucket still fails a job that uses Arrow's own S3 client](arrow-without-its-bucket.md)
- [A free lock that set-up made says that it is held](asking-takes-a-shared-lock.md)
- [An actor's `async` methods lost their background work](async-actor-loses-its-loop.md)
- [`client.datasets[name] = value` publishes nothing with an asynchronous client](async-datasets-store-nothing.md)
- [An `async` plugin's tasks and connections end with its set-up](async-plugin-loses-its-loop.md)
- [An asynchronous client's first task could run with NumPy options that the script had left](asynchronous-clients-first-task-has-old-options.md)
- [The audit counted a process twice while it started a program](audit-counts-a-starting-program-twice.md)
- [A child that outlived its task read other users' results](background-child-sees-other-results.md)
- [The documented commands can make a backup without the work, or restore nothing](backup-commands-copy-the-wrong-thing.md)
- [`backup` hung on a failing state disk](backup-hangs-on-a-failing-disk.md)
- [A restored backup ran `once` tasks a second time](backup-repeats-a-once-task.md)
- [A bag's `frequencies`, `distinct` and `groupby` count NaN once for each partition or item](bag-counts-each-nan-apart.md)
- [A delayed iterator that a bag's function took as an argument was listed](bag-drains-its-arguments.md)
- [A `StringIO` came back empty from any graph that had a bag](bag-graph-empties-buffers.md)
- [A bag's items were copied at the moment when they were yielded](bag-items-are-deep-copied.md)
- [A bag's reduction whose last step yields can't be fetched](bag-reduction-cannot-be-an-iterator.md)
- [Partitions from `Bag.to_delayed()` could not leave their process](bag-to-delayed-is-not-listed.md)
- [A bag's groups arrived empty](bags-groups-arrive-empty.md)
- [Task processes mix up their positions in a bare descriptor that is read and written](bare-descriptor-has-one-position.md)
- [A full worker starts a base process with no room reserved for it](base-starts-with-no-room.md)
- [`get(batch=3)` hung on a queue of two](batch-above-maxsize-hangs.md)
- [A partition that was made in batches knew more or less of its labels' spacing](batches-change-the-spacing-of-labels.md)
- [A merge in batches gave floats where one machine gives categories](batches-of-a-merge-lost-a-category.md)
- [Rows of a large file went to other partitions of a sort than on one machine](batches-of-a-sort-went-to-other-partitions.md)
- [A Parquet file that was read in batches could have its categories in another order](batches-reorder-a-keys-categories.md)
- [More of a user's functions ran at once than there were slots](blocked-borrowers-pass-the-slots.md)
- [On starved cores, one thread with no counter can pass the slack](blocked-thread-outruns-the-guard.md)
- [`text_blocks_to_pandas` failed if it was given bytes](blocks-of-text-in-memory-fail.md)
- [Tasks with a resource wait for a long task's end, while another worker is idle](booked-tasks-wait-beside-an-idle-worker.md)
- [A chain of brief tasks gets a fraction of its share](brief-chain-waits.md)
- [A stopping worker gives up its results at the first failed write](brief-disk-fault-abandons-save.md)
- [A moment at the limit of open files failed a paged task](brief-lack-of-files-fails-a-paged-task.md)
- [A moment's loss of capacity fails an exchange at once](brief-shortage-fails-exchange.md)
- [`scatter(broadcast=True)` and `replicate` sent a whole copy to every worker from one source](broadcast-enters-each-machine-many-times.md)
- [A broadcast of integers or zeros was loaded with every item written out](broadcast-is-loaded-whole.md)
- [A client whose own code kept the GIL lost its futures](busy-client-is-taken-for-gone.md)
- [A holder that kept the GIL for 30 s failed those who waited](busy-holder-fails-waiters.md)
- [A new scheduler that is never idle keeps no room for a full disk](busy-journal-has-no-ballast.md)
- [A paged task on a busy machine was failed for thrashing](busy-machine-passes-for-thrashing.md)
- [A busy worker keeps its freed disk, and its neighbour runs out](busy-worker-keeps-freed-disk.md)
- [Rows that tasks write to set-up's C stream are lost](c-stream-is-never-flushed.md)
- [A cached step of a dataframe changed the order of rows](cache-changes-the-order-of-rows.md)
- [After a takeover, the cache still found saved results whose files had been deleted](cache-finds-a-deleted-saved-result.md)
- [The cache gave the answer of another upload](cache-gives-another-uploads-answer.md)
- [After a takeover, the cache found results whose files had been deleted](cache-hits-deleted-results-after-a-restart.md)
- [Outside S3, the cache keeps an answer for a folder that changed while its job waited](cache-keeps-a-passing-object-outside-s3.md)
- [The cache keeps an answer for a bucket's folder that changed while its job waited](cache-keeps-an-object-that-came-and-went.md)
- [The cache keeps an answer whose set-up or object changed after it was named](cache-keeps-what-changed-after-its-name.md)
- [The cache missed a file that `run` or a plugin had loaded](cache-misses-a-file-that-set-up-loads.md)
- [The cache missed a change to a file that a reader fetched from a web server](cache-misses-a-readers-web-file.md)
- [A cached task kept its answer when the object at its URL was replaced](cache-misses-a-replaced-object.md)
- [The cache missed edits to a namespace package, and a package that was installed again](cache-misses-edited-code.md)
- [The cache gave an old answer when it had not found a task's file](cache-misses-paths-that-it-cannot-find.md)
- [The cache misses failed imports, C libraries, archives and some web pages](cache-misses-some-looks.md)
- [The cache missed two inputs that had traded places](cache-misses-swapped-inputs.md)
- [The cache misses a change to a package that is installed only on the workers](cache-misses-the-workers-own-packages.md)
- [The cache misses what a process has kept from an earlier task](cache-misses-what-a-process-has-kept.md)
- [A single CSV behind a cache lost rows](cached-csv-loses-rows.md)
- [A task's writes to set-up's HDF5 file are lost](cached-hdf5-writes-are-lost.md)
- [A cached `read_json` read every file again when one had changed](cached-json-is-all-read-again.md)
- [A model that tasks had cached got no holder, and half of the slots stayed idle](cached-model-gets-no-holder.md)
- [A read through a cache gave rows from before the script's own write](cached-read-misses-own-write.md)
- [A writer under `cache` and `repeatable` cleared its folder, and wrote nothing](cached-repeatable-writer-writes-nothing.md)
- [A cached step that takes a second table raises `TypeError`](cached-step-cannot-begin-a-stage.md)
- [The forks for cached tasks each import pandas again](cached-tasks-forks-import-libraries.md)
- [`client.run` hangs in a task that has had a child beside a tied plugin](call-from-a-host-hangs.md)
- [A done-callback that waits on `get_executor()` stops every callback of its client](callback-on-executor-deadlocks.md)
- [Cancelling a new collection destroyed the persisted one that it passed on](cancel-destroys-the-input.md)
- [Cancelling a frame that was persisted twice leaves the first `persist` running](cancel-leaves-first-persist-running.md)
- [A cancellation between two runs of a script is lost](cancel-misses-a-restarted-script.md)
- [Cancelling a loop of `submit` or `scatter` calls misses those that have not arrived](cancel-misses-calls-on-their-way.md)
- [Cancelling a `map` with a `batch_size` misses the batches that have not arrived](cancel-misses-later-batches-of-map.md)
- [`slackwater cancel` misses the part of a graph that has not arrived](cancel-misses-rest-of-graph.md)
- [Cancelling a `map` that is still being sent misses the rest of it](cancel-misses-rest-of-map.md)
- [Cancelling a future that a task has returned does not stop it](cancel-misses-returned-future.md)
- [A run on a returned worker could not be cancelled](cancel-misses-returned-workers-run.md)
- [After a restart or a pause, a cancellation leaves some tasks running](cancel-misses-stray-runs.md)
- [Cancelling did not stop the inner tasks of a job that had failed](cancel-of-failed-job-stops-nothing.md)
- [Cancelling an output that has failed leaves its inner tasks running](cancel-of-failed-output-stops-nothing.md)
- [Cancelling one output interrupted another that was only released](cancel-of-one-output-stops-released-ones.md)
- [`slackwater cancel` spared tasks whose futures had been dropped](cancel-stops-nothing.md)
- [`async for` over `as_completed` loses a result when a step is cancelled](cancelled-anext-drops-result.md)
- [A released call writes on top of the same call made again](cancelled-call-overwrites-its-repeat.md)
- [A cancelled run committed half an object, through a future that was cancelled with it](cancelled-future-unwinds-a-stopped-run.md)
- [A cancelled `await queue.get()` reordered a queue](cancelled-get-reorders-a-queue.md)
- [Beside a tied plugin, a cancelled parent makes the next task fail](cancelled-parent-fails-the-next-task.md)
- [A task that was cancelled after it had failed runs when its input is retried](cancelled-task-runs-after-a-retry.md)
- [A cancelled task's thread took a value from a queue](cancelled-tasks-thread-takes-value.md)
- [Times compared with a category of texts depend on the cap](categories-compared-with-times-depend-on-the-cap.md)
- [A chain loses its slot if it is counted between two steps](chain-loses-its-slot-between-steps.md)
- [A task's change to `__registry__` is lost with no error](change-to-specially-named-data-is-lost.md)
- [A change to the value of an Enum's member outlasts its task](changed-enum-value-outlasts-its-task.md)
- [A file on a tmpfs counts whole for each process that changes it](changed-files-count-whole.md)
- [A worker of commit 5f49bce7 was admitted, and then could not decode any task](changed-protocol-keeps-its-number.md)
- [Changes to Enums, Arrow buffers and a masked array's flags reached later tasks](changes-to-trusted-types-are-missed.md)
- [The check of a write's input repeats its side effects](check-of-a-write-repeats-effects.md)
- [The fault tests' checker can miss the drop of a last copy that an overtaken run made](checker-excuses-an-adopted-copy.md)
- [The fault tests excused any second run beside a slow disk](checker-trusts-status-of-a-sick-machine.md)
- [A restarted parent's old child goes on writing beside the new one](children-outlive-a-restarted-parent.md)
- [A class's count or list keeps one task's additions](class-tally-keeps-one-task.md)
- [`shared --clear` empties another queue than the one named](clear-empties-another-queue.md)
- [A class's cache that the script cleared comes back](cleared-class-cache-comes-back.md)
- [After two crashes of the scheduler, a writer whose file was cleared away counts as finished](cleared-writer-returns-after-two-crashes.md)
- [Scripts that clear all their output were refused a restart](clearings-of-later-stages-go-unseen.md)
- [A client reconnects with the token that the variable has by then](client-reconnects-with-another-token.md)
- [A task fails after it has returned, if it pickled a future and closed that future's client](closed-client-fails-finished-task.md)
- [A task is charged for files on a tmpfs that it did not write](closed-files-are-overcharged.md)
- [Closed files on a tmpfs did not count against the cap](closed-tmpfs-files-escape-the-cap.md)
- [A client that closed dropped its calls of an actor](closing-client-drops-actor-calls.md)
- [A client waited ten minutes for a `LocalCluster` that had been closed](cluster-closed-first.md)
- [Tasks and scripts that end while a cluster stops run again](cluster-stop-forgets-outcomes.md)
- [A restart for memory repeated a command on a plain socket](command-is-repeated-for-memory.md)
- [One thread's `compute` diverted the others to its cluster](compute-diverts-other-threads.md)
- [A `TemporaryDirectory` that `compute` returns is already deleted](computed-folder-is-deleted.md)
- [A restart doubted a standby that a confirmed write had left behind](confirmed-write-leaves-a-standby-in-doubt.md)
- [Constant blocks and views of integers gave other last digits](constant-and-integer-views-are-stored-dense.md)
- [A script's methods may miss a change to a global until the next submit](copied-methods-miss-a-global.md)
- [A `.py` file that a task copies loses its time](copied-sources-lose-their-times.md)
- [`scatter` and `replicate` ignored the kept quota](copies-ignore-kept-quota.md)
- [A copy to the same names in another store is taken for an update](copy-between-stores-runs-once.md)
- [A copy that had to be made kept a worker's tasks from ever starting](copy-spills-queued-inputs.md)
- [A change of a restored copy's token replaces the original's](copys-token-replaces-the-originals.md)
- [A costly result did not get its second copy back](costly-result-stays-on-one-machine.md)
- [A process that crashes leaves its folders on the spill disk](crashed-process-leaves-its-folders.md)
- [A crashed task left a program that had a session of its own](crashed-task-leaves-its-program.md)
- [A running task stayed on a machine that began to crawl](crawling-machine-keeps-its-tasks.md)
- [A large CSV file sorted the categories that the user gave](csv-batches-sort-given-categories.md)
- [Ctrl-C left a lock held, and `release()` did not free it](ctrl-c-leaves-a-lock-held.md)
- [On Python 3.14, Ctrl-C can stop a client for good](ctrl-c-stops-a-client-on-3-14.md)
- [A chain that is cut between tables loses what a pickle leaves out](cut-chain-pickles-what-was-passed-on.md)
- [A scheduler that was cut off calls a healthy lock holder silent](cut-off-scheduler-blames-lock-holder.md)
- [A scheduler that lost its network ended every session](cut-off-scheduler-drops-all-clients.md)
- [A cut-off worker fails a job that fits the cluster](cut-off-worker-fails-a-job-as-full.md)
- [Under a new name, an old standby leads on the word of a worker that was cut off](cut-off-worker-lets-an-old-standby-lead.md)
- [A cut-off worker's stale task truncated a finished file](cut-off-writer-truncates-csv.md)
- [Cancelling one future cancelled an output that did not take it](cut-tile-fails-with-others-input.md)
- [A restart failed a cut tile for an input that it no longer took](cut-tile-orphaned-by-restart.md)
- [A damaged row of the history stopped a crashed scheduler's start](damaged-history-stops-a-start.md)
- [A damaged scattered value fails at once, though its holders are only away](damaged-literal-ignores-absent-holders.md)
- [A damaged literal waits minutes for its repair](damaged-literal-waits-for-its-repair.md)
- [A read of a damaged scattered value gets no error while there is no worker](damaged-literal-waits-with-no-worker.md)
- [A damaged row failed a shelved result, although the leader had a whole copy](damaged-row-fails-a-shelved-result.md)
- [A damaged row at the leader silently kept every standby from catching up](damaged-row-strands-standby.md)
- [A damaged spool gave wrong sums](damaged-spool-gives-wrong-sums.md)
- [A damaged row of tasks at the leader can't be repaired if no standby has it](damaged-tasks-have-no-copy.md)
- [A scheduler does not start, as its port has been taken](dashboard-takes-the-schedulers-port.md)
- [Six of Dask's own tests failed on its cache of divisions](dasks-cache-of-divisions-has-no-length.md)
- [A script's dataclass had no required fields in tasks](dataclass-loses-missing.md)
- [A dataset stays failed after its team's workers return](dataset-fails-while-its-team-is-away.md)
- [A dataset is confirmed before the store has its stamp](dataset-is-confirmed-before-its-stamp.md)
- [A published result never reaches the store if its holders lack the mount](dataset-on-an-unmounted-worker-is-never-stored.md)
- [A worker that could open no connection hung every shuffle](deaf-worker-hangs-shuffle.md)
- [A task's decimal context reaches another client's tasks](decimal-context-reaches-another-client.md)
- [The default cap left no room under the cgroup's limit](default-cap-equals-cgroup-limit.md)
- [A write clears its own input, if a delayed call lies between them](delayed-call-hides-a-writes-input.md)
- [A ballast that someone deletes is not made again](deleted-ballast-is-not-made-again.md)
- [A scheduler acknowledged writes into a state folder that had been removed](deleted-folder-still-acknowledges.md)
- [A task runs again after its result was delivered](delivered-task-runs-again.md)
- [A deposed leader read its settings again, and could lead alone](deposed-leader-rereads-settings.md)
- [No one could stop a second run whose client had gone](deserted-second-run-cannot-be-cancelled.md)
- [Two dicts got one token](dicts-with-piece-and-listed.md)
- [A second run that differs clears a job's folder, and nothing fills it again](discarded-run-leaves-files-deleted.md)
- [Several disks that slowed down late in a shuffle held it up](disks-that-slow-late-hide-each-other.md)
- [SIGUSR1 to all of a worker's processes kills its tasks](dismissal-kills-tasks.md)
- [A download mixed two versions of an object](download-mixes-two-versions.md)
- [A retiring worker offers a result only to the emptiest worker, though that has no room](drain-asks-only-the-emptiest-worker.md)
- [256 results that can't move keep all later ones on a retiring worker](drain-stops-at-unmovable-results.md)
- [Calls of an actor were skipped with no word while the state disk was full](dropped-actor-calls-fail-silently.md)
- [An actor's dropped call fails silently, after another's argument has crashed](dropped-call-is-silent-after-a-crashed-argument.md)
- [A machine whose packets to the bucket were dropped kept its tasks for minutes](dropped-packets-wait-out-timeouts.md)
- [A call to DuckDB keeps its caller's deleted variables alive](duckdb-call-keeps-deleted-variables.md)
- [DuckDB in set-up hung later tasks](duckdb-from-set-up-hangs-tasks.md)
- [A sentinel is found only in the result that was loaded last](each-result-has-its-own-sentinel.md)
- [A new worker's processes each keep their own copy of pandas and Dask](each-slot-keeps-its-own-libraries.md)
- [Each `submit` sends the user's source again](each-submit-sends-its-kit-again.md)
- [An earlier task's signal handler let SIGTERM cut a later task's output](earlier-handler-lets-a-signal-cut-output.md)
- [A driver's client that connects before its script is adopted outlives its run](early-driver-outlives-its-run.md)
- [`nodes` with no name, started before its last start has exited, strands that one's results](early-nodes-strands-spill.md)
- [A container's first process ignored an early SIGTERM](early-sigterm-is-lost-in-a-container.md)
- [A worker that starts before its predecessor has exited never opens its spill file](early-successor-strands-spill.md)
- [A replaced task process tears down a plugin that is still in use](early-teardown-breaks-live-plugin.md)
- [Some plugins are torn down with a task process, while others use their files](early-teardown-of-what-cannot-wait.md)
- [An early teardown still finds what it has removed](early-teardown-sees-what-it-removed.md)
- [An edit long after `restart` fails every task of a client with a plugin](edit-after-restart-fails-tasks.md)
- [An edit fails a job that does not import the module](edit-fails-a-job-that-imports-nothing.md)
- [An edit of a module that the client did not read can mix two versions in a job](edit-of-a-module-that-the-client-lacks.md)
- [An edit of an empty module fails a job that waits](edit-of-an-empty-module-fails-a-job.md)
- [A task misses an edit to a class's large table](edit-to-large-class-data-is-missed.md)
- [An edited function did not reach tasks](edited-function-misses-tasks.md)
- [One answer came from two versions of an edited module](edited-module-mixes-two-versions.md)
- [A task's edit of a large container never reaches the worker's teardown](edits-in-a-large-container-are-lost.md)
- [An edit deep in a large object that a teardown only closes is lost](edits-that-closing-would-save-are-lost.md)
- [A side effect was repeated if it came just as a task was taken from its machine](effect-as-a-leaving-task-is-killed.md)
- [A plugin's new SQLite database gives `disk I/O error`](empty-database-of-a-plugin-is-barred.md)
- [After etcd is restored, a leader's empty folder hides a standby that joined late](empty-folder-hides-later-standby.md)
- [A fault run excused an empty frame that was made again in other bytes](empty-frame-diverges.md)
- [An empty partition with large categories could not be sorted](empty-partition-is-sorted-on-disk.md)
- [A single CSV lacked its byte order mark](empty-partition-loses-byte-order-mark.md)
- [An empty standby founded the cluster while the real folder was being opened](empty-standby-founds-before-a-large-folder.md)
- [An empty standby could found the cluster, ahead of the folder with the data](empty-standby-founds-cluster.md)
- [After a scheduler's restart, a lost result waits for a silent worker that never had any](empty-worker-is-awaited-after-restart.md)
- [A lock did not pass on when the task that held it ended in a tile](ended-member-keeps-lock.md)
- [A scheduler that is started without its cluster's present name leads beside it](ended-name-leads-again.md)
- [A lock that a task's thread had taken outlived the task](ended-task-keeps-threads-lock.md)
- [Nobody hears of an actor's calls that fail after their task has ended](ended-tasks-actor-calls-fail-unheard.md)
- [A process that was about to be killed crashed its worker](ending-process-crashes-its-worker.md)
- [A script's Enum of dates can't reach a task](enum-of-dates-fails-to-load.md)
- [The futures of two equal calls counted as one](equal-calls-count-as-one-future.md)
- [Equal names were two locks](equal-names-are-two-locks.md)
- [Tasks with a GPU or several slots each load a hot value](equipped-tasks-share-no-hot-value.md)
- [A large group-by of Arrow's floats raised, where one machine answers](error-in-a-cutter-fails-the-task.md)
- [The error of a failed range could not be pickled](error-of-a-range-cannot-be-pickled.md)
- [Three errors blamed the wrong cause](errors-blame-the-wrong-cause.md)
- [One user's exceptions fill the state disk, and stop everyone](errors-pass-the-state-quota.md)
- [After etcd's data was lost, the standby was refused as another cluster's](etcd-lost-ends-standby.md)
- [An outage of etcd deletes scripts' stored output](etcd-outage-deletes-output.md)
- [After etcd was restored, an old folder could lead](etcd-restore-old-folder-leads.md)
- [An `ExceptionGroup` with a member that pickles badly lost all its members](exception-group.md)
- [A task kept its slot while it waited for its executor](executor-in-a-task-keeps-its-slot.md)
- [An exit handler that saves through a program leaves its spool, which is saved again](exit-handler-saves-a-spool-twice.md)
- [A replaced process's exit handlers remove files that later tasks need](exit-handlers-remove-files-in-use.md)
- [A failed append emptied the object](failed-append-empties-an-object.md)
- [An append raised though it had added its rows](failed-append-has-added-its-rows.md)
- [One failed future makes `as_completed` drop the other results of its batch](failed-future-loses-its-batch.md)
- [Ranks stay failed through a retry, and start unasked at a restart](failed-gang-starts-at-a-restart.md)
- [A failed input under a wide task stopped the scheduler for minutes](failed-input-freezes-scheduler.md)
- [A set-up that fails when it is repeated leaves a module's globals half set](failed-repeat-leaves-globals-half-set.md)
- [A replay that misses one of its own writes raises a bare FileNotFoundError](failed-replay-raises-a-bare-error.md)
- [A second run that had raised runs again after a restart, though its original is back](failed-second-run-is-repeated-after-a-restart.md)
- [A second run that fails leaves a finished file cut short](failed-second-run-truncates-output.md)
- [One failed start of a task process hung its slot](failed-spawn-hangs-slot.md)
- [A failed write leaves a hidden folder beside its file](failed-write-leaves-a-folder.md)
- [A failed write to the store is never tried again](failed-write-to-the-store.md)
- [A failing spill disk fails a paged task that could move](failing-disk-fails-a-paged-task.md)
- [A failing spill disk fails a task that has an upload](failing-disk-fails-an-uploads-link.md)
- [A failing spill disk fails tasks that another worker could page](failing-disk-fails-tasks-that-need-paging.md)
- [A leader with a failing disk hands over to a standby that then waits for it](failing-leader-strands-its-heir.md)
- [A LocalCluster whose preload fails starts, and then hangs](failing-preload-hangs-local-cluster.md)
- [A stored result was published with no stamp, while the store was failing](failing-store-is-not-awaited-for-its-stamp.md)
- [A second run repeats an update that two of its tasks share](family-repeats-an-update.md)
- [A fault that names no request or job can stop every start](fault-without-a-culprit.md)
- [The fence left a connection to DuckDB busy](fence-leaves-duckdb-busy.md)
- [The fence misjudged whose rows an SQLite file holds](fence-misjudges-whose-rows-sqlite-holds.md)
- [A second run writes unseen to an attached database, or to S3 through a subtree](fence-misses-attached-files-and-subtrees.md)
- [A second run's queues, events and programs' clients are not fenced](fence-misses-queues-and-programs.md)
- [The fence misses a read through a file that is open for writing too](fence-misses-reads-of-files.md)
- [A second run updates an object or table again, as its read went unseen](fence-misses-reads-of-objects-and-tables.md)
- [A second run overwrote files through calls that the fence did not see](fence-misses-some-calls.md)
- [The fence stops nested work that harms nothing](fence-stops-harmless-nested-work.md)
- [The fence stops some refills, and misses a frame added to DuckDB](fence-stops-idle-statements.md)
- [The fence stopped tasks that logged, read HDF5 or used a database of their own](fence-stops-loggers-and-readers.md)
- [A second run is stopped if its first replaced an older netCDF or GDAL file](fence-stops-netcdf-over-an-older-file.md)
- [The fence stops updates that could be repeated](fence-stops-repeatable-updates.md)
- [A second run is stopped by a harmless change to a file that it read](fence-stops-rewrites-from-equal-sources.md)
- [The fence stops some harmless second runs](fence-stops-some-harmless-runs.md)
- [The fence stops some harmless rewrites by a second run's children](fence-stops-some-rewrites-by-children.md)
- [The fence stops a task that removes its repeatable download](fence-stops-the-removal-of-a-download.md)
- [A fenced run still removed or overwrote finished output](fenced-run-still-harms-output.md)
- [The fence's error blamed a file when none was involved](fences-error-names-the-wrong-cause.md)
- [A fetch cut a class off from the script's settings](fetch-cuts-a-class-off.md)
- [A fetched constant was not the one that its class has](fetched-constant-is-a-copy.md)
- [A few nulls make a shuffle quadratic](few-nulls-make-a-shuffle-quadratic.md)
- [`nodes` with fewer workers drops the last reports of those that it merges](fewer-nodes-drop-reports.md)
- [`nodes` with fewer workers leaves out the spill folders that 0.3 wrote](fewer-nodes-strand-older-folders.md)
- [`nodes` with fewer workers than before never opens the other spill folders](fewer-nodes-strand-spill-folders.md)
- [Files that were updated in place got the update twice](files-updated-in-place-twice.md)
- [A table that each task fills on first use can't be read](filled-table-is-taken-for-a-tally.md)
- [A result whose `__del__` deletes files through other code loses them too early](finaliser-deletes-through-other-code.md)
- [A result loses its folder if its finaliser checks the process id](finaliser-that-checks-its-process.md)
- [One finaliser's program lets every other remove scratch files](finalisers-program-frees-scratch-files.md)
- [An actor's finished call could raise `DataLost`](finished-call-is-lost-with-the-scheduler.md)
- [A finished job's tasks run again only so that their results can be saved](finished-job-runs-again-for-its-saves.md)
- [A script that had exited ran again after a long outage](finished-script-runs-again-after-an-outage.md)
- [A task that sends through uvloop loses the end of what it sent](finished-task-loses-what-it-sent.md)
- [A writer that had been reported finished ran again](finished-writer-awaits-its-save.md)
- [A fired task lost its persisted argument when its client closed](fired-task-loses-persisted-input.md)
- [A fired task's write is refused once its submitter's future is dropped](fired-write-of-a-dropped-task-is-refused.md)
- [Behind a firewall, each result cost a timeout](firewall-costs-a-timeout-for-each-result.md)
- [A plain merge crashes the scheduler, and its state folder never opens again](first-merge-crashes-the-scheduler.md)
- [The first of a plugin's teardowns takes away what the others need](first-teardown-spoils-the-rest.md)
- [The first `user add` ends Optuna storages that are in memory](first-user-ends-a-running-study.md)
- [A library hangs its task if its constructor waits for a thread that sleeps](first-wait-deadlocks-loading.md)
- [After a long outage, the first worker back repeats the tasks that the others had finished](first-worker-back-repeats-the-others-tasks.md)
- [The first writer after a wide shuffle stalls the scheduler](first-writer-marks-its-lineage-in-one-turn.md)
- [A user whose minimum is their maximum keeps the worker with the GPU](fixed-share-keeps-the-gpu-worker.md)
- [Reading 16 files or more through Arrow's file system could fail](folded-fragments-are-taken-for-numbers.md)
- [`--follow` shows output and ends that are not on record](follow-tells-an-unrecorded-end.md)
- [A scheduler with many tasks grows with every job](forgotten-jobs-stay-in-memory.md)
- [A test of forks hung now and then](fork-test-hangs.md)
- [A forked child's client hung](forked-client-hangs.md)
- [Forks of a used process repeated rows, and overwrote each other's files](forks-of-used-processes-repeat-rows.md)
- [Task processes overwrite each other's rows in a file that set-up opened](forks-overwrite-shared-file.md)
- [A paged task that forks passes the spill limit](forks-page-files-pass-the-spill-limit.md)
- [Tasks imported an older module than their script or their latest upload](four-places-order-the-import-path.md)
- [A task that fits is refused now and then, for heap that it had freed](free-heap-refuses-a-task.md)
- [One frozen member of etcd deposes the leader](frozen-etcd-member-deposes-leader.md)
- [A frozen scheduler makes running tasks start again](frozen-scheduler-restarts-tasks.md)
- [Only the holder that left last was waited for](frozen-second-holder-not-awaited.md)
- [A worker that was frozen for 10 s lost all its tiles' results](frozen-workers-bundles-discarded.md)
- [No alert fired with most workers frozen](frozen-workers-never-alert.md)
- [A dict silently misses a frozenset key, if the class of the key's members names the dict](frozenset-key-is-not-found.md)
- [A full cluster kept a small held result on one machine only](full-cluster-keeps-one-copy-of-held-results.md)
- [A job that was too large waited for as long as machines kept being replaced](full-cluster-waits-through-losses.md)
- [On a wrong state folder, a full spill disk deletes the right folder's results](full-disk-deletes-unclaimed-results.md)
- [A full spill disk fails a second run](full-disk-fails-a-second-run.md)
- [A full spill disk failed a sliced merge](full-disk-fails-sliced-merge.md)
- [One worker's full disk fails tasks that other workers could page](full-disk-fails-what-others-could-page.md)
- [A spill disk that was once full makes a later clean restart lose results](full-disk-loses-catalogue-rows.md)
- [A full spill disk lets an edit reach a job that is under way](full-disk-mixes-a-modules-versions.md)
- [A scheduler that starts on a full disk of small blocks dies of SIGBUS](full-disk-of-small-blocks-ends-the-scheduler.md)
- [A worker whose spill disk had filled went silent, and was given up](full-disk-silences-a-worker.md)
- [A nearly full disk took its share of a night until its workers paused](full-disk-takes-its-share-until-it-pauses.md)
- [A full worker's tasks start again elsewhere, unannounced](full-worker-repeats-a-task.md)
- [`to_sql` empties a table that its own graph reads through a function](function-hides-a-writes-input.md)
- [An unmarked call's effect is repeated with the chain that it is fused into](fused-call-repeats-its-effect.md)
- [`Future(key)` and a failed `retire` gave misleading errors](future-from-a-key.md)
- [A future in a task's exception was released](future-in-an-exception-is-released.md)
- [A gang starts apart beside tasks that hold parts of GPUs](gang-beside-parts-of-gpus-starts-apart.md)
- [A gang runs twice if its workers die with the scheduler](gang-runs-twice-after-a-reboot.md)
- [A gang that can never fit waits for as long as anything is booked](gang-that-cannot-fit-waits-for-ever.md)
- [A gang whose ranks ask for parts of GPUs can hang](gang-with-parts-of-gpus-hangs.md)
- [Gangs ignore the quota](gangs-ignore-the-quota.md)
- [A plugin that patches a library and gathers rows is applied twice](gatherers-patch-is-applied-twice.md)
- [Modules that tasks generate slow every later task](generated-modules-slow-later-tasks.md)
- [One generator gave equal samples in separate `compute` calls](generator-repeats-across-computes.md)
- [A get timed out after a cancelled one, though its queue had a value](get-times-out-after-a-cancelled-one.md)
- [A bundle that had been given up was deleted when it came back](given-up-bundle-not-revived.md)
- [A script's global keeps only one task's additions](global-keeps-one-tasks-additions.md)
- [A Go program with no cgo that is linked dynamically can crash in a task](go-program-crashes-in-a-task.md)
- [`X.T @ X` differed in its last digits beside another product](gram-matrix-differs.md)
- [Building a graph fails while another thread imports `distributed`](graph-fails-while-distributed-loads.md)
- [`groupby(...).cov()` and `corr()` failed](grouped-covariance-fails.md)
- [Of two tasks that outgrow a worker together, one starts again](growing-task-repeats-side-effects.md)
- [On crowded cores, a program with no gate passed its limit by up to 25 MiB](guard-is-slow-for-a-new-program.md)
- [A task that is wrongly expected to be large never starts beside one that polls for it](guessed-need-starves-a-task.md)
- [A shuffle piles up on the few machines that still reach a half-cut one](half-cut-machine-piles-up-a-shuffle.md)
- [A machine that reaches the scheduler, but few peers, stalls every shuffle](half-cut-machine-stalls-shuffles.md)
- [A job that was sent only in part overwrites the rerun when its client returns](half-sent-job-overwrites-the-rerun.md)
- [A generator whose state had been restored by hand was seeded afresh in each fork](hand-set-state-is-reseeded.md)
- [An original is used half way through its second run, if both are on one worker](handed-over-original-diverges.md)
- [A task that only made a hard link made it again](hard-link-is-no-side-effect.md)
- [A finaliser that destroys nothing keeps its result in one process](harmless-finaliser-pins-result.md)
- [The fault harness excused any refused retirement beside actors, and a link that was timed too late](harness-excuses-any-refused-retirement.md)
- [The fault harness misjudged second runs on sick machines, both ways](harness-misjudges-sick-machines.md)
- [An HDF append on a tight disk ruined the file](hdf-append-on-a-full-disk.md)
- [A writer that is killed after its headers empties the object](headers-alone-empty-an-object.md)
- [Tasks ran twice because a healthy machine was swamped](healthy-machines-have-tasks-remade.md)
- [A task's heap gets no huge pages](heap-gets-no-huge-pages.md)
- [A second restore deletes the unclaimed results that a restarted worker had inherited](heir-forgets-what-it-inherited.md)
- [A task that a client holds may not write while its dropped parent runs](held-child-may-not-write.md)
- [A held run's shared lock fails its second run](held-reader-fails-second-run.md)
- [A result of an unseeded input can fail with `ResultDiverged`, though its copy has survived](held-result-is-withheld-though-it-survives.md)
- [A cut-off worker's run keeps its locks, so the second run fails](held-run-keeps-its-locks.md)
- [A scheduler's restart fails healthy tasks that have timeouts of their own](held-task-times-out.md)
- [A drain leaves behind an original that waits for a second run](held-up-original-is-not-handed-over.md)
- [An original that is back is deleted if an input's second run takes over 30 s](held-up-original-is-replaced.md)
- [The history can call a job finished though its client was told of an error](history-calls-a-failed-job-finished.md)
- [`history` searches the wrong day for a time that has a zone but no date](history-puts-zoned-time-on-wrong-day.md)
- [Small jobs stop for good on a full state disk](history-uses-up-the-ballast.md)
- [A second read of a table with Hive partitions misses the cache](hive-table-misses-the-cache.md)
- [A stalled scheduler cuts tasks' system calls short](holding-interrupts-system-calls.md)
- [Partitions with many takers each got a process of their own](hot-partitions-churn-processes.md)
- [A slowly sent shuffle piles up on the first workers to have its lookup table](hot-table-piles-up-a-shuffle.md)
- [A hung spill disk hangs a task that imports a module of its user's](hung-disk-hangs-an-import.md)
- [A spill disk that stops answering hangs every worker that reads from it](hung-disk-hangs-readers.md)
- [An upload to a hung spill disk silences the worker](hung-disk-silences-a-worker.md)
- [A plugin that hung stopped every task, and could not be withdrawn](hung-plugin-stops-every-task.md)
- [A task with a large input stays on a worker whose disk has hung](hung-read-keeps-its-task.md)
- [A disk that hangs as a task writes its result is not noticed](hung-write-of-a-result-is-unseen.md)
- [A task beside its idle forks fails where it could be paged](idle-fork-is-not-paged.md)
- [An idle connection to SQLite makes other tasks start again when the scheduler stalls](idle-lock-restarts-other-tasks.md)
- [An idle worker that has imported libraries refuses a retiring worker's result](idle-process-blocks-handover.md)
- [Idle processes were killed with unwritten rows](idle-processes-are-killed-with-rows.md)
- [A restarted scheduler with no tasks frees a lock whose holder is still running](idle-scheduler-frees-a-held-lock.md)
- [A task with many waiting threads makes a nearly empty worker count as full](idle-threads-fill-the-cluster.md)
- [Set-up that ignored SIGCHLD hung its worker](ignoring-sigchld-hangs-worker.md)
- [A job whose function imports a module in its body mixes two versions](import-in-a-body-has-no-edition.md)
- [`da.image.imread` reads a relative path in the worker's folder](imread-reads-workers-folder.md)
- [`to_json(indent=2)` wrote other bytes than Dask's](indented-json-differs-from-dasks.md)
- [A task's change to an index's cached array reached later tasks](index-cache-leaks-between-tasks.md)
- [`set_index` reused the divisions of a job with other variables](index-comes-from-another-jobs-variables.md)
- [A plugin that loads a large table through SQLAlchemy fails each process's first query](inherited-pool-fails-tasks.md)
- [The teardowns of an inherited plugin each save its spool](inherited-teardowns-each-save-a-spool.md)
- [A lost result of over 16 MiB that holds futures can't be made again](inner-futures-diverge.md)
- [The futures inside a published value never reach the store](inner-futures-miss-the-store.md)
- [An input was fetched from a disk that was known to be slow, though a sound worker had it](inputs-are-fetched-from-a-slow-disk.md)
- [Installed with no C compiler, every worker died of signal 11](install-without-a-compiler.md)
- [A value that loading kept in a module turned into other results' bytes](interned-value-turns-into-other-data.md)
- [Ctrl-C in a loop over `as_completed` drops a result](interrupt-drops-a-streams-result.md)
- [After Ctrl-C, an executor could wait for ever](interrupted-executor-never-shuts-down.md)
- [`nodes` prints tracebacks beside its one error](interrupted-worker-prints-tracebacks.md)
- [A write that was interrupted while it waited held up later ones for good](interrupted-write-holds-up-later-ones.md)
- [`isin` of a frame's own column saw only one batch, or one file](isin-of-own-column-sees-one-batch.md)
- [`isin([1, None])` dropped the null rows of a large file](isin-with-none-drops-rows.md)
- [The `FSSPEC_` variables of a job are ignored, once its worker has imported fsspec](job-ignores-its-fsspec-variables.md)
- [A job is refused during a restart, after an upgrade was undone](job-is-refused-after-an-undone-upgrade.md)
- [A job runs the module that the job before it generated](job-keeps-the-last-jobs-generated-module.md)
- [A job runs an earlier job's copy of a module](job-runs-an-earlier-jobs-copy-of-a-module.md)
- [A job waits for ever where every disk refuses its plugin](job-waits-for-ever-for-a-refused-plugin.md)
- [An error in one joblib call cancels another in the same `parallel_config` block](joblib-call-cancels-another.md)
- [joblib's later calls run without their job's variables and packages](joblib-calls-miss-their-variables.md)
- [joblib calls that write into a shared memory map write into copies](joblib-memmap-writes-vanish.md)
- [A joblib call gets an argument's old contents while an earlier call is unfinished](joblib-reuses-an-unfinished-calls-argument.md)
- [A job's profile is not looked for in the job's credentials file](jobs-credentials-file-is-not-found.md)
- [A job's `DASK_*` variables miss its tasks' `dask.config`](jobs-dask-variables-miss-its-tasks.md)
- [A join with `value_counts(dropna=False)` repeated rows](join-on-a-one-level-multiindex.md)
- [The journal retried errors that can't pass, and a copy by `VACUUM INTO` lost its log mode](journal-retries-for-ever.md)
- [A worker that is killed while a plugin is unregistered loses its rows silently](kill-during-unregistering-loses-rows-silently.md)
- [A worker that is killed just after an upgrade loses results that 0.3 had on disk](kill-while-unbundling-loses-results.md)
- [A killed client's unfinished upload takes its user's state quota](killed-clients-upload-takes-the-quota.md)
- [Killing a worker's idle processes can fail the next task](killed-idle-processes-fail-a-task.md)
- [A killed worker could ruin a netCDF file](killed-netcdf-writer.md)
- [A killed run's request emptied a finished object](killed-runs-request-arrives-late.md)
- [A killed run's request can arrive late through any client but s3fs's](killed-runs-request-through-arrow.md)
- [A second run that was killed is not repeated if it falls to the original's holder](killed-second-run-is-skipped-at-the-holder.md)
- [A killed worker left its tasks' programs running](killed-worker-leaves-its-programs.md)
- [One call's arguments are copied apart through labels and slots](labels-and-slots-are-copied-apart.md)
- [Off Linux, a local scheduler refuses a dataframe that is already planned](laptop-refuses-a-planned-frame.md)
- [Off Linux, a local scheduler refused a rechunked array](laptop-refuses-a-rechunked-array.md)
- [One large checkpoint switched second copies off for every user](large-checkpoint-switches-off-second-copies.md)
- [A large Zarr chunk's checksum was not verified](large-chunk-skips-its-checksum.md)
- [`astype(np.float32)` failed for an array with chunks of over 32 MiB](large-chunks-refuse-numpys-types.md)
- [A large exception arrives as TaskMemoryError from a small worker](large-exception-is-replaced.md)
- [Large exceptions took a full node past its cap](large-exceptions-pass-the-cap.md)
- [A class's large global is hashed for each call](large-global-is-hashed-for-each-call.md)
- [A join of two large sides had other blocks than one machine's](large-join-splits-a-block.md)
- [The merges with a large lookup file saw two versions of it](large-lookup-file-is-read-in-two-versions.md)
- [Two large partitions among 600 did not fit a task that they fit among 500](large-members-do-not-fit-their-user.md)
- [One user's large working folder holds up everybody's scripts](large-project-holds-up-others-scripts.md)
- [A large set needs four times its table to be stored](large-set-no-longer-fits.md)
- [A left merge with a large table of text keys seems to hang](large-text-table-thrashes.md)
- [A task that fits a cap of 384 MiB is refused under one of 416](larger-cap-refuses-a-task.md)
- [A value that only an absent worker could hold is refused](larger-worker-away-fails-scatter.md)
- [A pause or restart of the largest worker fails the tasks that only it can hold](larger-worker-away-fails-task.md)
- [A job that finishes just before a crash can be missing from the history](last-job-missing-from-history.md)
- [A job's last task follows a sick machine for ever](last-task-follows-a-crash-loop.md)
- [A job's last task was sent to each next machine to be lost](last-task-follows-the-losses.md)
- [A teardown that fails as its worker exits is only logged](last-teardown-fails-unheard.md)
- [With a store, the last worker drops the only good copy of a scattered value](last-worker-drops-only-good-literal.md)
- [With a store, the last worker drops small results that the journal lacks](last-worker-drops-unjournalled-results.md)
- [If every worker has had SIGTERM, a script that waits for another client's task never ends](last-worker-waits-for-anothers-task.md)
- [The tasks of a cluster's last workers waited 300 s after those had ended](last-workers-tasks-wait-after-their-end.md)
- [The last writer of an SQLite file added its rows again](last-writer-adds-its-rows-again.md)
- [The last writer of a shared file owns all of it](last-writer-owns-a-shared-file.md)
- [A client that is late back after a scheduler restart loses results](late-client-loses-results.md)
- [A task that finished before it was stored runs again if its client is late](late-clients-finishes-are-dropped.md)
- [An argument's copy that outlives its task saves nothing](late-copy-saves-nothing.md)
- [A child that outlasts its parent beside a tied plugin goes on with the next job's variables](late-guest-has-anothers-variables.md)
- [A large model after a shuffle stalls the scheduler](late-model-stalls-the-scheduler.md)
- [A restarted worker could take a late answer by post for its own](late-posted-answer-taken-after-a-restart.md)
- [A script that removes its tasks' files just before it is lost does not get them again](late-removal-is-not-reported.md)
- [A worker that got a Service's new route late was given up after a restart](late-route-loses-a-worker.md)
- [A needless second run replaced the last copy of a result](late-second-run-destroys-last-copy.md)
- [A store that first answers long after a restore stops new jobs](late-store-stops-new-jobs.md)
- [An unregistered plugin's slow teardown removes the next plugin's folder](late-teardown-removes-successors-folder.md)
- [A late tick hides a connection's reset, and the task's own signal](late-tick-continues-an-ended-call.md)
- [A worker that returns long after a restore stops new jobs](late-witness-stops-new-jobs.md)
- [A worker that first imports a module after an edit gives the new version to an older job](late-worker-imports-a-later-edit.md)
- [`scatter` and `replicate` could return with both copies on one machine](late-worker-misses-a-second-copy.md)
- [A script that is cut short drops the fired tasks of one that it submitted](launchers-end-drops-childs-fired-tasks.md)
- [After a change of the token, Slurm's new jobs were refused](launchers-keep-the-former-token.md)
- [A refused command makes the scheduler log a frame that can't be decoded](leader-logs-a-question-as-garbage.md)
- [A leader waits for ever for a silent standby that it had gone on without](leader-waits-for-lost-standby.md)
- [A user at its least keeps the worker with the GPU](least-keeps-the-gpu-worker.md)
- [A worker that leaves fails `register_plugin`](leaving-worker-fails-registration.md)
- [A reader that held a file's lock lent its slot, and the job hung](lent-slot-never-comes-back.md)
- [Levelling made the earliest machine the last](levelling-overfills-the-earliest-machine.md)
- [dask-ml's searches, Prefect's flows and XGBoost's `predict` failed after one lost worker](libraries-diverge-after-a-lost-worker.md)
- [An installed library keeps another job's version of a shipped package](library-keeps-another-jobs-package.md)
- [A task's pandas options and Dask settings reach another client's tasks](library-options-reach-another-client.md)
- [LightGBM's trainings are reported as `listening_at`](lightgbm-ranks-lose-their-name.md)
- [A large CSV file with no line feeds was read a few rows at a time](lines-without-newlines-make-tiny-batches.md)
- [A generator of an XML document's elements takes minutes](linked-slots-are-walked-for-each-item.md)
- [A large folder's listing left files out](listing-leaves-files-out.md)
- [A scattered value stays lost beside a standby's whole copy](literal-stays-lost-beside-standby.md)
- [A script's class can still have old data or globals](load-rewinds-class-elsewhere.md)
- [`LocalCluster` ignored a `state_dir` from the settings file or the environment](local-cluster-ignores-state-dir.md)
- [A `LocalCluster` takes a running cluster's scheduler file](local-cluster-takes-the-scheduler-file.md)
- [A worker's local directory did not exist](local-directory-does-not-exist.md)
- [A persisted collection that was computed by a local scheduler gave its futures](local-scheduler-returns-futures.md)
- [Set-up fails if a subclass of `partial` has a lock among its arguments](lock-in-a-partial-fails-set-up.md)
- [The lock of a thread that outlived its task was held twice](lock-of-a-thread-that-outlives-its-task-is-held-twice.md)
- [A task's lock is never released if its worker and the scheduler restart together](lock-outlives-a-reboot-during-a-restart.md)
- [Locking paged memory passes the cap](locked-pages-pass-the-cap.md)
- [A task that logs is recomputed with a wrong value](logging-task-is-recomputed-wrongly.md)
- [A snapshot from before any standby led under a new name, though etcd knew of later work](lone-old-folder-leads-under-a-new-name.md)
- [On crowded cores, one long system call that the gate does not see can pass the cap](long-call-passes-the-cap-on-crowded-cores.md)
- [A shuffle of long doubles was taken to differ when it was made again](long-double-shuffle-diverges.md)
- [A sum of several `nanquantile`s depends on the cap](long-nanquantiles-change-their-order.md)
- [A restart during a long shortage of disk loses jobs' records](long-shortage-loses-jobs-records.md)
- [One user's long task held up everyone's wide exchanges](long-task-holds-up-every-shuffle.md)
- [A lost worker failed three times as many `once` tasks as before](long-windows-fail-more-once-tasks.md)
- [Every task makes a lookup table again under `persist` and `to_delayed`](lookup-table-is-made-by-every-task.md)
- [A standby that listens on another machine's loopback counts as in step](loopback-standby-takes-over.md)
- [A looser fence lost rows](looser-fence-loses-rows.md)
- [With two zones, losing the scheduler's zone kills the other's running tasks](losing-the-small-zone-kills-the-large-zones-tasks.md)
- [A lost actor's dropped calls stayed on the scheduler for as long as a task's process lived](lost-actors-calls-are-never-released.md)
- [An error is lost with its link, and its task runs again](lost-error-runs-the-task-again.md)
- [A process was ended for a lost input while cards were on offer to it](lost-input-ends-a-process-with-cards.md)
- [After a broadcast, one lost node kept the idle scheduler busy](lost-node-after-broadcast-slows-scheduler.md)
- [A task that is lost repeats its finished `once` child](lost-parent-repeats-its-once-child.md)
- [Calls of a lost actor hung if it had been placed](lost-placed-actor-hangs-its-calls.md)
- [A worker's death fails a training](lost-rank-fails-training.md)
- [A gang does not end if a rank's input is lost with it](lost-rank-waits-for-its-input.md)
- [What `client.run` did was lost silently with the base and the template](lost-run-goes-unnoticed.md)
- [A script that is restarted computes everything again](lost-script-repeats-the-night.md)
- [A lost script's running task is stopped, and repeats its side effects](lost-scripts-running-task-is-repeated.md)
- [A task that was lost twice waits for a full worker, beside an idle one](lost-task-waits-beside-an-idle-worker.md)
- [A lock was given to a waiter whose machine was lost](lost-waiter-is-given-the-lock.md)
- [Both copies of a result could be in one zone, and were lost with it](lost-zone-takes-both-copies.md)
- [One machine with no route to the bucket failed the whole job](machine-without-its-bucket.md)
- [The memory manager's copies use up a user's quota](managers-copies-use-up-the-quota.md)
- [Losing many results that differ when remade freezes the scheduler](many-differing-results-freeze-scheduler.md)
- [A paged task with many busy threads failed, though it could have gone on](many-paged-threads-wait-for-ever.md)
- [`Series.map` of another Dask series failed without `meta`](map-through-a-lazy-series-fails.md)
- [A task that filled 154 MiB on 32 threads was once refused under a cap of 256](margins-refuse-a-task-that-fills-a-reserve.md)
- [A stored masked array lost its hard mask, or gained a mask](masked-arrays-change-when-stored.md)
- [A rechunk of masked arrays was taken to differ when it was made again](masked-rechunk-diverges.md)
- [`--max-slots` was passed when a worker returned after its lease had run out](max-slots-is-passed-as-a-worker-returns.md)
- [`--max-slots` is passed while a worker is cut off](max-slots-is-passed-when-a-worker-is-cut-off.md)
- [A tile's members failed together after two crashes](members-lose-their-checksums.md)
- [An id that a task memoizes for a class is lost with no error](memoized-id-is-lost.md)
- [A writing task that is too large is not always told the cap](memory-error-omits-the-cap.md)
- [A restart for memory repeats a committed row, and a running child's](memory-restart-repeats-a-commit.md)
- [A restart for memory repeats the rows of an open file that has a random name](memory-restart-repeats-a-random-name.md)
- [A restart for memory repeats an update of a file that is still open](memory-restart-repeats-an-update-in-place.md)
- [A restart for memory loses a queue's items, and repeats side effects](memory-restart-repeats-effects.md)
- [An unoptimised graph lost the step after a merge](merge-then-mean-loses-its-key.md)
- [On pandas 2.2, a shuffled merge's columns shared other blocks than Dask's](merged-blocks-differ-on-pandas-2.md)
- [A write of over a million parts is refused](million-parts-cannot-be-written.md)
- [A worker whose preload failed ran tasks without it](misspelt-preload-is-accepted.md)
- [A module that a task copies in with its time is passed over for the old one](module-copied-with-its-time-is-passed-over.md)
- [Scripts and tasks' clients hang when the scheduler moves to another address](moved-scheduler-hangs-scripts.md)
- [A scheduler that comes back at another address waits for its former self](moved-scheduler-waits-for-itself.md)
- [A failed name look-up ended a worker as it reconnected](name-lookup-ends-worker.md)
- [A named cache on another machine's disk gives rows from before a write](named-cache-misses-own-write.md)
- [A dead holder kept its lock if its worker went by a host name](named-host-keeps-dead-holders-lock.md)
- [A worker with the same name ends another's last lease](namesake-ends-last-lease.md)
- [A finished task's request from native code is repeated, with no warning](native-request-is-repeated.md)
- [Writes to a memory map within a joblib call's dict, closure or partial vanish](nested-memmap-writes-vanish.md)
- [An object deep within a result deletes its files too early](nested-object-deletes-its-folder.md)
- [Nested tasks that have had side effects hang when memory is short](nested-tasks-with-effects-hang.md)
- [`to_netcdf` can't give bytes while a client is the default](netcdf-to-bytes-fails.md)
- [A transposed array with a new axis is stored in another order](new-axis-changes-order.md)
- [A task was paged on a small worker, beside a large one that had just joined](new-large-worker-is-overlooked.md)
- [Under a new name, a stale standby leads past one that joined after it stopped](new-name-drops-a-standby-it-never-met.md)
- [Giving up one scheduler of three lets a stale one lead past the other](new-name-drops-the-later-survivor.md)
- [A task process loses its standard output if its first task closes that](new-thread-takes-a-closed-stream.md)
- [A new token stranded the old one's locks](new-token-strands-a-lock.md)
- [A frame ran the old code, or kept its old divisions, after a new upload](new-upload-gives-a-frames-old-answer.md)
- [`nlargest` in batches gives other rows, if a key of Arrow's floats has NaN](nlargest-of-arrow-nans-depends-on-the-cap.md)
- [`nodes` as a container's first process collects zombies](nodes-as-init-keeps-zombies.md)
- [`nodes` kills workers that are still writing their results](nodes-cuts-the-last-writes-short.md)
- [`nodes` lost its spill folders when the host's name changed](nodes-in-new-container-strands-spill.md)
- [Killing `nodes`, or Ctrl-C, deleted all that its workers had spilled](nodes-kill-wipes-spill.md)
- [A refused start of `nodes` deleted its other workers' spill files](nodes-mistake-wipes-spill.md)
- [On a full disk, `nodes` does not start, or leaves a former worker's results unused](nodes-on-a-full-disk.md)
- [`nodes` never exits after SIGTERM if a worker is frozen](nodes-waits-for-a-frozen-worker.md)
- [A worker with no results says that it has lost some](noted-cancellation-counts-as-a-lost-result.md)
- [A notice makes a job fail where a crash does not](notice-fails-a-job.md)
- [A frame with an `Int64` column was taken to differ when it was made again](nullable-frame-diverges.md)
- [With numexpr installed, a frame's arithmetic differed from one machine's](numexpr-changes-arithmetic.md)
- [A task with side effects fails on a full worker, though another has room](offered-task-fills-a-full-worker.md)
- [An old state folder deletes the object of a variable](old-folder-deletes-a-variables-object.md)
- [An old state folder silently unregistered a plugin that had changed since](old-folder-drops-plugin-silently.md)
- [An old state folder gives out the lock of a holder that stays away](old-folder-frees-absent-holders-lock.md)
- [An old state folder gave out a lock that was held](old-folder-lock-held-twice.md)
- [An idle old folder gave old values until its worker came back](old-folder-serves-old-value.md)
- [A job stored by 0.4 takes another team's named workers](old-job-takes-named-workers.md)
- [A file that was just written was read by its old listing](old-listing-outlasts-a-write.md)
- [A thousand old results kept a full worker from using the store](old-small-results-shut-the-store.md)
- [After etcd is restored, an old standby leads without asking the other standby](old-standby-leads-past-third.md)
- [A lost `once` task's error waits behind a busy worker](once-error-waits-for-a-slot.md)
- [A large group-by with few groups could have its index's levels in another order](one-batch-of-totals-sorts-its-levels.md)
- [A script that clears one file makes its tasks append to another twice](one-clearing-repeats-other-appends.md)
- [One long task had a healthy worker called slow](one-long-task-is-a-slow-worker.md)
- [A paused standby takes one member's word that etcd has not gone back](one-member-vouches-for-etcd.md)
- [A bag of one partition with its own generators can't be reduced twice](one-partition-generator-is-refused.md)
- [One pause or cut of 3 to 4 s fails a training](one-pause-fails-training.md)
- [One user's failures closed a worker to everyone](one-user-closes-a-worker-to-all.md)
- [One worker still mixes two versions of a module in one answer](one-worker-mixes-two-versions.md)
- [An array of Dask 2026.8's `ones` can't be made again under 2027.1](ones-of-an-earlier-dask.md)
- [A zip archive that a task leaves open is unreadable afterwards](open-archive-is-left-unreadable.md)
- [An open h5py dataset fails as an input, or as a fetched result](open-h5py-object-is-refused.md)
- [An opened netCDF dataset or a fitted vectorizer can't be made again](opened-dataset-diverges.md)
- [Opening tiles deleted irreplaceable results on live workers](opened-tiles-lose-last-copies.md)
- [Opening tiles slowed a night on 2,000 nodes](opening-tiles-searches-hot-input.md)
- [An operator's `client.run` inserts its rows into SQLite twice](operators-call-inserts-twice.md)
- [An operator's `client.run` misses users who have set-up of their own](operators-call-misses-users.md)
- [An operator's upload changed other users' answers](operators-upload-reaches-other-users.md)
- [`dask.optimize` of a frame can compute to a shuffle's blocks](optimize-returns-a-shuffles-blocks.md)
- [A slow machine had commands on plain sockets sent again](optional-runs-repeat-a-command.md)
- [The client looked up a file system's options as objects](options-taken-for-objects.md)
- [Optuna's `DaskStorage` lost its trials when the scheduler restarted](optuna-loses-trials-at-restart.md)
- [On Python 3.13, a hot instance's attributes could be reordered unseen](order-of-attributes-is-not-watched.md)
- [`scatter` and `replicate` fail, blaming room, if the scheduler hears no worker for 30 s](orders-blame-room-in-a-cut.md)
- [A result that returns is used while its inputs' tasks are rewriting their files](original-is-used-while-inputs-rewrite.md)
- [After a pause, a job returns one unseeded model while its file holds another](original-outlives-its-file.md)
- [Some readers still read a replaced object by its old plan](other-readers-keep-a-replaced-objects-plan.md)
- [An edit of one upload changes an unpicklable result of another](other-upload-changes-an-unpicklable-result.md)
- [One user's `replicate` filled another's quota](others-copies-fill-my-quota.md)
- [Another user's task destroyed a result that stayed in its process](others-task-destroys-unpicklable-result.md)
- [A task that raised while the scheduler was away ran again](outage-repeats-a-task-that-raised.md)
- [A shuffle that is too large can fail late, and without its size](oversized-shuffle-is-not-named.md)
- [A task waited for ever behind a stuck one, beside idle workers](overtaken-task-waits-behind-a-stuck-one.md)
- [A job with its own store clears the client's](overwrite-clears-the-clients-store.md)
- [`overwrite=True` deleted the job's own input](overwrite-deletes-its-own-input.md)
- [With Arrow's file system, `overwrite=True` cleared the working folder, or the folder being read](overwrite-slips-past-dasks-guards.md)
- [One client's task that must be redone keeps results from every other client](owed-task-holds-up-other-clients.md)
- [A result that was made again is withheld for a task that is tied to a dead worker](owed-task-waits-for-a-dead-worker.md)
- [A task's own error was taken for a lost route](own-error-taken-for-a-lost-route.md)
- [A task with its own SIGTERM handler can keep part of a program's output](own-handler-lets-a-signal-cut-output.md)
- [The query for volatile functions breaks a task's transaction](own-query-breaks-a-transaction.md)
- [Reading a `dateutil` 4 rule raises `ClassChanged`](own-reducer-raises-class-changed.md)
- [The gate's signals and the guard's stops cut writes short](own-signals-cut-writes-short.md)
- [A task that handles SIGUSR1 is killed by it, if it has a child process](own-sigusr1-kills-a-task.md)
- [A user with her own token could not start a `LocalCluster`](own-token-breaks-local-cluster.md)
- [A task with a package fails on a worker whose spill disk has just filled](package-fails-on-a-full-spill-disk.md)
- [An installed package that asked for the thread's id in set-up gets that id in every slot](package-keeps-set-ups-thread-id.md)
- [An idle actor was killed when another needed memory](paged-actor-is-killed-for-memory.md)
- [Another writer tears a paged task's long append, and the task succeeds](paged-append-is-torn-unnoticed.md)
- [A guest with a large input hangs once its host is paged](paged-host-never-takes-its-guests-input.md)
- [A paged task's `recvmsg` with a timeout gives `EINTR`](paged-recvmsg-is-interrupted.md)
- [A paged task's socket calls differ from the kernel's](paged-socket-calls-differ.md)
- [A paged task that sweeps its memory many times neither ends nor fails soon](paged-task-crawls-and-does-not-fail.md)
- [A paged task waits for ever on a hung disk that nothing else uses](paged-task-hides-a-hung-disk.md)
- [A paged task that may run only once was stopped for one that could have been paged](paged-task-is-stopped-for-an-unpaged-one.md)
- [A paged task could wait for memory inside its own fork](paged-task-waits-inside-its-fork.md)
- [A paged task's error names one of our C files as its input](paging-error-names-our-source.md)
- [A paged task showed nothing on disk, and got the wrong advice, until it had ended](paging-is-not-shown-while-it-lasts.md)
- [With pandas 2, a large computed frame had other sums](pandas-2-joins-a-large-result-by-columns.md)
- [With pandas 2, a shuffle repeated an oversized file's first row](pandas-2-shuffle-repeats-a-row.md)
- [On pandas 2.2, parsed times depend on the cap](pandas-2-times-take-a-neighbours-offset.md)
- [A dataset could not be made again after an upgrade of pandas](pandas-upgrade-loses-datasets.md)
- [A task that reaches a parent as it forks is not watched](parents-first-task-is-not-watched.md)
- [A Parquet file that was written in batches had other bytes](parquet-written-in-batches-has-other-bytes.md)
- [Writes with `ChecksumAlgorithm` failed](part-checksums-are-left-out.md)
- [A partial copy of the store counts as whole](partial-copy-of-the-store.md)
- [`to_sql` clears a partition whose table its own graph reads](partition-hides-a-writes-input.md)
- [A partitioned `to_parquet` on S3 repeats rows if a lost writer's rows change folders](partitioned-parquet-repeats-rows.md)
- [A persisted collection that was passed to a task was freed before the task had run](passed-collection-is-freed-early.md)
- [The systemd recipe never restarted a scheduler that had found its disk full or its port taken](passing-faults-stop-the-scheduler-for-good.md)
- [A past checkpoint's copies failed a job that would have fitted](past-checkpoint-fills-the-disks.md)
- [A pattern skipped folders where Dask refuses them](pattern-skips-folders.md)
- [A short pause swaps what a task had loaded for what its source has now](pause-replaces-a-snapshot.md)
- [A short pause loses a result that was made from two unseeded inputs](pause-replaces-one-of-two-inputs.md)
- [A short pause destroys finished results whose unseeded input has been released](pause-replaces-released-input.md)
- [A short pause has all of a result's inputs made again, though the result is back](pause-reruns-whole-lineage.md)
- [A standby that was paused for 7 s believed a restored etcd](paused-standby-believes-a-restored-etcd.md)
- [Periods from Parquet became numbers](periods-from-parquet-become-numbers.md)
- [`persist` rebuilds some collections wrongly](persist-drops-collections-own-state.md)
- [A worker with its own process ids counted its neighbours' memory](pid-namespace-counts-neighbours.md)
- [A collection from outside `job_environment` is planned on one store and read from another](plan-from-outside-a-jobs-environment.md)
- [A task process that read footers could no longer use a client](planner-imported-first-refuses-clients.md)
- [Quicker planning of a read changed the order of equal keys after a sort](planning-changes-a-sorts-seed.md)
- [One user's plugin changes everyone's tasks](plugin-changes-other-users-tasks.md)
- [A restarted script's plugin clears its tasks' rows before the script is refused](plugin-clears-before-it-is-judged.md)
- [A plugin that reads its table from S3 passes the cap, or stalls its worker](plugin-copies-pass-the-cap.md)
- [A plugin that exited failed every user's tasks](plugin-exit-fails-everyones-tasks.md)
- [A plugin that was registered again was not set up](plugin-registered-again-is-not-set-up.md)
- [Rows that a plugin has gathered are lost silently](plugin-rows-are-lost.md)
- [After a power cut, a large fleet was idle for half a minute](power-cut-idles-a-fleet.md)
- [A power cut could lose a state folder whose parents were new](power-cut-loses-new-folder.md)
- [A preload script was skipped if its name was taken](preload-script-never-runs.md)
- [What tasks print during a scheduler's restart vanishes](prints-vanish-in-a-restart.md)
- [A process that kept partitions loaded was replaced for having its own NumPy](process-with-values-is-replaced-for-its-libraries.md)
- [The guard kills a task whose program grows while the task pages out](program-outgrows-its-paging-parent.md)
- [A program with its own `/proc` printed a loader error, and ran without the gate](programs-get-the-gate-through-proc.md)
- [A job's progress falls back when a slower stage begins](progress-falls-back.md)
- [A merge's progress showed an empty bar, and a stage that fell back](progress-of-a-merge-misleads.md)
- [An edit of a module just after a job's submission can reach that job](prompt-edit-reaches-a-job.md)
- [`user add` straight after `user revoke` spares her actor](prompt-user-add-spares-a-revoked-actor.md)
- [A future that a dataset holds twice comes back as two that are not equal](published-future-loses-its-identity.md)
- [A published dataset that came of a saved result did not always reach the store](published-parts-miss-the-store.md)
- [A pure call gave its old result after an edit was uploaded](pure-call-ignores-uploaded-edit.md)
- [When most machines vanished at once, even their shortest tasks waited five minutes](pure-tasks-wait-five-minutes.md)
- [A state disk that is nearly full for a moment fails `put` and `set` at once](put-does-not-wait-for-room.md)
- [A short pause has a job's folder cleared again, and not filled again](put-off-inputs-leave-files-deleted.md)
- [One malformed upload could replace anyone's literal, or stop the scheduler](put-replaces-anyones-literal.md)
- [After a change of Python, stored functions crashed the processes that ran them](python-upgrade-runs-old-bytecode.md)
- [Tasks began after their input had been cancelled](queued-tile-ignores-cancel.md)
- [A user's quota fails the recomputation of her published results, for good](quota-fails-lost-dataset.md)
- [`--kept-quota 0` meant `auto`, and `1e30` gave a traceback](quota-of-zero-means-auto.md)
- [A future inside a task's exception goes to a client of another cluster](raised-future-goes-to-another-client.md)
- [A tile's raising member released the futures that earlier members had returned](raising-member-frees-others-futures.md)
- [Work that a leader's folder acknowledged without etcd was overwritten](ran-alone-then-overwritten.md)
- [`da.random.default_rng().choice` was refused when Dask copied its task](random-choice-is-refused.md)
- [A passing read error on the spill disk deletes last copies](read-error-deletes-last-copy.md)
- [A read-only folder outlasts its script on a worker that is not root](read-only-folder-outlasts-its-script.md)
- [A reader meets a file that a second run is rewriting](reader-meets-second-runs-half-file.md)
- [A reader's `retry` starts another user's `once` task again](reader-retries-anothers-task.md)
- [Each reading of a dataset grew the state folder](reading-a-dataset-grows-the-folder.md)
- [To read a global frame raises `ClassChanged`](reading-a-frame-raises-class-changed.md)
- [A task that replaces a file and reads it back keeps its script from starting over](reading-a-replaced-file-back-fails-a-restart.md)
- [A script that only reads pages through httpx's `AsyncClient` fails at its restart](reading-through-async-httpx-fails-a-restart.md)
- [A script that only reads pages through httpx fails at its restart](reading-through-httpx-fails-a-restart.md)
- [A few workers went on reading files while the rest of the fleet idled](reads-are-not-stolen.md)
- [`rebalance` put both copies of a result on one machine](rebalance-puts-both-copies-together.md)
- [A task that had taken records from a feed was run again, and skipped them](receiving-task-is-moved.md)
- [A rechunk dropped the masks of blocks with no masked cell](rechunk-drops-empty-masks.md)
- [A rechunk of a large transposed chunk changed later sums](rechunk-in-pieces-changes-memory-order.md)
- [A rechunk of masked blocks under a plain `meta` dropped other empty masks than Dask's](rechunk-under-a-plain-meta-drops-empty-masks.md)
- [Workers that all got SIGTERM did not wait for their replacements](reclaimed-pool-exits-at-once.md)
- [A reconnection deletes a result that can't be pickled](reconnection-deletes-unpicklable-result.md)
- [A worker's brief reconnection ends a gang](reconnection-rarely-ends-a-gang.md)
- [Two shapes of value came back from records unlike from pickle](records-differ-from-pickle.md)
- [A deployment fails a job's later import of a module that it left the same](redeploy-fails-an-unchanged-module.md)
- [A worker crashed when a gather to disk turned from a holder](redirected-gather-crashes-its-worker.md)
- [A worker's pause destroys a finished result that lies on another worker](redoing-destroys-irreplaceable-result.md)
- [A finished insert was redone from another sample](redone-insert-repeats-its-rows.md)
- [A finished result is given up for a second run of its task, which fails](redone-task-fails-by-itself.md)
- [xarray 2026.12's locks could not be loaded in a task](reentrant-locks-of-xarray-do-not-load.md)
- [A refused call was fired and forgotten, or published, with no error](refused-call-is-handed-on.md)
- [An object that the store refuses for a while counts as missing](refused-object-counts-as-missing.md)
- [A `once` task that a full disk refuses for its package is not tried elsewhere](refused-once-task-goes-nowhere.md)
- [Optuna's `load_if_exists=True` raises `DataLost`, and after any refused call a study silently misses a result](refused-optuna-call-shortens-the-log.md)
- [A task that a full disk refuses for its package is sent again without a pause](refused-package-task-spins.md)
- [One disk that refuses a plugin fails the tasks that need it](refused-plugin-fails-tasks.md)
- [A refused `publish_dataset` or `Variable.set` destroys the old value](refused-publish-destroys-a-dataset.md)
- [One disk that refuses an upload fails all of that user's jobs](refused-upload-fails-its-users-jobs.md)
- [Uploads past a quota fill the state disk](refused-upload-fills-the-state-disk.md)
- [A queue that is regrouped while it is served loses its tasks](regrouped-queue-is-deleted.md)
- [The rehearsal of a finaliser can fail its task, or write twice](rehearsal-has-effects.md)
- [A finaliser that raises only in its rehearsal deletes its files too early](rehearsal-trips-before-the-removal.md)
- [`to_sql` with a relative SQLite path writes in the workers' folder](relative-paths-reach-workers-folder.md)
- [`to_zarr` with a relative path leaves an array of zeros](relative-zarr-path-reads-zeros.md)
- [An argument with a released future somewhere inside it is refused](released-future-in-object-is-refused.md)
- [A released job stays "running" in the history](released-job-stays-running-in-history.md)
- [Waits for a released future never ended](released-while-awaited.md)
- [The old code ran after a reload of a module that had been uploaded in a zip file](reload-of-a-zipped-module-goes-unnoticed.md)
- [Tasks run the old upload of a module that the client has reloaded](reloaded-module-runs-its-old-upload.md)
- [An array that is made again in smaller chunks takes the later values of a list](remade-array-takes-a-lists-later-values.md)
- [A task waited for a sick disk, though its input had been made again](remade-input-is-still-read-from-its-sick-disk.md)
- [A sum after a maximum that was taken in pieces had other last digits](remade-maximum-changed-later-sums.md)
- [A restarted script skips the writers whose files a program with its own variables has removed](removal-by-an-unwatched-program-is-missed.md)
- [A repeated set-up applies a change twice, or undoes a later one](repeat-runs-on-its-parents-state.md)
- [A plugin's hooks undo finished tasks' work as processes are replaced](repeated-hooks-undo-tasks-work.md)
- [A merge whose small side repeats a heavy key was not sliced](repeated-key-is-not-sliced.md)
- [A plugin's logging handler or patch is applied twice](repeated-set-up-is-applied-twice.md)
- [Tasks run with a plugin that is half set up](repeated-setup-fails-unseen.md)
- [An archive that is replaced reaches a job that waits](replaced-archive-reaches-a-waiting-job.md)
- [An object that was replaced after planning was read in part](replaced-object-is-read-in-part.md)
- [In a replay, `sort` can't find a file that its task has just written](replay-differs-for-sort-in-place.md)
- [A replay passes a guard that its first run had set](replay-passes-a-conditional-write.md)
- [A replay passes a guard that is made with `mkdir`, `link` or `symlink`](replay-passes-a-link-guard.md)
- [A task that can't reach its bucket repeats what it sent over a socket](rerouted-task-repeats-what-it-sent.md)
- [A task process dies as it starts if its link has one particular descriptor](reserved-descriptor-kills-a-new-process.md)
- [One reset of a client's connection fails its XGBoost training](reset-client-link-ends-its-sidecar.md)
- [A worker's brief reconnection ends a healthy gang](reset-link-ends-a-gang.md)
- [A link that is reset as a `once` task is sent fails that task](reset-link-fails-an-unbegun-once.md)
- [A link that is reset just as a gang starts fails the gang](reset-link-fails-an-unsent-gang.md)
- [A brief reconnection restarts a waiting task and all its children](reset-link-restarts-a-parent.md)
- [Just after a restart, `status` says that the store has every published result](restart-calls-all-stored.md)
- [`client.restart()` cancelled a published result and another user's task](restart-cancels-published-and-others-work.md)
- [A restarted scheduler started a task again while its worker still had a long lease](restart-forgets-a-long-lease.md)
- [A restart forgot that workers' containers were replaced, and every task waited 300 s](restart-forgets-a-replaced-container.md)
- [After a scheduler's restart, a result that returns is used while its inputs are rewriting files](restart-forgets-a-second-run.md)
- [After a scheduler's restart, a second run is stopped half way through a finished file](restart-forgets-how-long-a-rewrite-takes.md)
- [A restarted scheduler forgets which teardowns were owed](restart-forgets-lost-teardowns.md)
- [A scheduler's restart forgets used retries, and which tasks drew the same random numbers](restart-forgets-retries-and-draws.md)
- [A worker that starts again with the same cap lacks some of its results](restart-forgets-spilled-results.md)
- [A restarted scheduler forgets to save a result that can't be made again](restart-forgets-to-save-a-unique-result.md)
- [After a restart, results that were about to be saved are given up](restart-gives-up-pending-saves.md)
- [A restart recorded a failure that no client had been told of](restart-invents-job-failure.md)
- [A scheduler's restart killed an actor in the middle of a call](restart-kills-an-unlisted-workers-actor.md)
- [`restart` misjudges whose a set-up's module is, if its name was worked out](restart-misjudges-whose-a-module-is.md)
- [A restarted worker offered the stub of a result that had stayed](restart-revives-unpicklable-stub.md)
- [A restart runs finished tasks again for a task that has been cancelled](restart-runs-inputs-of-cancelled-task.md)
- [A paged task's own alarm does not end a send that a tick restarted](restarted-call-hides-a-signal.md)
- [After a rolling restart, etcd counted as restored for ever](restarted-etcd-counts-as-restored.md)
- [A restarted script skips its writers if it clears by a link, or in a cache](restarted-script-clears-by-a-link-or-a-cache.md)
- [A restarted script clears again and skips its writers, or repeats them](restarted-script-mixes-two-runs.md)
- [A restarted script starts a `once` task again that had begun and was stopped](restarted-script-repeats-a-begun-once-task.md)
- [A restarted script runs a finished `once` task again](restarted-script-repeats-a-once-task.md)
- [A restarted script repeats a task that changed the object that it was given](restarted-script-repeats-an-objects-writer.md)
- [A restarted script repeats side effects for a file that it has not really changed](restarted-script-repeats-writers.md)
- [A restarted script does not repeat a task with side effects whose input file has grown](restarted-writer-misses-a-grown-input.md)
- [Many restarts on a full state disk use up the ballast's room](restarts-use-up-the-ballast.md)
- [After a restore, changed uploads read as empty or as the installed module](restore-empties-uploads.md)
- [A restore runs a cancelled job if every worker has restarted](restore-forgets-a-restarted-workers-cancellation.md)
- [A restore runs a cancelled job if no worker or spill folder remembers that](restore-forgets-unwitnessed-cancellation.md)
- [After a restore, only the workers that kept running have a later plugin](restore-leaves-later-plugin.md)
- [After a restore, results that only the newer folder knows are deleted, or leave with their worker](restore-loses-unclaimed-results.md)
- [A backup from just before a crash is not known to lack the last work](restore-misses-the-last-work.md)
- [A restore takes a job's kit for an outdated upload](restore-outdates-a-kit.md)
- [A backup that was copied over a crashed folder was silently undone](restore-over-crash-is-undone.md)
- [A restored backup runs a finished job again, over the results that the newer folder needs](restore-overwrites-finished-results.md)
- [After etcd was restored, a stale standby could beat the last leader](restore-race-despite-right-order.md)
- [A restore reopened a kept environment](restore-reopens-kept-environment.md)
- [A restore runs the tasks of a dataset that it knows to be out of date](restore-reruns-outdated-dataset.md)
- [A restore revives the token of a revoked user's task](restore-revives-a-tasks-token.md)
- [A restore revives a token that was ended after the backup](restore-revives-ended-token.md)
- [A restore revives a revoked user's work](restore-revives-revoked-work.md)
- [A restore ran cancelled jobs, and a connected client's fired ones](restore-runs-cancelled-and-fired-jobs.md)
- [A restore undid `cache clear`](restore-undoes-cache-clear.md)
- [A restore undoes `user set`](restore-undoes-user-set.md)
- [After over 256 names have been replaced or removed, a restore withdraws the unchanged ones too](restore-withdraws-unchanged-names.md)
- [A restore with no worker left brings back revoked tokens and replaced values](restore-without-workers-revives-tokens.md)
- [A backup that is restored beside its live cluster is displaced by its own empty standby](restored-copy-loses-to-empty-standby.md)
- [A restored folder forgets the present token at its next start](restored-folder-forgets-the-present-token.md)
- [A restored backup clears a finished job's output, and refills only part](restored-job-is-cut-short.md)
- [A restored writer put old rows over a later job's](restored-writers-overwrite-later-output.md)
- [A result that holds a lock of set-up's can't be loaded](result-cannot-hold-set-ups-lock.md)
- [Once a result is fetched, its class's methods no longer see the script's globals](result-cuts-methods-off-from-globals.md)
- [A fetched instance does not find its objects in its class's registry](result-is-not-in-its-registry.md)
- [A result's folder was deleted while tasks still needed it](result-owns-a-folder.md)
- [A result that passes the cap was lost when its worker stopped](result-past-the-cap-is-not-copied.md)
- [Fetching an instance of a script's class rewinds the class's data](result-rewinds-its-class.md)
- [A result that owns no file is pinned to its process, and shared by its tasks](result-with-cleanup-is-pinned.md)
- [Results were moved to the machine with the slow link](results-moved-behind-a-slow-link.md)
- [A resumed script takes finished tasks for the work that is left](resumed-script-takes-done-work-for-the-rest.md)
- [Retiring the only worker deadlocks a task that waits for its children](retire-deadlocks-waiting-task.md)
- [`retire` waits with no message while the state disk fails](retire-waits-for-a-failing-state-disk.md)
- [`retire` deadlocks with a script whose tasks need that worker](retiring-a-scripts-worker-deadlocks.md)
- [Retiring an actor's worker hung its calls](retiring-hangs-an-actors-calls.md)
- [A retiring worker took a result's second copy with it](retiring-takes-the-second-copy.md)
- [Remaking a retried tile after a restart ended the scheduler](retried-cut-tile-crashes-scheduler.md)
- [A retry fails if its binary file was closed, or is a compressed stream](retry-cannot-rewind-its-file.md)
- [`retry` destroys a saved result](retry-destroys-a-saved-result.md)
- [A task's second run empties a returned file that is open for reading and writing](retry-empties-returned-file.md)
- [`retry` gives an error whose cause has been mended](retry-gives-a-stale-error.md)
- [A retry deletes a shared cursor or file, and gives `ResultDiverged`](retry-gives-up-a-shared-input.md)
- [A retry just after a scheduler's restart raises the old error of an earlier task](retry-in-a-restart-misses-heirs.md)
- [After a `retry` during a restart, `result` raises the old error](retry-in-a-restart-raises-old-error.md)
- [Retried futures keep their first error for good if the client's connection is reset](retry-is-lost-on-a-reset-link.md)
- [With no fault, `retry` gives `ResultDiverged`](retry-lacks-its-unseeded-input.md)
- [After a restore, `retry` lifts too few fences, and the wrong ones](retry-lifts-the-wrong-fences.md)
- [A task's second run overwrites what other tasks wrote to a returned file](retry-overwrites-later-rows.md)
- [A retry overwrites what was written to its file through another future](retry-overwrites-through-another-future.md)
- [A retry reads the same part of a shared binary file as another task](retry-reads-a-record-twice.md)
- [A retry reads nothing from a stream that can't say whether it seeks](retry-reads-nothing-from-a-stream.md)
- [A task's second run reads a pipe, a socket or a reader object that its first has used up](retry-reads-spent-pipe.md)
- [A retry empties a returned file, if an earlier task closed another in the same result](retry-reopens-files-beside-a-closed-one.md)
- [`retry` just after a scheduler's restart can repeat an old failure](retry-repeats-an-old-failure.md)
- [`retry` does nothing for a future that failed after it had finished](retry-skips-a-finished-future.md)
- [A retry skips what its first run read, if the same result holds a file to write](retry-skips-rows-beside-an-output.md)
- [An exception that a task returns has its message twice](returned-exception-is-made-again.md)
- [A lost result that is a lazy collection of delayed calls can't be made again](returned-frame-diverges.md)
- [A future that a task returns goes to a client of another cluster](returned-future-goes-to-another-client.md)
- [Futures that a task had returned were lost when its result moved](returned-future-lost-when-moved.md)
- [A result with futures in it fails if its worker dies just after it is delivered](returned-futures-delivered-before-saved.md)
- [A published list of futures did not outlive the worker that made it](returned-futures-die-with-worker.md)
- [A marked result is never saved if a link breaks after its last use](returned-input-is-never-saved.md)
- [A result whose save a broken link interrupted is never saved](returned-result-is-never-saved.md)
- [Writes to a returned text file that is also open for reading never reach it](returned-text-file-loses-writes.md)
- [Tasks queued behind a run that the scheduler had forgotten](returned-worker-swallows-tasks.md)
- [A short pause empties a job's folder, if the tasks that fill it are its outputs](returned-writers-are-not-run-again.md)
- [A zone that came back got no second copies](returned-zone-gets-no-second-copies.md)
- [The job of a client that came back overwrote the rerun that had waited for it](returning-clients-job-overwrites-the-rerun.md)
- [Some objects that a bag's generator reuses are seen in their last state only](reused-items-show-their-last-state.md)
- [A revoked token reads results from workers](revoked-token-reads-from-workers.md)
- [A revoked user went on through a task's token, or her actor](revoked-user-goes-on-in-a-task.md)
- [A revoked user's dashboard link went on working](revoked-user-keeps-dashboard.md)
- [A revoked user's fired tasks ran on, and fired more](revoked-users-fired-work-goes-on.md)
- [A revoked user's task goes on submitting work](revoked-users-task-submits-new-work.md)
- [A revoked user's published result can't be made if its task takes a lock](revoking-breaks-published-work.md)
- [A revoked user's published tasks ran without their plugin](revoking-spoils-a-published-dataset.md)
- [A file that a writer replaced got the owner and group of the worker](rewritten-file-loses-its-owner.md)
- [After a start on a wrong folder, the right one was taken for an old copy](right-folder-is-called-old.md)
- [SIGTERM killed a worker's script and long tasks after 60 s](rolling-update-kills-the-script.md)
- [A large group-by, or a skewed merge, of floats that lie row by row ran out of memory](row-major-merge-does-not-fit.md)
- [Frames of one row changed the last bits of totals after a merge](row-major-slices-of-one-row.md)
- [Rows that a task adds after seeking to a file's end by its offset are overwritten](rows-after-a-seek-are-overwritten.md)
- [A plugin loses its rows if their list has "cache" in its name](rows-depend-on-a-name.md)
- [Rows that a library keeps for a plugin are lost silently](rows-in-a-librarys-object-are-lost.md)
- [A plugin whose rows have an `id` gets `TeardownError`](rows-with-an-id-get-a-teardown-error.md)
- [Some tasks did not see what `client.run` had done](run-misses-some-tasks.md)
- [A module that a running task has rewritten is run in its old version by other tasks](running-tasks-module-is-not-seen.md)
- [Two appends to one S3 object lost rows](s3-appends-overwrite-each-other.md)
- [An s3fs handle that set-up left fails in tasks](s3-handle-is-not-fork-safe.md)
- [A read from S3 missed what the script had just written](s3-listing-is-stale.md)
- [The client took an S3 file system's endpoint and secret for objects](s3-options-taken-for-objects.md)
- [`submit --id` returned the old job although its package had changed](same-id-hides-a-changed-package.md)
- [On Python 3.11, the stack sampler can follow a frame that has returned](sampler-follows-a-dead-frame.md)
- [A shuffle of small marked partitions crashes the scheduler](saved-block-crashes-the-scheduler.md)
- [A shuffle of saved blocks waits for its team's workers for ever](saved-blocks-outwait-their-team.md)
- [A shuffle of saved blocks gets no error while every worker is full](saved-blocks-wait-for-full-workers.md)
- [A saved result is freed before the journal has its save](saved-result-is-freed-before-its-record.md)
- [A saved result was left in the state folder alone](saved-result-is-left-with-one-copy.md)
- [Results that finish while etcd elects a leader are never saved](saves-are-given-up-during-an-election.md)
- [`scale` stopped an actor's worker, and kept an empty one](scaling-down-stops-an-actor.md)
- [Scaling down ends an actor that is being made](scaling-ends-an-actor-that-is-being-made.md)
- [Scaling down ends an actor while the scheduler is away](scaling-ends-an-actor-while-the-scheduler-is-away.md)
- [`scale(0)` and then `scale(n)` loses the results that the workers wrote out](scaling-to-zero-strands-results.md)
- [`scatter` waits for ever for a larger worker that was killed](scatter-awaits-a-dead-worker.md)
- [`scatter` fails if the scheduler is out of reach for 30 s, though other calls wait ten minutes](scatter-does-not-wait-for-the-scheduler.md)
- [A worker can't reconnect while the disk with its scheduler file hangs](scheduler-file-blocks-reconnection.md)
- [Workers never read a scheduler file again](scheduler-file-is-read-once.md)
- [The check of a replaced table's schema ignores `engine_kwargs`](schema-check-ignores-engine-kwargs.md)
- [A frozen distribution and a spline were taken to differ when they were made again](scipy-fits-diverge.md)
- [Another Python that a submitted script starts imports the worker's libraries](script-breaks-other-pythons.md)
- [A script that opens its client during an outage fails after 30 s](script-cannot-connect-during-an-outage.md)
- [Some kinds of class in a script can't be sent or loaded](script-class-fails-to-load.md)
- [A script fails if its worker's spill disk is full](script-fails-on-a-full-spill-disk.md)
- [Scripts' output and jobs' records are lost after a full state disk](script-output-is-lost-after-a-full-disk.md)
- [A script that has no room anywhere is queued for ever](script-past-a-quota-is-queued-for-ever.md)
- [A restarted script skips its writers if it clears through a driver that is not watched](scripts-bare-driver-clears-unseen.md)
- [A script's children outlive a worker that is killed with its guard](scripts-children-outlive-the-guard.md)
- [A script's Enum changed in tasks](scripts-enum-changes-in-tasks.md)
- [A script's warning filters fail sound tasks of its `LocalCluster`](scripts-filters-fail-sound-tasks.md)
- [A restarted script skips its writers if it clears over a connection that is not seen](scripts-other-connections-are-unseen.md)
- [A script's statement on another table makes its tasks add their rows twice](scripts-statement-is-misjudged-as-clearing.md)
- [A script started in a used process, outlived its worker, or hung behind a plugin](scripts-take-used-processes.md)
- [The search for a job's modules makes `submit` raise](search-for-modules-raises.md)
- [The search for updates in place was slow, or never ended](search-for-updates-stalls.md)
- [An array is written outside the region that its task sought](second-array-leaves-its-region.md)
- [A lost second copy is never restored if many are lost with it](second-copy-is-never-restored.md)
- [A small held result stays on one machine if its other copy was lost with the scheduler](second-copy-is-not-restored-after-a-restart.md)
- [A second copy waits behind another client's](second-copy-waits-behind-another-job.md)
- [One user's leaving ends the copies that another asked for](second-guest-ends-first-guests-copies.md)
- [A value that is loaded again needs twice its memory](second-load-doubles-memory.md)
- [A second merge stripped the first one's index](second-merge-strips-an-index.md)
- [Persisting a frame that is made from a persisted one makes that count as delivered](second-persist-counts-as-delivery.md)
- [Persisting a persisted collection stores all of it again](second-persist-fills-the-cluster.md)
- [Two quick restarts of a scheduler hold every task for 300 s](second-restart-waits-for-dead-jurors.md)
- [A second restore brings back revoked tokens](second-restore-revives-tokens.md)
- [A second restore serves old values, though a worker saw them change](second-restore-serves-old-values.md)
- [A second run appends to a log that it has made itself](second-run-appends-to-its-own-log.md)
- [A second run that differs deletes every copy of a published dataset](second-run-deletes-a-dataset.md)
- [A task with a large result empties a finished table or S3 folder again](second-run-empties-bucket-or-table.md)
- [A second run empties its own output, once its sources are gone](second-run-empties-its-output.md)
- [A second run still fails on some binary files that can't be rewound](second-run-fails-on-a-binary-file.md)
- [A second run repeats the effect of a child that its first run had fired](second-run-fires-its-child-again.md)
- [A first run counts as finished after a second that was lost with its scheduler and worker](second-run-is-lost-with-its-scheduler.md)
- [A second run was not fenced, and cleared finished output](second-run-is-not-fenced.md)
- [A second run could not remove its own earlier output](second-run-may-not-clear-its-own-folder.md)
- [A second run replaces an object that has a namesake on another server](second-run-mixes-two-endpoints.md)
- [A second run keeps its slot for ever after its client has gone](second-run-outlives-its-client.md)
- [A task's second run goes on from where its first left a generator](second-run-reads-spent-generator.md)
- [A second run repeats a move of rows within an SQLite or DuckDB file](second-run-repeats-a-move-of-rows.md)
- [A second run repeats `rmdir`](second-run-repeats-an-rmdir.md)
- [A second run brings back a variable or dataset that was removed](second-run-revives-removed-names.md)
- [A second run leaves a finished task's file half written](second-run-spoils-finished-file.md)
- [A second run's native code updates a file again, if its first run created it](second-run-updates-a-file-again.md)
- [A second run replaces an SQLite row with other values](second-run-upserts-other-values.md)
- [What a second run did through its client was not fenced](second-runs-children-are-unfenced.md)
- [Work for one table starves the tasks of another](second-table-starves.md)
- [A refused second `up` deletes the running one's token file](second-up-deletes-the-token.md)
- [scikit-learn estimators that share a generator among jobs were refused](seeded-estimators-are-refused.md)
- [A seek past the end of a set-up's file is forgotten when the next task starts](seek-past-the-end-is-forgotten.md)
- [A `SerializableLock` from a plugin, or made in a task, locked only one process](serializable-lock-stays-local.md)
- [A healthy machine was suspended because a server was down for all](servers-fault-suspends-a-machine.md)
- [A set that its members' class names may not find its members](set-is-hashed-before-its-class.md)
- [A set that its members' class names arrives empty](set-named-by-its-class-arrives-empty.md)
- [A restarted script's set-up clears its tasks' table before the script is refused](set-up-clears-a-table-before-it-is-judged.md)
- [Tasks shared one position in a file that set-up had opened](set-up-file-is-read-at-one-offset.md)
- [A flag that comes back with an instance makes other processes skip their set-up](set-up-flag-skips-other-processes.md)
- [Tasks inherited a lock that a thread of set-up held](set-up-thread-leaves-lock-held.md)
- [A lock that set-up took makes a worker's tasks run twice](set-ups-lock-restarts-tasks.md)
- [Set-up that begins a log afresh fails a restart](set-ups-log-fails-a-restart.md)
- [A module that set-up imported from the workers' disk keeps its old version after `restart`](set-ups-module-keeps-its-old-version.md)
- [Settings were lost in twins](settings-are-lost-in-twins.md)
- [Hot tables that don't fit together are loaded again for most tasks](several-hot-tables-are-reloaded.md)
- [Shared categories lost a zero's sign, or refused to be united](shared-dictionaries-differ.md)
- [A disk was counted once for each worker that spilled to it](shared-disk-counts-for-each-worker.md)
- [A task's child processes hang on a lock that set-up made](shared-lock-differs-from-pythons.md)
- [A bag's generator runs out of memory if its items refer to one large object](shared-object-is-saved-for-each-item.md)
- [Queues and locks followed the newest client](shared-objects-follow-the-newest-client.md)
- [A worker opened another's file in a shared spill folder](shared-spill-folder-strands-results.md)
- [A text cell of a shared frame could not be set](shared-text-column-cannot-be-set.md)
- [A worker that is stopped exits at `drain_timeout` with results unwritten](short-drain-saves-nothing.md)
- [A short outage of etcd failed `put` and `set`](short-etcd-outage-fails-puts.md)
- [A short timeout blames a sound store](short-timeout-blames-a-sound-store.md)
- [Two runs overlap, and a lock is held twice, if the next scheduler has a shorter `worker_timeout`](shorter-timeout-overlaps-runs.md)
- [A task's `shrink_mask` reached later tasks](shrunk-mask-leaks-between-tasks.md)
- [A shuffle garbled categories, and wrote past its buffer](shuffle-garbles-categories.md)
- [A shuffle never ended while machines kept vanishing](shuffle-never-ends-on-spot-machines.md)
- [A shuffle on a series raises `ValueError`](shuffle-on-a-series-raises.md)
- [A shuffle that fits was refused, if its first partitions were its largest](shuffle-that-fits-is-refused.md)
- [An exchange's block was taken to differ when it was made again](shuffle-with-times-diverges.md)
- [Shuffles in a row fail under constant losses, with little disk and no store](shuffles-with-little-room-never-end.md)
- [A sieve that was made again on another worker could differ](sieve-depends-on-the-cap.md)
- [SIGTERM to every process of a job had a task commit part of a program's output](signal-to-a-job-cuts-a-programs-output.md)
- [SIGTERM to the last workers killed their running tasks](sigterm-kills-running-tasks.md)
- [SIGUSR1 reported success though the results went with a temporary spill folder](sigusr1-without-spill-dir.md)
- [Holders that fall silent for moments keep the scheduler sending directories](silent-holders-resend-directories.md)
- [One silent worker lets an empty folder found the cluster ahead of a restored one](silent-worker-lets-empty-folder-lead.md)
- [Under a new name, an old standby led when no worker answered](silent-workers-let-an-old-standby-lead.md)
- [The simulator excused any divergence after a rewrite](simulator-excuses-all-after-a-rewrite.md)
- [Two simulator seeds failed with nothing wrong in the system](simulator-false-alarms.md)
- [Many threads that begin to fill at once can pass a small cap](simultaneous-threads-pass-the-cap.md)
- [One CSV file on S3 left its parts, or needed more rights](single-csv-leaves-its-parts.md)
- [`to_csv(single_file=True)` repeated rows after a lost worker](single-csv-repeats-rows.md)
- [A shuffle failed on a single row whose range has a step of over 64 bits](single-row-of-a-wide-range-overflows.md)
- [Single rows that Dask joins in several steps may lie another way after an exchange](single-rows-joined-in-steps.md)
- [`--history-age=6M` keeps six minutes of history](six-months-read-as-minutes.md)
- [A skewed join against a table's index was not sliced](skewed-join-does-not-fit.md)
- [A skewed merge of two indexes had to fit whole](skewed-merge-of-indexes-does-not-fit.md)
- [`to_json` and `partition_on` fail on a skewed partition](skewed-partition-is-copied-by-writers.md)
- [A restarted script that skips a half-finished stage exited with 0](skipped-stage-passes-for-finished.md)
- [A report says that the cores are the limit of tasks that only sleep](sleeping-tasks-blamed-on-cores.md)
- [A sliced merge differed from Dask's if a key was -0.0](sliced-merge-differs-on-negative-zero.md)
- [A sliced merge was taken to differ when a larger worker made it again](sliced-merge-diverges-on-larger-worker.md)
- [A sliced merge drops rows whose keys differ only after a NUL](sliced-merge-drops-a-mistaken-duplicate.md)
- [A sliced merge gave its key another type than Dask's](sliced-merge-key-becomes-objects.md)
- [A sliced merge left labels as objects, where Dask infers their type](sliced-merge-leaves-labels-as-objects.md)
- [A retry that takes several turns can repeat the old failure](sliced-retry-repeats-the-failure.md)
- [Slices of a right merge kept a key's negative zero](slices-of-a-right-merge-kept-a-negative-zero.md)
- [A sliding window was stored with every window written out](sliding-window-is-stored-whole.md)
- [Tasks that run at once have one `current_thread().native_id`](slots-share-one-native-id.md)
- [Tasks that run at once have one `threading.get_ident()`](slots-share-one-thread-id.md)
- [The cluster idled while a stage's last tasks waited for one slow disk](slow-disk-holds-last-tasks.md)
- [Several slow disks held up a shuffle, though one alone was worked around](slow-disks-hide-each-other.md)
- [Under a new name, a stale standby led without one that a worker had named](slow-etcd-hides-a-named-standby.md)
- [A stopping worker gave up a handover that was still advancing](slow-handover-is-cut-short.md)
- [The last worker can't retire while a release is on its way to the disk](slow-journal-fails-a-retirement.md)
- [A machine with a very slow link is given up one worker at a time](slow-link-is-given-up-piecemeal.md)
- [Healthy workers behind a full queue were given up](slow-link-loses-healthy-workers.md)
- [A slow link repeats finished tasks' side effects](slow-link-repeats-side-effects.md)
- [On a crowded machine, a task whose packets got no answer was never moved](slow-look-never-finds-an-unanswered-task.md)
- [A slowly sent job piles up on a few workers](slow-sender-piles-up-work.md)
- [One large value on a standby's slow link stopped every user](slow-standby-stops-every-user.md)
- [Closing a SLURMCluster neither waits for teardowns nor reports their failure](slurm-close-loses-teardowns-rows.md)
- [A small hot result is fetched by every worker from its one holder](small-hot-result-mobs-its-holder.md)
- [A small job waited until all of an arriving graph had been queued](small-job-waits-behind-a-crowd.md)
- [A task that fits is refused for a few MiB that earlier tasks left](small-leftovers-refuse-a-task.md)
- [Every worker fetches a job's function from the scheduler](small-literal-mobs-the-scheduler.md)
- [A job that is steadily redone fails after twenty small losses](small-losses-fail-a-job-that-gains.md)
- [Small results ignore the quota](small-results-ignore-the-quota.md)
- [Small results ignore the quota if they come from many jobs](small-results-of-many-jobs-ignore-the-quota.md)
- [Past the quota of saved results, finished tasks repeat their effects](small-results-past-the-quota-run-again.md)
- [A small task failed for want of room, as a large one ahead of it did not fit](small-task-fails-for-a-large-one.md)
- [A small user with its own table waited behind large ones](small-user-with-a-table-waits.md)
- [A worker that restarts with a much smaller cap can run nothing](smaller-cap-pauses-restarted-worker.md)
- [A restart with a lower `spill_limit` deletes saved results](smaller-spill-limit-deletes-results.md)
- [Large tasks that had used a plain socket were started side by side](socket-readers-crowd-each-other.md)
- [A default socket timeout killed later tasks](socket-timeout-kills-later-tasks.md)
- [Two caches outlive a change of their data](some-caches-outlive-their-data.md)
- [A task's change to a library's private field in a class is lost with no error](some-class-changes-go-unnoticed.md)
- [A stopped writer left a file cut short](some-files-are-not-drafted.md)
- [A skewed merge that can't be sliced exactly must fit whole](some-skewed-merges-must-fit-whole.md)
- [A killed script's netCDF or SQL writer spoils the rerun](some-writers-name-no-target.md)
- [A link that is several times slower can set the pace of exchanges](somewhat-slow-link-sets-the-pace.md)
- [A machine that is several times slower can set a job's pace](somewhat-slow-machine-sets-the-pace.md)
- [A large sort by periods or intervals gave its ties another order](sort-by-periods-reorders-ties.md)
- [A sick machine's result was made again, though a healthy worker had fetched it since](sound-copy-calls-off-no-run.md)
- [A result that had left a slow machine was still made again for it](spare-run-of-a-moved-part.md)
- [A spare run rewrote a `repeatable` task's file while others read it](spare-run-rewrites-a-repeatable-tasks-file.md)
- [A child that outlived its parent's lost run had its own children stopped](spared-child-loses-its-children.md)
- [A collection with a generator for each partition can't be computed twice](spawned-generators-are-refused.md)
- [Tasks whose hot input is not in memory wait for ever](spilled-tables-lane-starves.md)
- [A split of the text that a reduction gives repeats rows, or raises](split-after-a-reduction-repeats-rows.md)
- [Batches that wait on disk are not held to `spill_limit`](spools-pass-the-spill-limit.md)
- [A lost or broken machine hung or failed a night until an operator came](spot-machines-need-an-operator.md)
- [A finished task added its rows again](sql-after-a-comment-is-not-seen.md)
- [`to_sql` keeps a lost run's rows, though their partition is made anew](sql-ledger-mixes-versions.md)
- [A `method` that committed by its cursor doubled rows](sql-method-commits-by-cursor.md)
- [A reader of SQLite could not be run again](sqlite-reader-is-stopped.md)
- [A staged writer failed if its own frame made the folder](stage-precedes-its-inputs.md)
- [On S3, readers take a killed writer's parts for data](staged-parts-are-read-on-s3.md)
- [A returning run overwrote a file from an older generation](stale-run-overwrites-redone-file.md)
- [A task that holds a file lock starts again if its scheduler is silent for 13.5 s](stalled-scheduler-restarts-lock-holder.md)
- [A debugging test failed now and then](stand-in-for-pandas-is-remembered.md)
- [A frame that is persisted without the cluster gets stand-ins for its partitions](stand-ins-replace-a-local-frame.md)
- [A folder with only a history of jobs was overwritten by a standby](standby-erases-others-history.md)
- [A standby that was behind still answered `/ready`](standby-is-ready-while-behind.md)
- [A stale file `restored` made a later takeover fail new work](standby-keeps-the-restored-file.md)
- [A standby never caught up with a large journal](standby-of-a-large-journal-never-catches-up.md)
- [A standby on another Python was in step, and ended every worker when it took over](standby-of-other-python-ends-workers.md)
- [A standby without the store counts as protection, and exits at the takeover](standby-without-the-store.md)
- [A standby with a failing disk kept a sound leader out](standbys-failing-disk-keeps-the-leader-out.md)
- [A star join reads its tables from disk for every partition](star-join-reloads-its-tables.md)
- [A script that read its output before clearing it started over on the lost run's rows](starting-over-reads-the-lost-runs-output.md)
- [A script that starts over repeats files that its tasks name at random](starting-over-repeats-a-random-name.md)
- [A static program in a resumed script's set-up cleared its tasks' rows](static-program-in-set-up-clears-rows.md)
- [`status` called a result stored before the journal did, so a takeover could lose it](status-counts-an-unrecorded-object.md)
- [`status` and `history` crash on a letter that the terminal's encoding lacks](status-crashes-in-other-locale.md)
- [`status` shows nothing wrong while a restarted scheduler waits for vanished workers' leases](status-hides-the-wait-for-leases.md)
- [After a restore, `status` hides suspended tokens and counts deleted objects](status-is-untrue-after-a-restore.md)
- [A job that was steadily redone failed, if a worker that it never used kept restarting](steady-redoing-fails.md)
- [A worker that is stopped while its only peer is silent exits with last copies](stop-gives-up-on-silent-peer.md)
- [A task's `StopIteration` ended a loop over `as_completed` silently](stop-iteration.md)
- [A worker writes its results to a removed file, and exits with 0](stop-writes-to-a-removed-spill-file.md)
- [A task succeeds though its argument's finaliser saved nothing](stopped-copy-saves-nothing.md)
- [A failed job published cut-short objects](stopped-run-commits-half-an-object.md)
- [A second run that is lost half way disowns its file](stopped-second-run-disowns-its-file.md)
- [A stopped task cancelled the children that it had fired or published](stopped-task-cancels-fired-children.md)
- [A worker that is stopped along with its scheduler finishes no task](stopped-worker-holds-its-task.md)
- [A stopped writer overwrote the successful rerun](stopped-writer-overwrites-the-rerun.md)
- [A stopping worker gives up its last task's result while that is moving](stopping-worker-gives-up-a-late-result.md)
- [A stopping worker gave up a result that was still on its way](stopping-worker-gives-up-a-moving-result.md)
- [A stopping worker could exit without writing its latest result](stopping-worker-skips-late-result.md)
- [A worker that got SIGTERM never ended if its script scattered, or needed another stopping worker](stopping-worker-waits-for-itself.md)
- [`da.store(lock=True)` lost values through two handles of one Zarr array](store-lock-dropped.md)
- [A store's outage of 20 s loses a published dataset for good](store-outage-loses-a-dataset.md)
- [A graph that was built with no client is given the stored batches of a large tree](stored-branch-reaches-a-plain-root.md)
- [A stored frame whose floats have gaps came back column by column](stored-frame-loses-its-gaps.md)
- [A plugin's teardown writes a replaced process's rows to a copy of its file](stored-plugin-writes-to-memory.md)
- [A result that passes every cap could not be read back from the store](stored-result-past-the-cap-is-unreadable.md)
- [A stored set may iterate in another order than on one machine](stored-set-changes-order.md)
- [In a spill storm a hot result was dropped to one machine](storm-drops-hot-result-to-one-machine.md)
- [After a restart, two tasks use a resource that there is one of](stray-run-holds-no-resources.md)
- [A stream of `submit` calls for one table starves those for another](stream-of-calls-starves-a-table.md)
- [An object that was streamed in batches could mix two versions](streamed-object-mixes-versions.md)
- [Sums over a stored view differed from one machine's in their last bits](strided-sums-differ.md)
- [A stuck task held back the finished tasks of its tile, and could not be cancelled](stuck-member-holds-finished-ones.md)
- [A scheduler restart or a reset connection ends an Optuna study that is kept in a database](study-in-a-database-fails-mid-call.md)
- [A scheduler restart fails a call that makes an Optuna study in a database](study-is-not-made-across-a-restart.md)
- [`submit --wait` ignores `--timeout`](submit-ignores-its-timeout.md)
- [A first run's summary is delivered beside a second run's files](summary-stands-beside-rewritten-files.md)
- [The children of a superseded run go on, and truncate the files of a job that has returned](superseded-parents-child-spoils-file.md)
- [A thawed worker overwrote a finished object](superseded-run-overwrites-finished-object.md)
- [After a change of the token, a dead worker was not replaced](supervisor-keeps-the-former-token.md)
- [The survey of a wide shuffle fits no worker](survey-fits-no-worker.md)
- [A hot table behind a slow link leaves the other machines idle](table-behind-a-slow-link.md)
- [A table that was made again for spare runs could keep a slot for ever](table-for-spare-runs-keeps-a-slot.md)
- [A job waits for ever if only another team's workers hold its table](table-held-by-another-team-stalls-a-job.md)
- [`to_sql` refuses to replace a table from its namesake in another schema](table-of-another-schema-is-refused.md)
- [A standby that could not print died as it took over](takeover-dies-on-full-log.md)
- [A task can neither renew nor release a flock that set-up took](task-cannot-use-set-ups-flock.md)
- [`Client(address)` in a task was an operator](task-client-is-operator.md)
- [A task's `sys.exit` ended the user's program](task-exits.md)
- [A task-local class's connection keeps its instances from being fetched](task-local-connection-strands-a-result.md)
- [A running task or script loses its own client in a cut that its lease outlasts](task-loses-its-session-in-a-cut.md)
- [A task process began too large](task-process-begins-too-large.md)
- [A task that rewrapped stdout sent later logs into users' files](task-rewraps-stdout.md)
- [Tasks that have written a line can fail for memory, though each fits its worker alone](task-that-has-written-fails-though-it-fits.md)
- [A task waits for its worker's sick disk, though a sound worker has its input too](task-waits-for-sick-disk-beside-sound-copy.md)
- [Tasks with side effects fail for memory beside a parent that waits over 30 s](tasks-fail-beside-a-slow-parent.md)
- [A task's flag makes the script skip its own set-up](tasks-flag-skips-scripts-set-up.md)
- [The tasks that a task submits run a later edit of a module than it does](tasks-own-tasks-run-a-later-edit.md)
- [A teardown that replaces an earlier run's output loses the old and the new](teardown-cannot-replace-its-output.md)
- [A teardown frees a file that its program has yet to fill](teardown-frees-a-running-programs-file.md)
- [A plugin's teardown did not run when its worker ended](teardown-never-runs.md)
- [The teardown of a plugin that tasks only read can run several times, and during a job](teardown-of-a-copy-repeats-its-effects.md)
- [Teardowns that write one dataset to S3 through Arrow overwrite each other's rows](teardowns-overwrite-a-dataset-in-s3.md)
- [Teardowns that write one key through an unknown client overwrite each other's rows](teardowns-overwrite-a-key-in-another-store.md)
- [Teardowns that write one file overwrite each other's rows](teardowns-overwrite-each-other.md)
- [Teardowns can still replace each other's rows](teardowns-replace-rows-unseen.md)
- [A thawed worker's stale task overwrote a finished file](thawed-writer-corrupts-parquet.md)
- [A thawed worker's stale task inserted its rows after `to_sql` had returned](thawed-writer-repeats-sql-rows.md)
- [A task that needed 154 MiB was now and then refused under a cap of 256](thread-stacks-are-charged-as-a-block.md)
- [Threads that submitted one key at once each ran it](threads-run-one-key-twice.md)
- [Threads that share one `Semaphore` object can leave a lease held](threads-sharing-a-semaphore-leak-leases.md)
- [With a tied plugin, tasks that start tasks fail once every worker has one waiting](tied-plugin-fails-nested-tasks.md)
- [With a tied plugin, every job uses the S3 server and keys of the first](tied-plugin-keeps-the-first-jobs-store.md)
- [With a tied plugin, a job that imports numba makes jobs with other variables fail](tied-plugin-refuses-a-second-job.md)
- [Ties differ after a frame goes through a bag or an array](ties-differ-after-csv-and-a-bag.md)
- [Ties come in another order than one machine's after a second `persist`](ties-differ-after-second-persist.md)
- [A put that had timed out was sent when the scheduler came back](timed-out-put-is-delivered.md)
- [A `set` that had timed out overwrote a newer value](timed-out-set-overwrites-newer.md)
- [A timed wait began again after a restart](timed-wait-raises-after-restart.md)
- [`to_csv` of a few columns of Parquet files wrote fewer files than one machine](to-csv-wrote-fewer-files.md)
- [`Bag.to_delayed()` holds a whole generator in memory, though its one user would stream it](to-delayed-drains-streams.md)
- [`Bag.to_delayed(optimize_graph=False)` drops the bag's annotations](to-delayed-loses-annotations.md)
- [`to_hdf5` raises PicklingError](to-hdf5-cannot-be-pickled.md)
- [A finished export is cleared again after a full state disk and a restart](told-work-reruns-after-a-full-disk.md)
- [Options at the top of a script miss the tasks of its `LocalCluster`](top-level-settings-miss-tasks.md)
- [Training opens ports on every address](training-opens-ports-with-no-token.md)
- [XGBoost's ports take no token](training-ports-take-no-token.md)
- [Heap that is being given back is charged, so a task that fits is refused](trim-is-charged-to-its-task.md)
- [A worker with two generations of a result can't be retired](two-generations-block-retirement.md)
- [A leader that had been given up led again, beside its successor](two-leaders-after-new-name.md)
- [Two old standbys believe an etcd that is as old, under a new name](two-old-folders-and-an-old-etcd.md)
- [Two sentinels had one key](two-sentinels-share-a-key.md)
- [A step on columns of two types depends on the cap](two-types-in-one-step-depend-on-the-cap.md)
- [On an old folder, an unchanged variable or queue was refused as out of date](unchanged-item-is-called-old.md)
- [Results that a wrong state folder did not know were deleted after an hour](unclaimed-results-expire.md)
- [Many threads whose page faults are not counted can pass a small cap](uncounted-threads-pass-the-cap.md)
- [Undoing a result that came out differently stops the scheduler](undoing-is-one-turn.md)
- [Undoing a put deleted another client's value](undone-put-deletes-other-value.md)
- [Files that nobody has edited fail a job as two versions of a module](unedited-files-fail-a-job.md)
- [A task with 0.75 of a GPU waits for ever for its child with 0.25](unequal-parts-of-a-gpu-hang.md)
- [The guard's stop cuts short a write of a program that lacks the gate](unhooked-program-is-cut-short.md)
- [A run that no journal knew of begins beside a later one](unknown-workers-run-begins-beside-a-later-one.md)
- [With no limit on the stack, a paged block that grows turns to zeros](unlimited-stack-spoils-paged-memory.md)
- [A folder that is rolled back unmarked can hide a later standby](unmarked-old-folder-hides-a-later-standby.md)
- [The last acknowledged write could be lost if etcd and the leader's disk both went back](unnoted-write-is-lost.md)
- [A result that stayed in its process saw later tasks' changes to its input](unpicklable-result-sees-later-changes.md)
- [Work that needs a copy which can't be read fails after five minutes](unreadable-holder-is-given-up.md)
- [Tasks that finish while the journal fails silently run again](unrecorded-finishes-run-again.md)
- [A restarted script repeats a `once` task that its record had no room for](unrecorded-work-of-a-script-is-repeated.md)
- [`gather(map(simulate, ...))` failed when a worker was lost](unseeded-map-fails-with-its-worker.md)
- [An incremental search of an unseeded model fails after a lost worker](unseeded-search-diverges.md)
- [An update in place can apply twice if its graph does not show the read](unseen-update-applies-twice.md)
- [A job mixes two versions of a module that it uses without an import](unseen-use-mixes-a-job.md)
- [Some of the dashboard's reports are untrue](untrue-reports.md)
- [Reports and the dashboard said untrue things](untrue-statements-in-reports.md)
- [An overwrite raises the error of a persisted partition that it does not write](unused-partition-fails-an-overwrite.md)
- [A write in a failed job's task overwrites the rerun](unwanted-tasks-write-is-not-waited-for.md)
- [`up --standbys` can fail because a connection has taken its port](up-loses-its-ports.md)
- [`up` ignores `[worker]` in a settings file that is a pipe](up-reads-piped-settings-once.md)
- [An update of an array in place was applied twice](update-in-place-applies-twice.md)
- [A script that starts over repeats an update that goes by way of a backup](update-through-a-backup-is-repeated.md)
- [A script that starts over repeats an update whose file was read by `sendfile`](update-through-a-kernel-copy-is-repeated.md)
- [After an upgrade, making one nullable column of 0.2 or 0.3 again changed the bytes of the next](upgrade-changes-nullable-bytes.md)
- [`to_netcdf` jobs from 0.2 deadlocked after an upgrade](upgrade-deadlocks-netcdf-jobs.md)
- [After an upgrade, dataframe tasks that had been accepted before it raised `AttributeError`](upgrade-fails-pickled-pipelines.md)
- [Rows that 0.2 had cut for a shuffle lost their index](upgrade-garbles-multiindex.md)
- [After an upgrade from 0.3, a worker that is over 30 s late is not waited for](upgrade-gives-up-late-worker.md)
- [A nearly full worker lists only some of its results after an upgrade](upgrade-leaves-spilled-results-unlisted.md)
- [Means and shuffled frames that 0.1 had finished could not be made again](upgrade-loses-results-of-0-1.md)
- [An upgrade lost results that were computed from shared views](upgrade-loses-results-of-shared-views.md)
- [After an upgrade, a script's next run crashes, or repeats its appends](upgrade-misreads-a-scripts-notes.md)
- [An upgrade started an append again that had been cut short](upgrade-repeats-a-cut-append.md)
- [After an upgrade, a task may repeat an append that 0.5 did not see](upgrade-repeats-unseen-appends.md)
- [After an upgrade from 0.3, a job whose input had stayed in a process fails](upgrade-revives-stub.md)
- [A shuffled dataset from 0.2 could not be made again](upgrade-shuffled-dataset-lost.md)
- [After an upgrade, loading two old results stripped a script's Enum of its members](upgrade-strips-an-enum.md)
- [A test of upgrades passed only on the machine that made its archive](upgrade-test-needs-its-own-machine.md)
- [A standby's folder from 0.3 leads with old values when it is upgraded onto an empty etcd](upgraded-standby-leads-on-new-etcd.md)
- [A standby's folder from 0.3 leads with old values when it is upgraded onto a restored etcd](upgraded-standby-leads-on-restored-etcd.md)
- [A team that upgraded took a plugin from the team that stayed](upgraded-team-takes-a-plugin.md)
- [Tasks missed what a plugin had set in a module that was uploaded after a folder](upload-after-a-folder-undoes-set-up.md)
- [An upload that a full disk cut short was imported](upload-cut-short-by-full-disk.md)
- [An uploaded file does not reach a library that has imported the module](upload-misses-a-library.md)
- [An uploaded file was not in the local directory](uploaded-file-is-not-in-local-directory.md)
- [An uploaded zip splits the parts of a package that set-up imported](uploaded-zip-splits-a-package.md)
- [Used processes kept an old upload, or another job's data or variables](used-processes-keep-other-code.md)
- [A plain user could empty another's queue](user-clears-others-queue.md)
- [A plain user could replace or unregister another's plugin](user-removes-others-plugin.md)
- [Some users got no slots at all](users-starve-beside-others.md)
- [A user's task could read the cluster's token](users-task-reads-the-cluster-token.md)
- [`to_sql` replaces a table that its own graph reads through a view](view-hides-a-writes-input.md)
- [A joblib call with many views of one memory map runs out of descriptors](views-of-a-map-use-up-descriptors.md)
- [A large Parquet file with Arrow's views of text could not be read](views-of-text-fail-in-batches.md)
- [Views parted from their array, and attributes vanished](views-part-from-their-array.md)
- [`to_sql` refuses a view that has the target's name as any word](views-word-refuses-a-write.md)
- [A client's tasks lose an option once another client takes its unpicklable result](visit-costs-a-client-its-settings.md)
- [A module lacks the setting that it made on import, in a process that two clients use](visited-module-loses-its-setting.md)
- [`wait` and `as_completed` did not take an actor's futures](wait-ignores-an-actors-calls.md)
- [A gang that has not started fails when one of its workers is away for a moment](waiting-gang-dies-of-a-reset.md)
- [An original that waits for a second run is taken for a delivered result](waiting-original-forbids-a-redo.md)
- [Pacing and paging cut libc's waits short](waits-are-cut-short-by-pacing-and-paging.md)
- [The watch on the user's modules shows in a task](watch-on-modules-shows.md)
- [`who_has` leaves out one of two names for a result](who-has-omits-a-second-name.md)
- [A task that asks for a whole GPU gets one that another task is using](whole-gpu-is-shared.md)
- [Reading a whole object failed if another program replaced it meanwhile](whole-read-of-a-replaced-object.md)
- [A wide frame was written to the workers' memory](wide-frame-goes-to-workers-memory.md)
- [A gang of wide ranks passes its user's `max_slots`](wide-gang-passes-max-slots.md)
- [One gang passes a quota by more than one result](wide-gang-passes-the-quota.md)
- [The blocks of a wide merge are made on every worker](wide-merge-is-made-on-every-worker.md)
- [A task with several slots waited for ever for a child that needed them](wide-parent-waits-for-ever.md)
- [A task with four slots does not start while anyone has tasks with one or two](wide-task-starves.md)
- [Tasks with several slots pass their user's `--max-slots` and share](wide-tasks-pass-max-slots.md)
- [Two writes of many files to the top of a bucket stop the scheduler](wide-writes-freeze-the-scheduler.md)
- [A plugin that had been withdrawn failed the next task](withdrawn-plugin-fails-a-task.md)
- [A script that prints much and exits in a long outage counts as lost](wordy-script-is-lost-in-a-long-outage.md)
- [A worker exited if it could not make a new process's gate](worker-exits-if-it-cannot-make-a-gate.md)
- [A worker runs nothing more if its base is killed just after set-up](worker-hangs-once-its-base-is-killed.md)
- [A worker that was given an address joins the cluster in a scheduler file](worker-ignores-its-address.md)
- [A deployment mixes a job that has one worker on its client's disk](worker-on-the-clients-disk-is-not-compared.md)
- [A restore of a newer backup after an older one can bring back a revoked token](worker-vouches-for-an-unknown-token.md)
- [Two workers with one contact address evict each other for ever](workers-at-one-address-evict-each-other.md)
- [A task's working folder and NumPy error settings reach another client's tasks](working-folder-reaches-another-client.md)
- [A write clears its own input, if the read is annotated or takes several text files](wrapped-reader-hides-a-writes-input.md)
- [A write in a `once` task waits for that task](write-in-a-once-task-waits-for-itself.md)
- [Two clients' tasks that write to one folder wait for heartbeats](write-inside-a-task-awaits-a-heartbeat.md)
- [A write that runs inside a failed job's task overwrites the rerun](write-inside-a-task-names-no-target.md)
- [Some writes still clear their own input](write-still-clears-its-own-input.md)
- [A write to one column changed its copy](write-to-a-column-changes-its-copy.md)
- [A writer keeps its slot while it waits for its commit](writer-keeps-its-slot-as-it-commits.md)
- [Dask's writers failed on `simplecache::` and `filecache::` paths](writers-fail-on-caching-file-systems.md)
- [A task that writes a file is refused where one like it has just run](writing-task-is-refused-on-a-small-spill-disk.md)
- [A task with effects waits 15 s at each step of growth, beside one that has stopped growing](writing-task-waits-at-every-step.md)
- [A worker that has joined the wrong cluster leaves its results there](wrong-cluster-takes-results.md)
- [An empty state folder told users that their tokens were revoked](wrong-folder-closes-users-clients.md)
- [A few seconds on the wrong state folder ended every worker](wrong-folder-stops-workers.md)
- [XGBoost trained on only one of each repeated partition](xgboost-drops-repeated-partitions.md)
- [XGBoost can't train on a cluster that is not on loopback](xgboost-fails-off-loopback.md)
- [Writes to one Zarr chunk by integer overwrote each other](zarr-integer-regions-race.md)
- [A Zarr update in place applies twice after a `persist`](zarr-update-applies-twice.md)
- [At its limit of open files, a paged task gets old numbers for zeros](zeros-are-stale-without-descriptors.md)
- [A zip archive got no chunks](zip-archive-gets-no-chunks.md)
- [A thousand zombies hid a program from the guard](zombies-blind-the-guard.md)

## No bug after all

- [A worker's pause kills a running task whose future was dropped](pause-kills-released-task.md)
