"""Clients' sessions, and the changes and questions that they send."""
