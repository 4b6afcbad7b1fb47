"""What a spawned worker imports. It has only the script's `sys.path` and environment."""

import os
from runpy import run_path

# By its path, since the script's folder may have a namesake of the package itself.
_namesakes = run_path(os.path.join(os.path.dirname(__file__), os.pardir, os.pardir, "namesakes.py"))
with _namesakes["hidden_in_worker"]():
    from spikemux.nest.provision import provide_in_worker

provide_in_worker()
