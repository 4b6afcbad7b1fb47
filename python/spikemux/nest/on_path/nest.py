"""What a spawned worker imports. It has only the script's `sys.path` and environment."""

import os
from runpy import run_path

_namesakes = run_path(os.path.join(os.path.dirname(__file__), os.pardir, "namesakes.py"))
_namesakes["import_in_worker"]("spikemux.nest.provision").provide_in_worker()
