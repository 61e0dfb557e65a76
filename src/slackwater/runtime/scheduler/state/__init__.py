"""The state folder: the journal, and the literals beside it."""
