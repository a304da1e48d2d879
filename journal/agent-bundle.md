# The agent's bundle

Each box installed 135 MB of unpinned packages from the internet, even if its images had come on a drive.

| option | verdict |
| --- | --- |
| A container image | Most clinics have no container runtime, and installing one needs the network. |
| A bundle with its own Python | The project would have to ship, and keep patched, an interpreter from a third source. |
| A bundle for each Python | It is a fifth of the size, but the operator would have to know every box's Python. `BUNDLE_PYTHONS` still makes it. |
| A bundle for each machine, with the wheels for five Pythons | Chosen. It has 645 MB for amd64 and 603 MB for arm64, which matters little on a drive. |

Debian and Ubuntu ship Python without pip, and `python3 -m venv` then fails. So the installer makes the environment without pip, and runs the bundle's own from its wheel.

pip can download for another Python, but it judges each package's conditions by the Python that runs it. So there is a list for each Python, which uv resolves, and a release only downloads what that list names.

Fetching the ten sets of wheels one after another took seven minutes. The five of a machine are now fetched together, and kept for the next release.

## The trial

Each bundle was installed outside the checkout, in a namespace with no network. Its agent then published features, learnt from them on a real cluster, and scored patients.

| machine | Python | result |
| --- | --- | --- |
| amd64 | 3.10, 3.11, 3.12, 3.13, 3.14 | PNG, DICOM and WFDB files all worked. An install took 29 s and 561 MB. A damaged wheel was refused, and the earlier install still ran. |
| arm64, emulated by QEMU 7.2 as a Cortex-A72 | 3.12, on glibc 2.28 | PNG and DICOM files worked. Records were not tried. |

No real ARM machine was tried. With QEMU's default processor, which claims every extension, the agent refused its own triage model for giving other numbers than its backbone and head. The emulator is the likely cause, but that was not shown.
