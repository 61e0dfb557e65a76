"""`slackwater demo`: a job with a known answer, and an outside audit of its memory."""
