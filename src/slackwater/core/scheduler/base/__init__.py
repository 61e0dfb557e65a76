"""What every part of the scheduler uses: events, tuned numbers, quotas and leases."""
