"""Asks the program for the values that it draws for neurons."""

import math
from dataclasses import replace
from typing import Any

from numpy.typing import NDArray

from ..interrupts import temporary_folder
from ..model import Model
from ..runs import reference
from .parameters import Parameter
from .patience import patient
from .settings import Settings


@patient
def drawn_values(parameter: Parameter, size: int, settings: Settings) -> NDArray[Any]:
    """For so many neurons from its draws' `first_id` on. They are drawn as potentials that never change."""
    assert parameter.law is not None
    assert parameter.law.draws is not None
    law = replace(parameter.law, draws=replace(parameter.law.draws, first_id=1))
    step_ms = settings.file_ms(1)
    model = Model(step_ms, step_ms=step_ms, seed=settings.model_seed())
    params = {"V_m": law.file_value(), "E_L": 0, "V_th": math.inf, "tau_m": 1e100}
    model.add_population("drawn", size, "iaf_psc_delta", params=params)
    model.add_recorder("values", "multimeter", "drawn", record_from=["V_m"], interval=step_ms)
    with temporary_folder() as folder:
        return reference(model, folder / "run").traces("values")["V_m"].copy()
