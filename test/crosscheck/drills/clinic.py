"""The site agent, as docs/guides/clinic.md and docs/reference/agent.md describe it."""

import re
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import onnx
import onnxruntime
from PIL import Image

from rig import NODES, await_true

X, SHARDS, ITEMS, SIDE = "/v1/exchanges/x", 4, 100, 8
AGENT = Path(sys.executable).with_name("logitx-site")
MODEL = """
import time, numpy as np
from PIL import Image
def predict(paths):
    time.sleep({wait})
    with open("predicted", "a") as log:
        log.write("x" * len(paths))
    return np.array([np.asarray(Image.open(p))[0, :2] for p in paths]) / 32 - 4 + {shift}
"""


def draw(folder, count, random):
    """Writes images, and gives their labels: whether each of the first two pixels is bright."""
    folder.mkdir(parents=True)
    pixels = random.integers(256, size=(count, SIDE, SIDE), dtype=np.uint8)
    for i, image in enumerate(pixels):
        Image.fromarray(image).save(folder / f"{i:04}.png")
    return (pixels[:, 0, :2] > 127).astype(int)


class Box:
    """One clinic's folder."""

    def __init__(self, rig, name, kind="clinic"):
        self.rig, self.name, self.folder = rig, name, rig.folder / name
        self.folder.mkdir()
        shutil.move(rig.enrol(name, "x", kind), self.folder)

    def function(self, shift=0, wait=0, settings='archives = "../archives"\n'):
        (self.folder / "model.py").write_text(MODEL.format(shift=shift, wait=wait))
        (self.folder / "site.toml").write_text(
            f'credentials = "{self.name}.json"\nreference = "reference"\n{settings}'
            '[model]\npython = "model.py:predict"\nclasses = ["c0", "c1"]\n'
        )
        return self

    def start(self, *words, under=()):
        with (self.rig.folder / f"{self.name}.log").open("a") as log:
            process = subprocess.Popen([*under, AGENT, *words], cwd=self.folder, stdout=log, stderr=log)
        self.rig.cleanup.callback(process.kill)
        return process

    def run(self, *words, under=()):
        return self.start(*words, under=under).wait(150)

    def listed(self, shards=SHARDS):
        """Gives the site's revision in each shard that lists it."""
        lists = [self.rig.ask(f"{X}/shards/{shard}?list=true").get("receipts", []) for shard in range(shards)]
        return [receipt["revision"] for receipts in lists for receipt in receipts if receipt["site"] == self.name]


def publish(rig, random):
    rig.exchange("x", 2, SHARDS, ITEMS)
    return pin(rig, random, SHARDS, ITEMS)


def pin(rig, random, shards, items):
    reference = rig.folder / "reference"
    draw(reference, shards * items, random)
    for words in (
        ["build", reference, "--items-per-shard", str(items)],
        ["pack", reference, "--out", rig.folder / "archives"],
    ):
        subprocess.run([rig.binary, "manifest", *words], check=True, capture_output=True)
    rig.command("manifest", "pin", reference, "--exchange", "x")
    return reference


def clinic(rig):
    random = np.random.default_rng(6)
    reference = publish(rig, random)
    turns(rig)
    damaged(rig, reference)
    guide(rig, random)


def turns(rig):
    box = Box(rig, "plain", "hospital").function(wait=0.3)
    rig.expect(box.run("check") == 0 and not box.listed(), "N1 check passes, and uploads nothing")
    predicted = box.folder / "predicted"
    predicted.write_text("")
    for how, items in ((signal.SIGINT, 50), (signal.SIGKILL, 250)):
        agent = box.start("run", "--once")
        await_true(lambda items=items: predicted.stat().st_size >= items, 60)
        agent.send_signal(how)
        rig.expect(agent.wait() != 0, f"N1 a turn that {how.name} cuts short does not exit with 0")
    leader = rig.leader()
    rig.stop([leader])
    status, first = box.run("run", "--once"), box.listed()
    rig.start([leader])
    rig.expect(status == 0 and len(first) == SHARDS, "N1 a whole turn exits with 0, and every shard has a receipt")
    again = predicted.stat().st_size - SHARDS * ITEMS
    rig.expect(again <= 2 * 16, "K2 each interruption costs at most 16 items", again)
    rig.expect(box.run("run", "--once") == 0 and box.listed() == first, "N3 the same files are the same revision")
    box.function(shift=1)
    rig.stop(list(NODES))
    rig.expect(box.run("run", "--once") != 0, "N1 a turn with no cluster does not exit with 0")
    rig.start(NODES)
    rig.await_health()
    status, second = box.run("run", "--once"), box.listed()
    rig.expect(
        status == 0 and len(second) == SHARDS and min(second) > max(first), "N3 changed files are a new revision"
    )
    rig.expect(box.run("status") == 0, "N1 status then finds nothing wrong")


def damaged(rig, reference):
    box = Box(rig, "damaged").function(settings="")
    shutil.copytree(reference, box.folder / "reference")
    for i in [*range(11), *range(ITEMS, ITEMS + 10)]:
        shutil.copy(reference / "0399.png", box.folder / "reference" / f"{i:04}.png")
    status, listed = box.run("run", "--once"), box.listed()
    spoilt = [r["site"] for r in rig.ask(f"{X}/shards/0?list=true")["receipts"]]
    held_back = status != 0 and len(listed) == SHARDS - 1 and box.name not in spoilt
    rig.expect(held_back, "N2 Y10 only the shard with over a tenth of wrong items is held back", (status, len(listed)))
    box.function()
    rig.expect(box.run("run", "--once") == 0 and len(box.listed()) == SHARDS, "N2 damaged items are fetched again")


def equip(box, random):
    """Gives a clinic a backbone whose features are the pixels, and labelled cases."""
    helper, real = onnx.helper, onnx.TensorProto.FLOAT
    shapes = (("in", ["n", 1, SIDE, SIDE]), ("out", ["n", SIDE**2]))
    ends = [[helper.make_tensor_value_info(name, real, shape)] for name, shape in shapes]
    graph = helper.make_graph([helper.make_node("Flatten", ["in"], ["out"])], "backbone", *ends)
    onnx.save(
        helper.make_model(graph, opset_imports=[helper.make_opsetid("", 17)], ir_version=8),
        box.folder / "backbone.onnx",
    )
    rows = [f"images/{i:04}.png,{i},{a},{b}\n" for i, (a, b) in enumerate(draw(box.folder / "images", 240, random))]
    (box.folder / "cases.csv").write_text("file,patient,c0,c1\n" + "".join(rows))
    return box


def learner(rig):
    """A clinic learns alone, and then beside three hospitals whose labels are the opposite of the truth."""
    random = np.random.default_rng(8)
    reference = publish(rig, random)
    box = equip(Box(rig, "learner"), random)
    box.run("init", "--archives", rig.folder / "archives")
    settings = box.folder / "site.toml"
    settings.write_text('every = "1s"\n' + settings.read_text())
    pixels = np.array([np.asarray(Image.open(path)) for path in sorted(reference.glob("*.png"))])
    truth = pixels[:, 0, :2] > 127

    def accuracy():
        status = box.run("run", "--once")
        session = onnxruntime.InferenceSession(box.folder / "triage.onnx")
        (logits,) = session.run(["logits"], {session.get_inputs()[0].name: pixels[:, None].astype(np.float32) / 255})
        return status, float(((logits > 0) == truth).mean())

    alone = accuracy()
    for k in range(3):
        rig.upload(rig.site(f"h{k}", "x", "hospital"), dict(enumerate(np.split(4 - 8.0 * truth, SHARDS))))
    misled = accuracy()
    rig.expect(
        alone[0] == misled[0] == 0 and misled[1] >= alone[1] - 0.02 > 0.7,
        "N4 a bad consensus does not spoil the export",
        (alone, misled),
    )

    tight = Box(rig, "tight").function(settings='archives = "../archives"\ndisk = "1MB"\n')
    status = tight.run("run", "--once")
    used = sum(path.stat().st_size for path in tight.folder.rglob("*") if path.is_file())
    rig.expect(
        used <= 1e6,
        "N6 the agent keeps within its disk",
        f"{used} bytes, status {status}, {len(tight.listed())} shards",
    )


def guide(rig, random):
    for name, flags in (("learner", []), ("quiet", ["--receive-only"])):
        box = equip(Box(rig, name), random)
        trace = box.folder / "trace"
        steps = [box.run("init", "--archives", rig.folder / "archives", *flags), box.run("check")]
        steps.append(
            box.run(
                "run",
                "--once",
                under=["strace", "-f", "--seccomp-bpf", "-e", "trace=connect,listen,sendto", "-o", trace],
            )
        )
        steps.append(box.run("status"))
        rig.expect(
            steps == [0] * 4 and (box.folder / "triage.onnx").exists(), f"K1 the guide's steps work for {name}", steps
        )
        calls = trace.read_text()
        ports = {int(port) for port in re.findall(r"sin6?_port=htons\((\d+)\)", calls)}
        rig.expect(
            ports and ports <= set(rig.ports) and "listen(" not in calls, "S1 it connects only to the nodes", ports
        )
        rig.expect(
            len(box.listed()) == (0 if flags else SHARDS), f"N5 {name} uploads only if it may", len(box.listed())
        )
