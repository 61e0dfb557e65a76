"""The dashboard, metrics and health endpoint."""
