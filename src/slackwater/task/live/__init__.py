"""Inputs that stay loaded from task to task, because loading them is costly."""
