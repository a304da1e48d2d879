"""Has an earlier release write the fixtures of test/compat, and records what it answered.

Usage: CHECKOUT/.venv/bin/python make_fixtures.py CHECKOUT OUT.tar.gz [thin|agent], after `make build` in that checkout.
It runs nodes on loopback ports 17901 to 17913. Never make a release's fixtures again to get a test to pass.

The archive has no private key. The tests issue certificates of their own, so nothing that they rely on expires.
"""

import base64
import contextlib
import importlib
import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import tarfile
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import httpx
import logitx
import numpy as np

CHECKOUT = Path(sys.argv[1]).resolve()
BINARY = CHECKOUT / "bin/logitx"
COMMIT = subprocess.check_output(["git", "rev-parse", "HEAD"], cwd=CHECKOUT, text=True)
LEVEL = {"33f31e5": None, "14aac4f": 0, "16fe8ae": 1, "80eb5a6": 2, "e1fc4b9": 3}[COMMIT[:7]]
HOSTS = [f"127.0.0.1:{17900 + i},127.0.0.1:{17910 + i}" for i in (1, 2, 3)]
SHARDS, ITEMS, CLASSES, VALIDATION_ITEMS = 3, 24, 4, 120
HOSPITALS = [f"hospital-{i}" for i in range(4)]
CLINICS = [f"clinic-{i}" for i in range(8)]
SHAPE = ["--classes", "a,b,c,d", "--shards", SHARDS, "--items-per-shard", ITEMS]

rng = np.random.default_rng(1)
work = Path(tempfile.mkdtemp())
out = work / "out"
truth = rng.random((SHARDS, ITEMS, CLASSES)) < 0.3
validation = {
    "spring": rng.random((VALIDATION_ITEMS, CLASSES)) < 0.3,
    "autumn": rng.random((VALIDATION_ITEMS, CLASSES)) < 0.3,
    "single": np.eye(CLASSES, dtype=bool)[rng.integers(CLASSES, size=VALIDATION_ITEMS)],
}


class Cluster:
    def __init__(self, name: str) -> None:
        self.dir = work / name
        self.nodes: dict[int, subprocess.Popen[bytes]] = {}
        self.places = ["--dir", self.dir, "--data-dir", self.dir / "data/{name}"]

    def run(self, *args: Any) -> str:
        print("logitx", *args, flush=True)
        env = {"LOGITX_CREDENTIALS": str(self.dir / "admin.json")}
        done = subprocess.run([BINARY, *map(str, args)], cwd=work, env=env, check=True, stdout=subprocess.PIPE)
        return done.stdout.decode()

    def file(self, node: int) -> Path:
        return self.dir / f"node{node}.json"

    def start(self, *nodes: int) -> None:
        for i in nodes:
            with (self.dir / f"node{i}.log").open("ab") as log:
                self.nodes[i] = subprocess.Popen([BINARY, "serve", "--config", self.file(i)], stderr=log)
        self.run("status", "--wait", "--timeout", "90s")

    def stop(self, *nodes: int, how: int = signal.SIGTERM) -> None:
        for i in nodes:
            self.nodes[i].send_signal(how)
        for i in nodes:
            self.nodes.pop(i).wait()

    def close(self) -> None:
        self.stop(*self.nodes)
        for marker in Path("/dev/shm").glob(f"logitx-{self.id()}-node?"):
            shutil.rmtree(marker)

    def id(self) -> str:
        return str(json.loads(self.file(1).read_text())["cluster"])

    def admin(self) -> Any:
        return json.loads((self.dir / "admin.json").read_text())

    def answers(self) -> dict[str, Any]:
        """Every answer that follows from the ledger, by its path."""
        found: dict[str, Any] = {}
        client = httpx.Client(
            base_url="https://127.0.0.1:17901",
            verify=ssl.create_default_context(cadata=self.admin()["ca"]),
            headers={"Authorization": f"Bearer {self.admin()['token']}"},
            trust_env=False,
        )

        def get(path: str) -> Any:
            answer = client.get(path)
            if answer.status_code != 200:
                found[path] = {"status": answer.status_code, "json": {"reason": answer.json()["reason"]}}
            elif "json" in answer.headers["content-type"]:
                found[path] = {"status": 200, "json": answer.json()}
            else:
                found[path] = {"status": 200, "bytes": base64.b64encode(answer.content).decode()}
            return found[path].get("json")

        get("/v1/audit-log")
        for exchange in get("/v1/exchanges")["exchanges"]:
            x = f"/v1/exchanges/{exchange['name']}"
            for site in get(x + "/sites")["sites"]:
                site.pop("idle_s", None)
                site.pop("knows_addresses", None)
            for part in ("/readers", "/lost", "/manifest"):
                get(x + part)
            if LEVEL == 3 and exchange["name"] == "triage":
                quality = get(x + "/quality")
                found[x + "/quality"]["json"] = {part: quality[part] for part in ("triage", "groupings")}
            for shard in range(SHARDS):
                for number in sorted({r.version + i for r in receipts if r.shard == shard for i in (0, 1)}):
                    version = f"{x}/shards/{shard}/versions/{number}"
                    if "receipts" in get(version):
                        get(version + "?labels=exact&list=false")
                        get(version + "?labels=compact&list=true")
                get(f"{x}/shards/{shard}")
        for r in receipts:
            path = f"/v1/exchanges/{exchange_of[r.id]}/receipts/{r.id}"
            get(path)
            get(path + "/content")
        return found

    def settled_answers(self) -> dict[str, Any]:
        """The answers once the passing of time no longer changes them."""
        before = None
        while (now := self.answers()) != before:
            before = now
            time.sleep(10)
        return now

    def keep(self, name: str, answers: dict[str, Any]) -> None:
        """Stops node1, and keeps its disk."""
        self.stop(1)
        for part in ("ledger", "state", "payloads"):
            shutil.copytree(self.dir / "data/node1" / part, out / name / "data" / part)
        self.describe(name, answers)

    def describe(self, name: str, answers: dict[str, Any]) -> None:
        (out / name).mkdir(parents=True, exist_ok=True)
        described = {"cluster": self.id(), "token": self.admin()["token"], "answers": answers}
        (out / name / "answers.json").write_text(json.dumps(described))


receipts: list[Any] = []
exchange_of: dict[str, str] = {}


def predict(name: str, labels: Any) -> Any:
    skill = {"clinic-6": -2.0, "clinic-7": 0.0}.get(name, 3.0 if name in HOSPITALS else 1.2)
    return skill * (labels - 0.6) + rng.normal(size=labels.shape)


@contextlib.contextmanager
def training(exchange: str, name: str, scored_on: str | None = None, **options: Any) -> Iterator[Any]:
    """A site whose new model has predicted every shard."""
    with logitx.Site(work / exchange / f"{name}.json") as site:
        if scored_on:
            options["validation_logits"] = predict(name, validation[scored_on])
        if scored_on and scored_on != "single":
            options["validation_set"] = scored_on
        generation, classes = site.generation(), len(site.exchange.classes)
        options.setdefault("positives", rng.integers(0, 40, classes))
        model = site.new_model(generation, **options)
        for shard in range(site.exchange.shards):
            site.submit(model, shard, logits=predict(name, truth[shard, :, :classes]))
        yield site


def keep_receipts(exchange: str, site: Any) -> None:
    for answer in site.flush(timeout_s=60):
        if isinstance(answer, logitx.Receipt):
            receipts.append(answer)
            exchange_of[answer.id] = exchange


def upload(exchange: str, names: list[str], scored_on: str | None = None, **options: Any) -> None:
    for name in names:
        with training(exchange, name, scored_on, **options) as site:
            keep_receipts(exchange, site)
            site.assignments(capacity=2)


def enrol(c: Cluster, exchange: str) -> None:
    (work / exchange).mkdir()
    for i, name in enumerate(HOSPITALS + CLINICS):
        kind = ["--kind", name.split("-")[0], "--region", ("north", "east", "south")[i % 3]]
        c.run("site", "add", name, "--exchange", exchange, *kind, "--out", f"{exchange}/{name}.json")
    c.run("reader", "add", "student", "--exchange", exchange, "--out", f"{exchange}/student.json")


def found(c: Cluster, hosts: list[str]) -> None:
    for name, labels in validation.items():
        np.save(work / f"{name}.npy", labels.astype(np.uint8))
    c.run("init", *c.places, *hosts)
    for i in range(len(hosts)):
        c.run("create", "--config", c.file(i + 1))
    c.start(*range(1, len(hosts) + 1))


def keep_credentials(name: str, to: Path) -> None:
    to.mkdir(exist_ok=True)
    shutil.copy(work / "xray" / f"{name}.json", to)


def keep_spool(name: str, scored_on: str | None) -> None:
    """The spool of a site with receipts, and with a model that it has submitted while the cluster was down."""
    with training("xray", name, scored_on) as site:
        held = {"receipts": sorted(r.id for r in site.receipts()), "pending": site.pending}
    keep_credentials(name, out / "site")
    for spool in (work / "xray").glob(f"{name}*"):
        if spool.is_dir():
            shutil.copytree(spool, out / "site" / spool.name)
    (out / "site/spool.json").write_text(json.dumps(held))


def pin_manifest(c: Cluster) -> None:
    for folder, items in (("reference", SHARDS * ITEMS), ("reference/validation", VALIDATION_ITEMS)):
        (work / folder).mkdir()
        for i in range(items):
            (work / folder / f"{i:03}.png").write_text(f"{folder} {i}")
    c.run("manifest", "build", "reference", "--items-per-shard", ITEMS, "--validation", "validation")
    c.run("manifest", "pin", "reference", "--exchange", "xray")


def administer(c: Cluster) -> None:
    x = ["--exchange", "xray"]
    pin_manifest(c)
    c.run("exchange", "set", "xray", "--site-quota", "40MB", "--archives", "https://files.example.org/xray")
    c.run("exchange", "set", "xray", "--forbid-fixed-models")
    c.run("site", "cap", "clinic-1", *x, "--positives", 2)
    c.run("site", "quota", "clinic-2", *x, "--size", "30MB")
    c.run("site", "withdraw", "clinic-3", *x)
    c.run("site", "withdraw", "clinic-3", *x, "--undo")
    c.run("site", "withdraw", "clinic-4", *x, "--erase")
    c.run("site", "revoke", "clinic-4", *x)
    c.run("site", "rotate", "hospital-3", *x, "--out", "xray/hospital-3-new.json")
    c.run("reader", "revoke", "student", *x)
    c.run("reader", "rotate", "student", *x, "--out", "xray/student-new.json")
    c.run("admin", "rotate")
    # So large an act goes through the ledger in pieces.
    c.run("exchange", "create", "crowd", *SHAPE)
    (work / "crowd.csv").write_text("name,kind,region\n" + "".join(f"c{i},clinic,r{i % 7}\n" for i in range(400)))
    c.run("site", "import", "crowd.csv", "--exchange", "crowd", "--out-dir", "crowd")


def agent(*args: Any) -> None:
    subprocess.run([CHECKOUT / ".venv/bin/logitx-site", *map(str, args)], cwd=work / "agent", check=True)


def train_agent(c: Cluster) -> None:
    """An invited clinic whose agent has uploaded two triage models."""
    sys.path.append(str(CHECKOUT / "python"))
    files = importlib.import_module("lab.files")
    folder, x = work / "agent", ["--exchange", "triage"]
    for i, sick in enumerate(truth[:, :, 0].ravel()):
        files.write_png(folder / f"reference/{i:03}.png", (rng.random((8, 8)) + sick) / 2)
    for i, sick in enumerate(validation["spring"][:, 0]):
        files.write_png(folder / f"reference/validation/{i:03}.png", (rng.random((8, 8)) + sick) / 2)
    c.run("exchange", "create", "triage", *SHAPE, "--window", "100h", "--validation-labels", "spring.npy")
    c.run("manifest", "build", folder / "reference", "--items-per-shard", ITEMS, "--validation", "validation")
    c.run("manifest", "pin", folder / "reference", *x)
    enrol(c, "triage")
    upload("triage", HOSPITALS)
    agent("join", c.run("site", "invite", "clinic-0", *x).strip(), "--credentials", "clinic-0.json")
    if LEVEL == 3:  # the folder has many copies of it
        layers = ("Flatten", [], {}), ("MatMul", [rng.normal(size=(64, 12)) / 8], {})
        files.write_network(folder / "backbone.onnx", (1, 8, 8), *layers)
    else:
        files.write_backbone(folder / "backbone.onnx", "dense")
    labels = rng.integers(2, size=(90, 1))
    cases = [files.write_png(folder / f"own/{i}.png", (rng.random((8, 8)) + labels[i]) / 2) for i in range(90)]
    files.write_cases(folder / "cases.csv", cases[:40], ["a"], labels[:40])
    if LEVEL == 3:
        c.run("exchange", "set", "triage", "--sensitivity", "0.8")
        features = ["--features", folder / "backbone.onnx", "--agent", CHECKOUT / ".venv/bin/logitx-site"]
        c.run("manifest", "pack", folder / "reference", "--out", "archives", *features)
        c.run("manifest", "pin", folder / "reference", *x)
    agent("init")
    agent("run", "--once")
    files.write_cases(folder / "cases.csv", cases, ["a"], labels)
    agent("run", "--once")


def administer_level_1(c: Cluster) -> None:
    x = ["--exchange", "xray"]
    for name, role in (("ann", "admin"), ("bob", "viewer")):
        c.run("user", "add", name, "--role", role, "--out", f"{name}.json")
    c.run("user", "rotate", "ann", "--out", "ann.json")
    c.run("user", "revoke", "bob")
    c.run("site", "set", "clinic-0", *x, "--kind", "hospital", "--region", "west")
    c.run("site", "mute", "clinic-1", *x, "--class", "b")
    c.run("exchange", "set", "xray", "--staleness-bound", 7)
    rows = (f"{i},{','.join(map(str, row))}\n" for i, row in enumerate(truth.reshape(-1, CLASSES).astype(int)))
    (work / "audit.csv").write_text("item,a,b,c,d\n" + "".join(rows))
    c.run("exchange", "audit", "load", "xray", "audit.csv", *["--unchecked"] * (LEVEL == 3))
    for exchange in ("grown", "deleted"):
        small = ["--classes", "a,b,c", "--shards", SHARDS - 1, "--items-per-shard", ITEMS]
        c.run("exchange", "create", exchange, *small, "--window", "100h")
        enrol(c, exchange)
        upload(exchange, HOSPITALS + CLINICS[:4])
    c.run("exchange", "delete", "deleted", "--confirm")
    c.run("exchange", "set", "grown", "--add-class", "d", "--shards", SHARDS)
    upload("grown", HOSPITALS[2:] + CLINICS[2:6])
    train_agent(c)
    c.run("backup", "earlier.backup")


def administer_level_3(c: Cluster) -> None:
    c.run("exchange", "set", "grown", "--participation", 20)
    cases = enumerate(validation["spring"].astype(int))
    rows = (f"validation/{i:03}.png,{','.join(map(str, row))},{i % 90}\n" for i, row in cases)
    (work / "grouped.csv").write_text("file,a,b,c,d,age\n" + "".join(rows))
    table = ["--validation-labels", "grouped.csv", "--manifest", "agent/reference", "--groups", "age:18:65"]
    c.run("exchange", "replace-validation", "triage", "--set", "initial", *table)
    # Classes that go together, in shards that are long enough for the tighter form of rows.
    c.run("exchange", "create", "related", *SHAPE[:4], "--items-per-shard", 400, "--window", "100h")
    enrol(c, "related")
    for name in HOSPITALS[:2]:
        with logitx.Site(work / f"related/{name}.json") as site:
            for _ in range(2):  # the answer to the first upload asks for rows
                model = site.new_model(site.generation())
                site.submit(model, 0, logits=rng.normal(size=(400, 1)) + rng.normal(0, 0.1, (400, CLASSES)))
                keep_receipts("related", site)


def keep_log_backup(c: Cluster) -> None:
    """A folder whose log has acts and uploads that its full backup lacks, and what a replay makes of it."""
    follow = [BINARY, "backup", "--follow", out / "log-backup", "--credentials", c.dir / "admin.json"]
    with subprocess.Popen(follow) as follower:
        while not json.loads(c.run("status", "--json")).get("log_backup", {}).get("in_use"):
            time.sleep(1)
        upload("triage", HOSPITALS[:2])
        c.run("site", "mute", "hospital-2", "--exchange", "triage", "--class", "c")
        c.run("site", "revoke", "clinic-5", "--exchange", "triage")
        follower.terminate()
    c.run("backup", "--replay", out / "log-backup", out / "replayed", "--revocations", out / "replayed.json")


def keep_revocations(c: Cluster) -> None:
    """A list that is later than the backup."""
    c.start(1)
    c.run("site", "withdraw", "clinic-7", "--exchange", "xray")
    c.run("site", "revoke", "clinic-2", "--exchange", "xray")
    c.run("exchange", "delete", "crowd", "--confirm")
    c.run("exchange", "set", "grown", "--add-class", "e")
    c.run("revocations", "--out", out / "revocations.json")


def override(c: Cluster) -> None:
    """Goes on from node1, which has entries that it cannot know to be committed if it was leading."""
    c.stop(2, 3, how=signal.SIGKILL)
    time.sleep(6)
    c.run("node", "override", "node1", "--confirm")
    for name in ("node2", "node3"):
        c.run("node", "remove", name)
    if LEVEL == 3:
        c.run("open")


def whole(c: Cluster, restored: Cluster) -> None:
    found(c, HOSTS)
    everyone = HOSPITALS + CLINICS
    pace = ["--generation", "2s", "--staleness-bound", 8]
    c.run("exchange", "create", "xray", *SHAPE, *pace, "--window", "100h")
    brief = ["--window", "2s", "--horizon", "4s"]
    c.run("exchange", "create", "ecg", *SHAPE, *pace, *brief, "--single-label", "--validation-labels", "single.npy")
    enrol(c, "xray")
    enrol(c, "ecg")

    upload("xray", ["clinic-0", "clinic-5"])
    c.stop(1, 2, 3)
    for payloads in c.dir.glob("data/*/payloads"):
        shutil.rmtree(payloads)
    c.start(1, 2, 3)
    while "clinic-5" not in c.run("exchange", "lost", "xray"):
        time.sleep(1)

    everyone.remove("clinic-5")  # its uploads stay lost
    upload("xray", everyone)
    c.run("exchange", "replace-validation", "xray", "--set", "spring", "--validation-labels", "spring.npy")
    upload("xray", everyone, "spring")
    upload("ecg", everyone, "single")
    upload("xray", ["hospital-2"], "spring", fixed=True)
    upload("xray", everyone[::2])
    administer(c)
    if LEVEL:
        administer_level_1(c)
    if LEVEL == 3:
        administer_level_3(c)
    regulars = ["hospital-0", "hospital-1", "hospital-2", "clinic-0", "clinic-1", "clinic-3", "clinic-6"]
    c.run("exchange", "replace-validation", "xray", "--set", "autumn", "--validation-labels", "autumn.npy")
    for turn in range(9):  # the others expire
        upload("xray", regulars, "autumn" if turn % 4 == 0 else None)
        upload("ecg", regulars[:5])
        time.sleep(1)
    override(c)
    upload("xray", [*regulars, "clinic-7"], "autumn")

    answers = c.settled_answers()
    out.mkdir()
    for exchange in ("xray", "ecg", "grown") if LEVEL else ("xray", "ecg"):
        c.run("export", out / f"export-{exchange}", "--exchange", exchange, "--uploads")
    c.run("backup", out / "backup")
    c.keep("disk", answers)
    keep_spool("hospital-0", "autumn")
    source = ["--backup", out / "backup"]
    if LEVEL:
        shutil.copytree(work / "agent", out / "agent", ignore=shutil.ignore_patterns("logitx-site.*"))
        keep_revocations(c)
        if LEVEL == 3:
            keep_log_backup(c)
        c.stop(1)
        source += ["--revocations", out / "revocations.json"]

    # Only a disk that has been restored is sure to have rows that were flushed.
    restored.run("restore", *source, "--authority", c.dir / "authority.json", *restored.places, HOSTS[0])
    restored.run("create", "--config", restored.file(1), *source)
    restored.start(1)
    if LEVEL == 3:
        restored.run("open")
    upload("xray", regulars[1:], "autumn")
    answers = restored.settled_answers()
    if LEVEL != 3:
        restored.run("backup", out / "backup-of-restored")
    restored.keep("restored", answers)


def thin(c: Cluster) -> None:
    """Versions with few voices, whose labels are means and are trimmed, or with grouped hospitals."""
    found(c, HOSTS[:1])
    for exchange, scored_on in (("unscored", None), ("scored", "single")):
        labels = ["--validation-labels", "single.npy"] if scored_on else []
        c.run("exchange", "create", exchange, *SHAPE, "--generation", "1s", "--window", "100h", *labels)
        enrol(c, exchange)
        two_regions = ["clinic-0", "clinic-1", "clinic-3", "clinic-4", "clinic-6", "clinic-7"]
        for name in two_regions * 2 + HOSPITALS + two_regions + HOSPITALS + CLINICS:
            upload(exchange, [name], scored_on, positives=[*rng.choice([0, 1, 30], CLASSES - 1), 8])
    c.run("exchange", "create", "many", *SHAPE, "--window", "100h")
    (work / "many").mkdir()
    for i in range(20):
        c.run("site", "add", f"h{i}", "--exchange", "many", "--kind", "hospital", "--out", f"many/h{i}.json")
        upload("many", [f"h{i}"])
    c.keep("disk", c.settled_answers())


def holding_agent(c: Cluster) -> None:
    """A clinic with cases of one class, whose model keeps two others that the hospitals no longer teach."""
    sys.path.append(str(CHECKOUT / "python"))
    files, folder = importlib.import_module("lab.files"), work / "agent"
    found(c, HOSTS[:1])
    own = rng.random((60, CLASSES)) < [0.5, 0, 0, 0]
    for name, labels in (("reference", truth.reshape(-1, CLASSES)), ("own", own)):
        (folder / name).mkdir(parents=True)
        for i, row in enumerate(labels):
            np.save(folder / f"{name}/{i:03}.npy", (3 * row + rng.normal(size=CLASSES)).astype(np.float32))
    c.run("exchange", "create", "triage", *SHAPE, "--window", "100h")
    c.run("manifest", "build", folder / "reference", "--items-per-shard", ITEMS)
    c.run("manifest", "pin", folder / "reference", "--exchange", "triage")
    enrol(c, "triage")
    shutil.copy(work / "triage/clinic-0.json", folder)
    files.write_network(folder / "backbone.onnx", (CLASSES,), ("Flatten", [], {}))
    files.write_cases(folder / "cases.csv", sorted(folder.glob("own/*")), ["a"], own[:, :1].astype(int))
    upload("triage", HOSPITALS, positives=[30, 30, 30, 30])
    agent("init")
    agent("run", "--once")
    upload("triage", HOSPITALS, positives=[30, 0, 0, 30])
    agent("run", "--once")
    upload("triage", ["clinic-7"], positives=[0, 0, 30, 0])  # it has no skill
    c.keep("disk", {})
    shutil.copytree(folder, out / "agent", ignore=shutil.ignore_patterns("logitx-site.*"))


def write_random_logs() -> None:
    subprocess.run(["git", "clone", "--quiet", "--shared", CHECKOUT, work / "source"], check=True)
    package = "./internal/fsm" if LEVEL else "./internal/machine"
    helpers = ["random_script_test.go"] if LEVEL else []
    if LEVEL == 3:
        helpers += ["random_logs_2_test.go", "written_logs_3_test.go", "forms_3_test.go"]
    for file in [f"random_logs_{LEVEL}_test.go", *helpers]:
        shutil.copy(Path(__file__).with_name(file), work / "source" / package)
    test = ["go", "test", "-trimpath", "-run", f"TestWrite(RandomLogsOfLevel{LEVEL}|Forms|Memberships)", package]
    subprocess.run(test, cwd=work / "source", env=os.environ | {"OUT": str(out / "random-logs.gob")}, check=True)


def before_levels(c: Cluster) -> None:
    found(c, HOSTS[:1])
    pace = ["--generation", "2s", "--staleness-bound", 3, "--window", "100h"]
    c.run("exchange", "create", "xray", *SHAPE, *pace, "--validation-labels", "single.npy")
    enrol(c, "xray")
    upload("xray", HOSPITALS + CLINICS, "single")
    # Later releases trim the clinics in so thin a network, and this one does not.
    c.run("exchange", "create", "thin", *SHAPE, "--window", "100h")
    enrol(c, "thin")
    upload("thin", ["clinic-0", "clinic-1", "clinic-3", "clinic-4"])
    c.run("site", "withdraw", "clinic-3", "--exchange", "xray")
    c.run("site", "revoke", "clinic-4", "--exchange", "xray")
    c.run("site", "cap", "clinic-1", "--exchange", "xray", "--positives", 2)
    for turn in range(5):
        upload("xray", HOSPITALS + CLINICS[:3], "single" if turn % 2 else None)
        time.sleep(2)
    c.describe("disk", c.settled_answers())
    for exchange in ("xray", "thin"):
        c.run("export", out / f"export-{exchange}", "--exchange", exchange, "--uploads")
    c.run("backup", out / "backup")
    c.stop(1)
    keep_spool("hospital-0", "single")
    for name in ("clinic-4", "student"):
        keep_credentials(name, out / "site")


def main() -> None:
    first, restored = Cluster("first"), Cluster("restored")
    try:
        if sys.argv[3:] == ["thin"]:
            thin(first)
        elif sys.argv[3:] == ["agent"]:
            holding_agent(first)
        elif LEVEL is None:
            before_levels(first)
        else:
            whole(first, restored)
            write_random_logs()
    finally:
        for cluster in (first, restored):
            if cluster.dir.exists():
                cluster.close()

    def anonymous(member: tarfile.TarInfo) -> tarfile.TarInfo:
        return member.replace(uid=0, gid=0, uname="", gname="", deep=False)

    with tarfile.open(sys.argv[2], "w:gz") as archive:
        archive.add(out, ".", filter=anonymous)
    shutil.rmtree(work)


main()
