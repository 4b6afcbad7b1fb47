"""Marks the tests of open bugs, so that only the bug's own symptom counts as the expected failure."""

import pytest


class BugShows(AssertionError):
    pass


def open_bug(number, symptom):
    """The test must fail in `demand`. It fails CI if it passes, or if its set-up breaks."""
    return pytest.mark.xfail(reason=f"bug {number}: {symptom}", strict=True, raises=BugShows)


def demand(holds, seen=""):
    """The assertion that the bug breaks."""
    if not holds:
        raise BugShows(seen)
