"""Makes a dataframe's lookup table once, and its index once: see journal/lookup-tables.md."""
