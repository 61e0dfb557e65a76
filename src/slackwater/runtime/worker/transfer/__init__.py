"""Moves results between a worker and its peers, or the store."""
