"""Sets plugins up and tears them down, in each of a worker's processes."""
