"""Runs a script as `python SCRIPT` does."""

import builtins
import os
import sys
from importlib.machinery import SourceFileLoader, SourcelessFileLoader
from types import ModuleType


def run_as_main(script: str) -> None:
    """Its module lasts until Python ends, which that of `runpy` does not.

    Exit handlers and threads need it to pickle, and only Python's own end flushes the files that it has open.
    """
    file = os.path.join(os.getcwd(), script)
    is_compiled = file.endswith(".pyc")
    loader = (SourcelessFileLoader if is_compiled else SourceFileLoader)("__main__", file)
    code = loader.get_code("__main__") if is_compiled else compile(loader.get_data(file), file, "exec")
    assert code is not None
    module = ModuleType("__main__")
    vars(module).update(
        __annotations__={}, __builtins__=builtins, __file__=file, __cached__=None, __loader__=loader
    )
    # A spawned worker's results name the script's classes by the second.
    sys.modules["__main__"] = sys.modules["__mp_main__"] = module
    exec(code, vars(module))
