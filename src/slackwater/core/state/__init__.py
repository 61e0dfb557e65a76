"""The scheduler's records, which both its own parts and the memory manager read."""
