"""A simulated network of real clients: see examples/README.md."""

import os

# Many small models train at once. A pool of BLAS threads for each would only fight over the cores.
for _variable in ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS"):
    os.environ[_variable] = "1"
os.environ["ORT_DISABLE_TELEMETRY"] = "1"
