"""Clients: their messages, the news and results that they get, their questions and their quotas."""
