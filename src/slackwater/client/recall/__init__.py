"""Names tasks by all that they are given, and leaves out those that the cluster has had before.

`values`, `modules` and `files` look at the parts of a task, and `names` puts those together.
`set_up` adds what `run` has given it, and `submission` asks the scheduler. `replay`, `notes` and
`resuming` are for scripts that may restart.
"""
