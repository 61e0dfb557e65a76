"""A worker's spill file."""
