"""Runs real clusters under seeded faults, and checks the record against PROMISES.md."""
