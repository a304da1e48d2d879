"""Real clusters, bad links and proxies for the tests, and the measurements. It is not installed."""

import os

os.environ["ORT_DISABLE_TELEMETRY"] = "1"  # as the agent does, before anything loads ONNX Runtime
