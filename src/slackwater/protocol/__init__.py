"""What the parts of a cluster say to each other. No I/O."""
