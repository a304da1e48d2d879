"""Compares ways to compress real predictions: `python -m lab.packing PREDICTIONS.npz`, with `logits` and `labels`."""

import lzma
import sys
import time
import zlib
from collections.abc import Callable, Iterable

import numpy as np
from numpy.typing import NDArray

from logitx._frames import pack
from logitx._values import Values, from_logits


def deflate(blocks: Iterable[Values], strategy: int) -> bytes:
    deflater = zlib.compressobj(wbits=-15, memLevel=9, strategy=strategy)
    return b"".join(deflater.compress(b.tobytes()) + deflater.flush(zlib.Z_BLOCK) for b in blocks) + deflater.flush()


def centred(values: Values, stride: int) -> Values:
    return np.asarray(values - (np.rint(values.mean(axis=1) / stride) * stride).astype(np.int8)[:, None])


XZ = [{"id": lzma.FILTER_LZMA2, "lc": 0, "pb": 0, "dict_size": 1 << 16}]
WAYS: dict[str, Callable[[Values, int], bytes]] = {
    "DEFLATE": lambda v, _: deflate([v], zlib.Z_DEFAULT_STRATEGY),
    "Huffman only": lambda v, _: deflate([v], zlib.Z_HUFFMAN_ONLY),
    "a Huffman code for each class": lambda v, _: deflate(v, zlib.Z_HUFFMAN_ONLY),
    "centred, DEFLATE": lambda v, s: deflate([centred(v, s)], zlib.Z_DEFAULT_STRATEGY),
    "centred, xz": lambda v, s: lzma.compress(centred(v, s).tobytes(), lzma.FORMAT_RAW, filters=XZ),
    "centred on the mean, Huffman": lambda v, _: pack(v, 1),
    "centred on a whole step, Huffman": pack,
}


def auroc(labels: NDArray[np.uint8], scores: NDArray[np.float64]) -> float:
    _, tie, counts = np.unique(scores, return_inverse=True, return_counts=True)
    ranks, positives = (np.cumsum(counts) - (counts - 1) / 2)[tie], int(labels.sum())
    return float((ranks[labels == 1].mean() - (positives + 1) / 2) / (len(labels) - positives))


def main(path: str) -> None:
    logits, labels = (np.load(path)[name] for name in ("logits", "labels"))
    classes = logits.shape[2]
    shards = logits[:, : logits.shape[1] // 500 * 500].reshape(-1, 500, classes)
    for stride in (0, 1, 2, 4, 8):
        z = logits.astype(np.float64)
        p = 1 / (1 + np.exp(-np.rint(z * 8 / stride) * stride / 8 if stride else -z))
        mean = np.mean([auroc(labels[:, c], p.mean(axis=0)[:, c]) for c in range(classes)])
        alone = np.mean([auroc(labels[:, c], model[:, c]) for model in p for c in range(classes)])
        print(f"step {stride / 8}: macro AUROC {mean:.4f} for the models' mean, {alone:.4f} for one alone")
        if not stride:
            continue
        values = [from_logits(s, single_label=False, stride=stride) for s in shards]
        for name, way in WAYS.items():
            began, bits = time.perf_counter(), 8 * sum(len(way(v, stride)) for v in values) / shards.size
            print(f"  {name:34}{bits:.2f} bits a value {(time.perf_counter() - began) / len(values) * 1e6:6.0f} µs")


if __name__ == "__main__":
    main(sys.argv[1])
