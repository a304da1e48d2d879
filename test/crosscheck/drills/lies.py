"""A drill in which Python sites lie while the leader is killed."""

import threading

import numpy as np

from rig import await_true

X = "/v1/exchanges/x"
CLASSES, SHARDS, ITEMS, VALIDATION_ITEMS = 5, 6, 500, 1500
NAMED_S = 10  # promised
HARM = 0.01  # of AUROC; our own reading of "one site cannot ruin it"


def auroc(scores, labels):
    means = []
    for column, truth in zip(scores.T, labels.T, strict=True):
        positive = column[truth][:, None]
        negative = column[~truth][None, :]
        means.append((positive > negative).mean() + (positive == negative).mean() / 2)
    return float(np.mean(means))


class World:
    """Items whose labels follow from a signal. Models see it through noise that is partly their own."""

    def __init__(self, random, items):
        signal = random.normal(size=(items, CLASSES))
        self.labels = random.random((items, CLASSES)) < 1 / (1 + np.exp(2 - 1.5 * signal))
        self.visible = signal + 0.5 * random.normal(size=signal.shape)

    def predict(self, random):
        return self.visible + 0.5 * random.normal(size=self.visible.shape) - 2


LIES = {
    "inverted": lambda logits, random: -4 - logits,
    "shuffled": lambda logits, random: random.permutation(logits),
    "extreme": lambda logits, random: np.where(logits > -2, -15.0, 15.0),
}


class Player(threading.Thread):
    """A site that uploads a new model every few seconds. Its validation predictions are always honest."""

    def __init__(self, rig, name, kind, reference, validation, seed):
        super().__init__(name=name, daemon=True)
        self.rig = rig
        self.site = rig.site(name, "x", kind)
        self.reference = reference
        self.validation = validation
        self.random = np.random.default_rng(seed)
        self.shift = 2.0 if seed % 3 == 0 else 0.0  # as training with pos_weight does
        self.lie = None
        self.lying = threading.Event()
        self.done = threading.Event()

    def run(self):
        while not self.done.wait(self.random.uniform(2, 4)):
            lie = self.lie
            logits = np.split(self.reference.predict(self.random), SHARDS)
            told = {shard: (lie(rows, self.random) if lie else rows) + self.shift for shard, rows in enumerate(logits)}
            if lie:
                self.lying.set()
            self.rig.upload(self.site, told, validation_logits=self.validation.predict(self.random) + self.shift)


def liar(rig):
    """One site after another lies. The leader is killed while its first lying model is sent, or just after."""
    random = np.random.default_rng(4)
    reference = World(random, SHARDS * ITEMS)
    validation = World(random, VALIDATION_ITEMS)
    labels_file = rig.folder / "labels.npy"
    np.save(labels_file, validation.labels.astype(np.uint8))
    rig.exchange("x", CLASSES, SHARDS, ITEMS, "--validation-labels", labels_file, "--generation", "5s")
    kinds = ["hospital"] * 8 + ["clinic"] * 8
    players = [Player(rig, f"{kind}-{i}", kind, reference, validation, i) for i, kind in enumerate(kinds)]
    for player in players:
        player.start()
    ever_named = set()

    def named():
        names = {site["name"] for site in rig.ask(f"{X}/quality").get("sites", []) if site["warning_kinds"]}
        ever_named.update(names)
        return names

    def consensus():
        rows = [np.array(rig.ask(f"{X}/shards/{shard}")["labels"]).T for shard in range(SHARDS)]
        return auroc(np.concatenate(rows), reference.labels)

    rig.expect(await_true(named, 15) is None, "no honest site is named, shifted or not", ever_named)
    honest = consensus()
    single = auroc(reference.predict(random), reference.labels)
    rig.expect(honest > single, "the consensus is better than one site", f"{honest:.4f} against {single:.4f}")
    shown = rig.ask(f"{X}/quality")["validation_auroc"]
    rig.expect(abs(shown - honest) < 0.03, "the operator sees about that AUROC", f"{shown:.4f}")

    rounds = [
        (1, "inverted", 0),
        (9, "shuffled", 0.05),
        (2, "shuffled", 0.2),
        (10, "extreme", 0.1),
        (3, "extreme", 0.5),
    ]
    for index, lie, kill_after_s in rounds:
        player = players[index]
        leader = rig.leader()
        ever_named.clear()
        player.lie = LIES[lie]
        player.lying.wait()
        killer = threading.Timer(kill_after_s, rig.stop, [[leader]])
        killer.start()
        what = f"{player.name}, {lie}, with the leader killed after {kill_after_s} s"
        rig.expect_within(NAMED_S, f"{what}: is named within 10 s", lambda name=player.name: name in named())
        killer.join()
        await_true(lambda: rig.ask(f"{X}/generation"), NAMED_S)
        rig.expect(bool(player.site.standing().warnings), f"{what}: is told")
        harmed = consensus()
        rig.expect(harmed > honest - HARM, f"{what}: does not ruin the labels", f"{harmed - honest:+.4f}")
        rig.start([leader])
        if index == rounds[-1][0]:
            player.done.set()
            player.join()
            rig.command("site", "withdraw", player.name, "--exchange", "x")
            lists = [rig.ask(f"{X}/shards/{shard}?list=true")["receipts"] for shard in range(SHARDS)]
            rig.expect(
                all(line["site"] != player.name for lines in lists for line in lines),
                "a withdrawal takes it out at once",
            )
        player.lie = None
        rig.expect_within(
            30, f"{what}: the warning goes with the uploads", lambda: rig.ask(f"{X}/quality") and not named()
        )
        rig.expect(ever_named <= {player.name}, f"{what}: nobody else is named", ever_named)
        rig.await_health()
    for player in players:
        player.done.set()
    for player in players:
        player.join()
    rig.expect(rig.command("verify", check=False).returncode == 0, "every shard's labels can be recomputed")
