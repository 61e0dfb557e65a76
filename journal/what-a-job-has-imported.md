# What a job has imported

## The problem

A [job's edition](a-job-carries-its-modules.md) was found by a regular expression over sources and a
scan of bytecode, up to 400 files. `restart` took the same names to say whose a module was. Each was a
guess, and each repair of one gave another wrong answer. A module that the search missed could run in
two versions in one job.

## The rule

Real imports decide, and the search only adds files to the edition.

- The edition also has the user's own modules in the client's `sys.modules`, once it has any.
- A task's result says which version of each file its process has, and whether that is newer than
  the job. The scheduler fails a job that has two versions of a module, if either is newer than the
  job, or if a graph has read both from one file. Machines may still differ from the start.
- A process [must not report a version that the job has no use for](bugs/edit-fails-a-job-that-imports-nothing.md).
  It gives way to a new one. If it can't, or the file came with its worker, it reports only once a
  task of that group has read an attribute of one of the user's modules, or
  [may have reached one otherwise](bugs/unseen-use-mixes-a-job.md).

| Option | Outcome |
|---|---|
| Reports alone, with no edition | A worker dates a submission late, so an edit just after it would reach the job again. A late worker could only fail |
| No search at all | Built first. A function that imports in its body had no edition, so [its job could mix versions](bugs/import-in-a-body-has-no-edition.md), and of 49 edits within 0.3 s of a submission, 30 failed it |
| Give way for every file that another job imported late | All of a new machine's files are newer than the waiting jobs, so each job's turn would cost a process |
| Fail on any file that is newer than its job | [It fails sound jobs](bugs/first-import-runs-a-later-edit.md) |
| Send the source of all that the client has imported | That sends a script's `secrets.py` to the cluster. Only the source of packages that the work names or imports goes, and the rest as digests |
| Send every file in the named folders | A `stat` of each in every `submit`. A worker copies those folders once instead, so a function's own `import` still gets the job's version |
| Tell the client what tasks have imported | Exact from the second job on, but every client would soon have a kit |
| A report with every result | A process tells each group only every 5 s, so a clash fails the rest of the job |
| A record for each machine's file | 600,000 for a job of 300 modules on 2,000 workers. Reports are packed without their disk, and none is read until a job has two that differ |

## After `restart`

If any of set-up's modules has been edited, all of them leave `sys.modules` for that client's tasks
and calls, which import them afresh. What a call has imported then stays in the parent, and the rest
are put back. Another session loses a module only if that was there at its last call, and is told
only if its task imports it. So is a job that was under way.

Keeping a whole generation of modules for each restart would fail nobody. But a worker does not know
when a client has closed, so each run of a script would leave a copy of its model in the parent.

## Costs

The submitting thread's processor time for a call of `submit`, over 1,000 calls, one run each:

| The function | The search | `sys.modules` |
|---|---|---|
| `abs` | 131 us | 132 us |
| Is in a package of 2 files | 150 us | 149 us |
| Is in a package of 300 files | 692 us | 709 us |
| Is in a package of 1,500 files | 918 us | 2,833 us, with all of them listed |

So each of the two stops at 400 files, and leaves the rest to the reports.

An edit of a module that the search did not reach fails a job whose worker has no copy.
`Done` has one more field, and a stored failure one more cause.
