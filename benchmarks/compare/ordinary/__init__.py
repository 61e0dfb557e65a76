"""Small jobs as data scientists write them. All fit in memory."""
