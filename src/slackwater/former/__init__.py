"""All that only data from earlier releases needs. None of it runs for an ordinary task.

`state` and `spill` rewrite a folder once, when it is opened. Rewritten payloads name `payloads`, so
that module must not move.
"""
