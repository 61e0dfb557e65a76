# Backups without a pause

## The problem

The manual said to stop the scheduler with SIGSTOP, copy its folder, and let it go on. Linux drops that
signal for a container's process 1 if it comes from inside, and `kill` reports success. Of ten runs on a busy
scheduler none paused it, three to six made no backup, and all ended with status 0. A leader that did
pause was replaced by its standby.

## Choices

These were settled by reasoning; only the chosen side was built.

| Question | Chosen | Instead of, and why not |
|---|---|---|
| Who writes the folder? | The command, from a link, with a standby's code at both ends | The scheduler, at a path that it is sent. In a container that is on the disk whose loss is feared |
| How do rows and literals agree? | Rows come from one SQLite read. No literal's file is deleted until the copy ends | Following later writes as a standby does, which a busy leader may never let catch up. Hard links, which don't protect a pack from having holes punched in it |
| What does a failure leave? | Nothing: a hidden draft is renamed last | A marker in the folder, which a restore would have to check |
| A damaged literal? | It is mended if it can be, or the backup fails | Leaving it out, which would look whole |

The backup has the file `restored` from the start, so it is treated as an old folder however it is put
to use. The rings of recent checksums are left out: they cover writes that were never acknowledged.
