"""Setting up, starting, restarting and stopping a cluster's processes."""
