"""The mark of a test that shows an open bug."""

import pytest


def known_bug(reason: str, *, symptom: str) -> pytest.MarkDecorator:
    """The test must fail, with an assertion whose message matches the regular expression `symptom`."""
    return pytest.mark.xfail(strict=True, reason=reason, raises=pytest.RaisesExc(AssertionError, match=symptom))
