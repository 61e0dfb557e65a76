"""Every decision, as state machines: events in, effects out, no I/O and no clock."""
