"""Finds a run's side effects, and keeps a second run from having any."""
