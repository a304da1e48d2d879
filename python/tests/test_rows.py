"""A site sends the form that nodes store once a node has asked, and never pays with a refusal or a slow link."""

import struct
import zlib
from collections.abc import Iterator
from dataclasses import replace
from itertools import count
from pathlib import Path
from types import SimpleNamespace

import httpx
import numpy as np
import pytest
from steps import drain, outcomes

import logitx
from lab.cluster import Cluster
from lab.proxy import Forward, Proxy
from logitx import _encodings, _frames, _rows
from logitx._backlog import Upload
from logitx._encodings import Encodings
from logitx._values import Values

SHARDS, CLASSES, ITEMS = 16, 6, 203


def related(seed: int, correlation: float, stride: int = 1, shape: tuple[int, int] = (CLASSES, ITEMS)) -> Values:
    random = np.random.default_rng(seed)
    common = random.normal(size=shape[1]) * random.choice([-1, 1], (shape[0], 1))
    values = -20 + 9 * (correlation**0.5 * common + (1 - correlation) ** 0.5 * random.normal(size=shape))
    return np.asarray(np.rint(values / stride) * stride, np.int8)


def decode(rows: bytes, classes: int, items: int) -> list[list[int]]:
    """Follows docs/reference/api.md bit by bit, and asserts that the rows are canonical."""
    padded, values = -(-items // 8) * 8, list[list[int]]()
    for _ in range(classes):
        centre, step, (terms, width) = rows[0], rows[1], divmod(rows[2], 16)
        own, rows = list(struct.iter_unpack("Bb", rows[3 : 3 + 2 * terms])), rows[3 + 2 * terms :]
        held, at = [centre] * padded, 0
        if step < 8:
            bits, at = np.unpackbits(np.frombuffer(rows, np.uint8), bitorder="little").tolist(), width * padded
            for i in range(padded):
                quotient = bits.index(1, at) - at
                at += quotient + 1
                number = quotient << width | sum(bits[plane * padded + i] << plane for plane in range(width))
                assert number << step < 256
                held[i] += (number >> 1 ^ -(number & 1)) << step
            assert not any(bits[at : at + -at % 8])
        assert len(set(held[items - 1 :])) == 1
        assert step + width < 8 or (step, width, terms) == (8, 0, 0)
        predicted = (sum(factor * values[-back][i] for back, factor in own) >> 5 >> step << step for i in range(items))
        values.append([(a + b + 128) % 256 - 128 for a, b in zip(held, predicted, strict=False)])
        rows = rows[-(-at // 8) :]
    assert not rows
    return values


@pytest.mark.parametrize("seed", range(40))
def test_rows_of_every_kind_are_as_described(seed: int) -> None:
    random = np.random.default_rng(seed)
    shape = int(random.choice([1, 2, 7, 70])), int(random.choice([1, 8, 61, 130]))
    kinds = [related(seed, correlation, 1 << seed % 4, shape) for correlation in (0.9, 1, 0)]
    kinds += [random.integers(-128, 128, shape, np.int8), random.choice(np.array([-128, 127], np.int8), shape)]
    kinds += [np.full(shape, seed - 128, np.int8), np.where(random.random(shape) < 0.02, 127, -128).astype(np.int8)]
    uploads = np.stack([kinds[seed % len(kinds)], *kinds])
    for values, rows in zip(uploads, _rows.encode(uploads, _rows.choose_terms(uploads[:1])), strict=True):
        assert decode(rows, *shape) == values.tolist()


def spooled(values: Values) -> Upload:
    positives = bytes([3] * len(values))
    body = _frames.with_checksum(positives, _frames.pack(values, 1))
    digest = _frames.digest(1, positives, values)
    return Upload(1, 1, 0, 1, 1, digest, None, None, False, body, 1, 0, 0, False, len(values))


def test_rows_go_only_where_they_are_asked_for_and_cost_a_slow_link_nothing() -> None:
    encodings = Encodings()
    tight, loose = (spooled(related(1, correlation, shape=(14, 500))) for correlation in (0.8, 0))
    certain = spooled(np.where(related(1, 0) > -20, 127, -128).astype(np.int8))

    def forms(node: str = "new") -> list[int]:
        return [encodings.frames(node, [upload])[0][1] for upload in (tight, loose, certain)]

    encodings.hear("old", {})
    encodings.hear("new", {"Logitx-Rows": "1"})
    assert forms("old") == forms("unheard of") == [_frames.PACKED] * 3
    encodings.delivered(32_000, 1.0)
    assert forms() == [_frames.ROWS, _frames.PACKED, _frames.PACKED]
    assert len(encodings.frames("new", [tight])[0]) < 0.9 * len(tight.body)
    encodings.delivered(32_000, 0.01)
    assert forms() == [_frames.ROWS, _frames.ROWS, _frames.PACKED]


def test_a_site_whose_processor_is_its_limit_sends_the_rest_packed(monkeypatch: pytest.MonkeyPatch) -> None:
    now_s, spent_s = [0.0], count(step=0.04)
    monkeypatch.setattr(_encodings, "_clock", SimpleNamespace(now=lambda: now_s[0]))
    monkeypatch.setattr(_encodings, "time", SimpleNamespace(thread_time=lambda: next(spent_s)))
    encodings, upload = Encodings(), spooled(related(1, 0.8))
    encodings.hear("new", {"Logitx-Rows": "1"})
    assert [encodings.frames("new", [upload])[0][1] for _ in range(5)] == [_frames.ROWS] * 3 + [_frames.PACKED] * 2
    now_s[0] += 1
    assert encodings.frames("new", [upload])[0][1] == _frames.ROWS


def test_a_damaged_upload_gets_no_new_checksum() -> None:
    encodings, sound = Encodings(), spooled(related(1, 0.8))
    encodings.hear("new", {"Logitx-Rows": "1"})
    flipped = bytes([sound.body[0] ^ 1]) + sound.body[1:]
    damaged = [replace(sound, body=flipped), replace(sound, body=_frames.with_checksum(b"", sound.body[:-40]))]
    *sent, last = encodings.frames("new", [*damaged, sound])
    assert [frame[28:] for frame in sent] == [upload.body for upload in damaged]
    assert last[1] == _frames.ROWS


def frames_in(body: bytes) -> Iterator[bytes]:
    while body:
        size = 32 + int.from_bytes(body[20:24], "little")
        yield body[:size]
        body = body[size:]


def hand_in_a_pass(cluster: Cluster, folder: Path) -> None:
    exchange = cluster.exchange(shards=SHARDS, classes=CLASSES, items=ITEMS)
    with logitx.Site(cluster.enrol(exchange, folder / "clinic.json")) as site:
        model, answers = site.new_model(1), []
        for shard in range(SHARDS):
            site.submit(model, shard, logits=related(shard, 0.8).T / 8)
            answers += drain(site)
    assert outcomes(answers) == [(shard, 1) for shard in range(SHARDS)]
    with logitx.Reader(cluster.enrol(exchange, folder / "student.json", "reader")) as reader:
        for shard in range(SHARDS):
            expected = 1 / (1 + np.exp(-(related(shard, 0.8).T / 8)))
            np.testing.assert_allclose(reader.version(shard).probabilities, expected, atol=1e-5)


def test_rows_give_the_same_labels(cluster: Cluster, proxy: Proxy, tmp_path: Path) -> None:
    hand_in_a_pass(cluster, tmp_path)
    forms = [frame[1] for body in proxy.bodies("/uploads") for frame in frames_in(body)]
    assert forms[0] == _frames.PACKED
    assert _frames.ROWS in forms


def test_a_node_that_goes_back_to_an_earlier_release_costs_no_refusal(
    cluster: Cluster, proxy: Proxy, tmp_path: Path
) -> None:
    def as_unknown(frame: bytes) -> bytes:
        header = bytes([frame[0], 99]) + frame[2:24]
        return header + struct.pack("<I", zlib.crc32(header)) + frame[28:] if frame[1] == _frames.ROWS else frame

    def go_back(request: httpx.Request, forward: Forward) -> httpx.Response:
        """Release 0.3 refuses rows as this one refuses an encoding that it does not know."""
        if not request.url.path.endswith("/uploads"):
            return forward()
        body = b"".join(map(as_unknown, frames_in(request.content)))
        response = proxy.upstream.post(request.url, headers=request.headers, content=body)
        refusals.append(response.text.count("malformed"))
        return response

    refusals: list[int] = []
    proxy.meddle = go_back
    hand_in_a_pass(cluster, tmp_path)
    assert 1 <= np.count_nonzero(refusals) <= 3, "each node is sent rows once at most"
