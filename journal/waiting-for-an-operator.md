# Waiting for an operator

## The problem

In [one bug](bugs/empty-folder-hides-later-standby.md), an old standby led and gave an old value. Its
folder, etcd and the leader's empty folder were byte for byte what a power cut leaves if it takes the
leader's disk. No rule can tell the two apart, and 0.4 led in both.

## The rule

A rival's answer to the roll call counts because it names its own rivals. `roll_call.forgetful`
finds those that can't: one with an empty folder, and the last leader if it lacks a write that it
acknowledged. The second is the same bug with a restored disk. A standby that lacks such a write may
only be behind, so it is doubted only if [etcd has been restarted](who-may-lead.md#an-etcd-that-has-kept-running).

A worker that kept running was told of every standby, so it can answer for the lost folder. Workers
are asked again for as long as none has, since one may only be paused. Until then nobody leads.
A takeover holds no roll call, and a restart with every folder there finds nobody forgetful.

## How the operator answers

| Option | Outcome |
|---|---|
| A flag, as for `--give-up` | It would stay in a service's file, and switch the rule off for good |
| A key in etcd | `status` would need etcd's address, which only schedulers have |
| The scheduler's own port | Chosen. `status` and `slackwater lead` need only the usual address and token |

The port is open only during this wait, and hangs up on workers and clients before it greets them.
The answer covers the folders that are in doubt then, and ends with that roll call.

## What is left

A worker that was cut off from the last leaders, and kept running, vouches with what it last heard.
If every folder and etcd go back to one moment, nothing shows it at all: that is a restore.
