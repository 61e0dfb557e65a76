"""What clients share by name: datasets, files, plugins, locks, variables, events and queues."""
