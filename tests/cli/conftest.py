import os
import sys
import zlib
from pathlib import Path

import pytest

SUPPORT = Path(__file__).with_name("support")
sys.path.insert(0, str(SUPPORT))
pytest.register_assert_rewrite(*(file.stem for file in SUPPORT.glob("*.py")))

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
