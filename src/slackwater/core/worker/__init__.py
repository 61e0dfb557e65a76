"""One worker: its ledger, its store and its slots."""
