"""Keeps OpenMP's binding of this process from passing on to the program.

With OMP_PROC_BIND or OMP_PLACES, importing NEST or any other module that uses OpenMP binds the main thread to
one core. A child inherits that, and would run all its threads there.
"""

import ctypes
import os
import re
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

BINDING_VARIABLES = {"OMP_PROC_BIND", "OMP_PLACES", "GOMP_CPU_AFFINITY", "KMP_AFFINITY"}
RUNTIME = re.compile(r" (/\S*/lib[gi]?omp\d*[-.][^/\s]*)$", re.MULTILINE)


def _cores_of_openmp_places() -> set[int]:
    """They never exceed what mpirun, srun or taskset gave the process."""
    cores: set[int] = set()
    for path in set(RUNTIME.findall(Path("/proc/self/maps").read_text())):
        runtime = ctypes.CDLL(path)
        for place in range(runtime.omp_get_num_places()):
            numbers = (ctypes.c_int * runtime.omp_get_place_num_procs(place))()
            runtime.omp_get_place_proc_ids(place, numbers)
            cores.update(numbers)
    return cores


@contextmanager
def on_all_cores() -> Iterator[None]:
    """Inside, the calling thread and the children that it starts have all of the process's cores."""
    own = os.sched_getaffinity(0)
    if BINDING_VARIABLES & os.environ.keys():
        os.sched_setaffinity(0, own | _cores_of_openmp_places())
    try:
        yield
    finally:
        os.sched_setaffinity(0, own)
