"""Flower's deployment runtime: a SuperLink and a SuperNode for each site, with TLS and a key for each."""

import shutil

from lab import HERE, Lab, free_port, wait_for_port

ACKNOWLEDGED = "Sent successfully"

PROJECT = """
[project]
name = "sums"
version = "1.0.0"
dependencies = []
[tool.flwr.app]
publisher = "logitx"
[tool.flwr.app.components]
serverapp = "flower_app:server"
clientapp = "flower_app:client"
"""


def start_server(lab: Lab) -> None:
    database = ["--database", "link.db"] if lab.args.variant == "sqlite" else []
    lab.start("server", "flower-superlink", "--port", lab.port, "--enable-supernode-auth", *database,
              "--ssl-ca-certfile", "tls.pem", "--ssl-certfile", "tls.pem", "--ssl-keyfile", "tls.key",
              "--disable-runtime-dependency-installation")  # fmt: skip
    wait_for_port(lab.port)


def start(lab: Lab) -> None:
    lab.env |= {"FLWR_TELEMETRY_ENABLED": "0", "FLWR_DISABLE_UPDATE_CHECK": "1", "FLWR_HOME": str(lab.dir / "home")}
    if not lab.args.defaults:
        lab.env["FLWR_SUPEREXEC_TASK_POLL_INTERVAL"] = "0.1"
    lab.write("home/config.toml", f"""
        [superlink]
        default = "here"
        [superlink.here]
        address = "127.0.0.1:{lab.port}"
        root-certificates = "{lab.dir / "tls.pem"}"
    """)  # fmt: skip
    lab.write("app/pyproject.toml", PROJECT)
    for name in "job.py", "flower_app.py":
        shutil.copy(HERE / name, lab.dir / "app")
    lab.run("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-keyout", "tls.key", "-out", "tls.pem",
            "-subj", "/CN=localhost", "-addext", "subjectAltName=IP:127.0.0.1,DNS:localhost")  # fmt: skip
    start_server(lab)
    for site in lab.sites:
        lab.run("ssh-keygen", "-q", "-t", "ecdsa", "-b", "384", "-N", "", "-f", site)
        lab.run("flwr", "supernode", "register", f"{site}.pub")
        lab.start(site, "flower-supernode", "--superlink", f"127.0.0.1:{lab.port_for(site)}", "--port", free_port(),
                  "--root-certificates", "tls.pem", "--auth-supernode-private-key", site,
                  "--node-config", f'name="{site}"')  # fmt: skip
    lab.run("flwr", "run", "app")


def jobs(lab: Lab) -> str:
    return " ".join(
        line.strip() for line in lab.run("flwr", "list", "--format", "json").splitlines() if "status" in line
    )
