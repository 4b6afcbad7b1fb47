# Bug 590: the printed command dropped a new `--duration`

**Found** in 0.7.1 by a model that had not written the code, and checked histories of a cluster.

**How it showed.** `resume --duration 15000` gave up on a late machine. The command that it printed exited with 0 at the old end, 600 ms.

**Cause.** Options are stored only once all machines have met, and the printed command never had any.

**Fix.** Until they are stored, it has all that were given, and the duration that `run --resume` took from the model file. It has `--accept-lost-steps` until the ranks have loaded their state, and not longer, lest that cover a later loss.
A `run --resume` that is stopped before it meets the others asks for the same command again.

`status` still says `finished` after such a start, which is true of the stored duration.

**Test.** `tests/cli/input/test_printed_commands.py`.
