"""Synthetic jobs, each aimed at one weakness. They need only the package's core dependencies."""
