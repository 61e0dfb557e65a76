# Keeping users from becoming operators

## The problem

One secret did everything. A user's task read it from its worker's `/proc/PID/environ`, and so became
an operator. The only cure was to restart everything with a new one, and since users' tokens were made
from it, that locked out every user. Reading the code showed a second way in: `run_on_scheduler` ran any
user's function under the scheduler's account, beside the state folder.

## Options

None of these is a matter of speed, so there are few numbers.

| Question | Chosen | Not chosen |
|---|---|---|
| The workers' token | A one-way function of the cluster's. A single token then still starts a cluster, and one change replaces both | A secret of its own: a second thing to hand out and to change, and a cluster that was started with one token would have none |
| Users' tokens | Made from one random key in the journal | A stored secret for each user: a revoked token would fail in the handshake, before its client could hear why, or hand back its locks |
| Users at workers' ports | A pass in the welcome, made from the workers' token | Giving workers the users' key: the workers' token would then make every user's |
| Where a new token is kept | The journal, so standbys and backups have it | A watched file: tasks can read what their worker can, and each machine's must be edited |
| During a change | Listeners accept both, and a caller tries the newer first | Three steps (accept, use, drop), which save a failed handshake and need two waits for every worker |
| Hiding it in the worker | `exec` with the workers' token, and then wipe that from the first environment block | `PR_SET_DUMPABLE`: task processes and the guard open the arena, board, gate, bell and spill file through the worker's `/proc/PID/fd`, which it closes. So would Landlock on tasks |
| Code beside the scheduler | Landlock, once there are users | Refusing it to users, which would end their Optuna and XGBoost |

## What was nearly missed

- A running script has a task's token in its environment, for hours. Those of the clients that have
  work at the finish are stored, in the same way as the users' tokens of version 0.5.
- A task's process kept its client only while the token was equal, so a change would have replaced it.
- Another user's upload is last on every task's import path, so it would have run in a kept
  environment at the first optional import. It is now withheld there.

## Under load

With 36 workers, so with link processes, the token was changed and finished three times while a user
ran 68 rechunks and a submitted script waited. The scheduler was killed once between the two steps, and
once afterwards. Every answer was right, no worker was lost, and the script then connected with its old
task's token. A change took 1.6 to 8.3 s, with the starts of both commands.

A mistake: the message with new tokens brought `hmac`, and so 3.5 MiB of OpenSSL, into every task
process, until `test_the_process_starts_small` showed it.

## Left

Tasks share their worker's account. An account for each user's line of processes needs those `/proc`
paths replaced by passed descriptors.

## The rules in detail

### Tokens

The workers' token is a one-way function of the cluster's. A worker that is given the cluster's token
starts itself again with the workers' one. It then wipes that from its own environment, as `/proc`
shows it, and passes it to no task. Users' tokens are made from a random key in the state folder,
which workers never see.

| After | The former token | The new one |
|---|---|---|
| `token change` | Works | Works. Every worker is given its workers' token, as it connects |
| `token finish` | Is refused, and so are its workers' token and its dashboard key | Works |

After a change of the token:

- Users' tokens and their dashboard links go on working. Links from version 0.5 or before end with the
  token that they were made from: `status` prints the new one.
- Tasks' tokens go on working for the clients that had work at the finish, until that work is gone.
  Users' tokens from version 0.5 or before go on too. Whoever has the former token, and learns such a
  client's or user's number, can make those. `user add` replaces one.
- `finish` is refused while a client is connected with the former token, or a worker has not confirmed
  the new one. `--force` ends those clients' work. A worker that is out of touch from the change to
  the finish must be started again with the new token.
- The state folder, its standbys and its backups have the new token. A scheduler that is started with
  a former one uses the newest. One that is started with a token that its folder has never had uses
  that instead, so restarting everything with a new token also changes it.
- Connections within a machine are not encrypted. A local user who takes over a port that the
  cluster still dials could relay one.
- Connections that send garbage or oversized frames, or that stay idle, are closed, and add at most
  about 4 MiB to a worker. A flood can delay new connections while it lasts.
- A client reads from workers with a pass that the scheduler gives it. A worker asks the scheduler
  about a user's pass at each request, so a user who was revoked reads nothing more. While no scheduler answers, users' reads wait.

### Revoking

`user add` ends that user's earlier token and dashboard link. `user revoke` also disconnects their
clients, and stops their work, including fire-and-forget tasks, plugins, and unfinished tasks that
only they have put in variables or queues. Their published datasets
stay, and can still be recomputed, but a task that was submitted with one of those plugins fails.
A lock stays held until its holder releases it or closes.

## After a restore

A backup has the token of its day, so only something outside it can show that token to have ended.

| Option | Outcome |
|---|---|
| Workers keep the present token, sealed with the folder's key | Built and undone. A backup has that key, so its holder could get an operator's token by answering at the scheduler's address |
| Refuse the backup's token after every restore | It locks out the workers of clusters whose token never changed |
| Exit if nothing vouches for a token that the scheduler made | Built first. It stopped a `LocalCluster` from opening a backup. Such a scheduler now makes a new token |
| Open once a worker has joined with that token | The holder of a leaked token can start such a worker |
| A note in the home folder | Homes are shared with workers' machines, whose tasks would read it |
| **A note beside the published tokens, in `/tmp/slackwater-UID`** | Chosen. Only the scheduler's account on its machine reads it, as for the state folder, and confined code can't. It needs no worker, and no file `restored`. It is for one folder's path, so that [a copy's](bugs/copys-token-replaces-the-originals.md) is another. A reboot may clear it, and a standby's machine has none |
| **Try the token on the backup's workers, before listening** | Chosen, for those cases. Nothing secret moves, and a stranger can't choose the addresses. One refusal counts for as much as one acceptance, since a worker that was cut off still has the former token |

A dead worker's port may now be another cluster's. That reads as a refusal, and if they are half of
the answers, the operator must give a new token.
