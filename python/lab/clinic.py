"""A clinic's program that can be killed at any moment: `python -m lab.clinic CREDENTIALS MODELS`.

It makes a full pass with each of that many models, going on from wherever it was, and prints a line for each step.
"""

import json
import sys

import numpy as np
from numpy.typing import NDArray

import logitx


def predictions(exchange: logitx.Exchange, model: int, shard: int) -> NDArray[np.float64]:
    """Whole steps, so that a test can tell exactly what the consensus must be."""
    shape = exchange.items_per_shard, len(exchange.classes)
    return np.random.default_rng([model, shard]).integers(-40, 40, shape) / 8


def main(credentials: str, models: int) -> None:
    def say(**line: object) -> None:
        sys.stdout.write(json.dumps(line) + "\n")
        sys.stdout.flush()

    with logitx.Site(credentials) as site:
        model = site.last_model() or site.new_model(1)
        while True:
            count = model.revision // 1_000_000
            for shard in sorted(set(range(site.exchange.shards)) - site.submitted(model)):
                site.submit(model, shard, logits=predictions(site.exchange, count, shard))
                say(spooled=[count, shard])
            # The next model is ready while part of this one is still queued or in flight.
            while site.pending > (0 if count == models else site.exchange.shards // 2):
                for answer in site.flush(timeout_s=0.2):
                    say(answered=[answer.revision // 1_000_000, answer.shard], **vars(answer))
            if count == models:
                return
            model = site.new_model(1)


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]))
