"""Measurements, which are run from a checkout and are no part of the package."""
