"""Workloads with known answers, an outside audit, and the `demo` and `bench` commands."""
