"""The active memory manager: policies suggest, one arbiter decides, workers act."""
