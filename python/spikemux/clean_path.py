"""Keeps a script's own modules from taking the place of those that this package imports.

`python -m spikemux.nest` puts the working folder first on the path, which `python SCRIPT` does not. So the
package imports this file before all others.
"""

import sys

# Python has "-m" as the first argument while it looks for the module, whose name ends its own arguments.
_module = sys.orig_argv[-len(sys.argv)] if sys.argv[:1] == ["-m"] else ""
if _module.endswith("spikemux.nest") and not sys.flags.safe_path:
    del sys.path[0]
