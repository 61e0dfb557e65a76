"""Coming back: after a worker's absence, a restart or a crash, or as a standby that takes over."""
