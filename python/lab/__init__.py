"""Real clusters, bad links and proxies for the tests, and the measurements. It is not installed."""
