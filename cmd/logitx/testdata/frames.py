"""Teaches schemathesis to send frames. Random bytes alone would never pass the first checksum."""

import random
import struct
import zlib

import schemathesis

CLASSES, ITEMS = 3, 4  # of the exchange that the test makes


@schemathesis.serializer("application/vnd.logitx.uploads")
def frames(_context, value):
    noise = value if isinstance(value, bytes) else repr(value).encode()
    dice = random.Random(noise)
    if dice.random() < 0.1:
        return noise
    stream = b"".join(frame(dice, noise) for _ in range(dice.choice([1, 1, 2, 20])))
    return stream[: dice.randrange(len(stream))] if dice.random() < 0.1 else stream


def frame(dice, noise):
    def mostly(usual, bits):
        """The usual value, or now and then one from the edges of its field."""
        return usual if dice.random() < 0.9 else dice.choice([0, 1, 2, 2**bits - 1, dice.getrandbits(bits)])

    encoding = dice.choice([0, 1])
    values = dice.randbytes(CLASSES * ITEMS) if dice.random() < 0.8 else dice.choice([noise, bytes(100_000)])
    if encoding == 1:
        values = zlib.compress(dice.randbytes(CLASSES) + values)[2:-4]
    body = bytes(mostly(dice.randrange(12), 8) for _ in range(CLASSES)) + values
    header = struct.pack(
        "<BBHIQII",
        mostly(1, 8),
        mostly(encoding, 8),
        mostly(CLASSES, 16),
        mostly(dice.choice([0, dice.randrange(51)]), 32),
        mostly(dice.choice([1, dice.randrange(1, 100)]), 64),
        mostly(1, 32),
        mostly(len(body), 32),
    )
    return b"".join(part + struct.pack("<I", mostly(zlib.crc32(part), 32)) for part in (header, body))
