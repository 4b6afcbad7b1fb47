import pytest

pytest.register_assert_rewrite("lab", "cluster")

from lab import Lab  # noqa: E402


@pytest.fixture
def lab(tmp_path):
    with Lab(tmp_path) as opened:
        yield opened
