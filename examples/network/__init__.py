"""A simulated network of real clients: see examples/README.md."""
