"""What a task's process holds and watches, so that it can be forked, limited and ended."""
