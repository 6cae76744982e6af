"""The two transports. Each sends a request once, and says how far it got."""
