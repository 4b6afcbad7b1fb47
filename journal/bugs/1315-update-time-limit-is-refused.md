# Bug 1315: `update_time_limit` was refused

**Found** in 0.8.2 by a model that had not written the code, in its check against other systems.

**How it showed.** A script that set it ended with status 2, and the manual named no such limit. The same held for `tics_per_ms`.

**Cause.** Both were fixed at their defaults.

**Fix.** The limit changes no result, since NEST only aborts when one of its own slices takes longer. So it is checked and stored, and has no effect.
Another `tics_per_ms` changes how every time is rounded, also in the program, and stays refused. The manual says both.

**Test.** The lines of `tests/data/pynest/calls.txt` that set the limit.
