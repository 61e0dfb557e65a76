"""What a client has sent and holds, and the link that carries it."""
