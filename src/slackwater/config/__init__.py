"""Settings, fixed limits, and the versions of what is installed."""
