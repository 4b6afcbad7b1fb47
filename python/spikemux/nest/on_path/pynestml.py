"""Stands for NESTML's package in a script, whether or not that is installed: its modules would not load."""

import sys
from importlib import import_module
from types import ModuleType

import_module("nest")  # In a spawned worker, that finds this package.
_own = import_module("spikemux.nest.nestml")
_MODULES = {
    "frontend": (),
    "frontend.pynestml_frontend": ("generate_nest_target", "generate_target"),
    "codegeneration": (),
    "codegeneration.nest_code_generator_utils": ("NESTCodeGeneratorUtils",),
    "codegeneration.nest_tools": ("NESTTools",),
}

__path__: list[str] = []
for _name, _members in _MODULES.items():
    _module = sys.modules[f"pynestml.{_name}"] = ModuleType(f"pynestml.{_name}")
    vars(_module).update({each: getattr(_own, each) for each in _members}, __path__=[])
    _parent, _, _last = _module.__name__.rpartition(".")
    setattr(sys.modules[_parent], _last, _module)
