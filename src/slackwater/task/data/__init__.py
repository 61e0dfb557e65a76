"""Maps a task's inputs, and stores its result."""
