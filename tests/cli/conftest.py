import os
import shutil
import tempfile
import zlib

import pytest

pytest.register_assert_rewrite("lab", "cluster")

from lab import Lab  # noqa: E402


def audits(test_name):
    """Half of the tests do, and under the address sanitizer the other half."""
    if choice := os.environ.get("SPIKEMUX_AUDIT"):
        return {"on": True, "off": False}[choice]
    return zlib.crc32(test_name.encode()) % 2 == ("address" in os.environ.get("SPIKEMUX_SANITIZE", ""))


@pytest.fixture
def lab(tmp_path, request):
    with Lab(tmp_path, audits(request.node.name)) as opened:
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
