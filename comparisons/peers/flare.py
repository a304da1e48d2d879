"""NVIDIA FLARE from provisioned kits, with mutual TLS."""

import json
import shutil

from lab import HERE, Lab, wait_for, wait_for_port

ACKNOWLEDGED = "task_name=predict.*task result sent to|upload returned"
ADMIN = "admin@example.org"
KITS = "workspace/peers/prod_00"


def start_server(lab: Lab) -> None:
    lab.start("server", "bash", f"{KITS}/localhost/startup/sub_start.sh", "--once")
    wait_for_port(lab.port)


def provision(lab: Lab) -> None:
    participants = [
        {"name": "localhost", "type": "server", "fed_learn_port": lab.port},
        {"name": ADMIN, "type": "admin", "role": "project_admin"},
        *(
            {"name": s, "type": "client", "connect_to": {"host": "localhost", "port": lab.port_for(s)}}
            for s in lab.sites
        ),
    ]
    builders = (
        "workspace.WorkspaceBuilder",
        "static_file.StaticFileBuilder",
        "cert.CertBuilder",
        "signature.SignatureBuilder",
    )
    project = {
        "api_version": 3, "name": "peers", "description": "",
        "participants": [p | {"org": "lab"} for p in participants],
        "builders": [{"path": f"nvflare.lighter.impl.{b}"} for b in builders],
    }  # fmt: skip
    lab.write("project.yml", json.dumps(project))
    lab.run("nvflare", "provision", "-p", "project.yml", "-w", "workspace")
    for file in (lab.dir / KITS).glob("*/local/resources.json.default"):
        resources = json.loads(file.read_text().replace("/tmp/nvflare", str(lab.dir)))
        resources.get("class_allow_list", []).append("flare_app.")
        file.with_suffix("").write_text(json.dumps(resources))


def export(lab: Lab) -> None:
    import flare_app
    from nvflare.collab import CollabRecipe
    from nvflare.job_config.api import FedJob

    if lab.args.variant == "collab":
        CollabRecipe("sums", flare_app.Server(), flare_app.Site(), min_clients=len(lab.sites)).export(str(lab.dir))
    else:
        job = FedJob("sums", min_clients=len(lab.sites))
        job.to_server(flare_app.Gather() if lab.args.defaults else flare_app.Gather(task_check_period=0.05))
        job.to_clients(flare_app.Predict())
        job.export_job(str(lab.dir))
    for file in lab.dir.glob("sums/*/config/config_fed_server.json"):
        if not lab.args.defaults and lab.args.variant != "collab":
            file.write_text(json.dumps(json.loads(file.read_text()) | {"server": {"task_request_interval": 0.01}}))
        for name in "job.py", "flare_app.py":
            shutil.copy(HERE / name, file.parents[1] / "custom")


def session(lab: Lab):
    from nvflare.fuel.flare_api.flare_api import new_secure_session

    return new_secure_session(ADMIN, str(lab.dir / KITS / ADMIN), timeout=60)


def start(lab: Lab) -> None:
    provision(lab)
    export(lab)
    start_server(lab)
    for site in lab.sites:
        lab.start(site, "bash", f"{KITS}/{site}/startup/sub_start.sh", "--once")
    admin = session(lab)
    wait_for("the sites", lambda: len(admin.get_connected_client_list()) == len(lab.sites))
    admin.submit_job(str(lab.dir / "sums"))
    admin.close()


def jobs(lab: Lab) -> str:
    admin = session(lab)
    try:
        return " ".join(job["status"] for job in admin.list_jobs())
    finally:
        admin.close()
