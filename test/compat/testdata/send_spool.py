"""Opens a spool that an earlier release wrote, and sends what waits in it.

Usage: send_spool.py CREDENTIALS
"""

import json
import sys
from pathlib import Path

import logitx

credentials = Path(sys.argv[1])
held = json.loads(credentials.with_name("spool.json").read_text())
assert held["receipts"], held
assert held["pending"], held

with logitx.Site(credentials) as site:
    kept = {receipt.id for receipt in site.receipts()}
    assert kept >= set(held["receipts"]), (kept, held)
    answers = site.flush(timeout_s=90)
    assert len(answers) == held["pending"], answers
    assert not site.pending, answers
    with logitx.Reader(credentials) as reader:
        for answer in answers:
            assert isinstance(answer, logitx.Receipt), answer
            assert answer.id not in held["receipts"], answer
            assert answer.id in {listed.id for listed in reader.version(answer.shard).receipts}, answer
