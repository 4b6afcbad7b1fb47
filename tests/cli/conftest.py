import shutil
import tempfile

import pytest

pytest.register_assert_rewrite("lab", "cluster")

from lab import Lab  # noqa: E402


@pytest.fixture
def lab(tmp_path):
    with Lab(tmp_path) as opened:
        yield opened


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    """Keeps a failed test's logs, since the tests that run beside it soon remove its tmp_path."""
    report = (yield).get_result()
    if report.failed and (lab := getattr(item, "funcargs", {}).get("lab")):
        kept = tempfile.mkdtemp(prefix=f"spikemux-{item.originalname}-")
        for command in lab.commands:
            shutil.copy(command.log_file, kept)
        report.sections.append(("whole logs", kept))
