"""For scripts with very many nodes or calls."""

import pytest
from spikemux.nest import kernel
from spikemux.nest.options import Options

STILL = {"E_L": 0.0, "V_m": 0.0, "V_reset": 0.0, "V_th": 1e9}


@pytest.fixture(autouse=True)
def fresh_kernel(tmp_path):
    """A kept run must end before its folder goes."""
    kernel.start(Options(accepts_any_order=True))
    yield
    kernel.start(Options())
