"""Standbys, and how one of them takes over."""
