"""The data of an exchange: how partitions are cut into sections, and joined into outputs."""
