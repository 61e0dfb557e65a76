"""Which scheduler may lead, and which leaders' writes its state folder has."""
