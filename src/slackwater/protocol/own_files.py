"""`own_files` is a row of stamps of 8 bytes, each an odd number, for what a run has written."""

# Ends the row if a task with side effects has followed that run. The next may then rewrite those
# files, but not remove them: it might be killed half way through a folder, and leave that short.
BUILT_ON = bytes(8)

# Stands for the row of a run that ended before stamps were taken, under state format 4 or earlier.
# As it could then, the next may write over any file or object. It may remove none.
UNSTAMPED = (2).to_bytes(8, "little")
