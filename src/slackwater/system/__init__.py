"""What Linux and libc offer, for both workers and task processes."""
