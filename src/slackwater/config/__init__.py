"""Settings, fixed limits, and the versions that must agree across a cluster."""
