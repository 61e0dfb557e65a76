"""Submitted scripts: their drivers, their output, and the questions about them."""
