"""Runs one line of tests/data/pynest."""

import json

import numpy as np
import pytest
from spikemux.nest import kernel
from spikemux.nest.options import Options


@pytest.fixture(autouse=True)
def fresh_kernel():
    kernel.start(Options(run_options={"threads": 1}))


def result_of(call, nest):
    """The last statement's value, as JSON."""

    def fails(function, *arguments, **keys):
        try:
            function(*arguments, **keys)
        except nest.NESTError:
            return True
        return False

    nest.ResetKernel()
    scope = {"nest": nest, "np": np, "json": json, "fails": fails}
    scope |= {"a": nest.Create("iaf_psc_exp", 3), "b": nest.Create("iaf_psc_delta", 3)}
    *statements, last = call.split("; ")
    exec("\n".join(statements), scope)
    return json.dumps(eval(last, scope), default=lambda value: value.tolist(), sort_keys=True)
