# Bug 2440: a kill lost a loop that gave single static weights an integer

**Found** by a model that tested the manual's promises for single weights. No release has made that promise.

**How it showed.** A kept script ran `each.weight = 0` for 150 connections, and was killed. `resume` refused the run, since it lacked the changes after the last `Simulate`. With `0.0` it went on. NumPy's `int64` and `float32` failed too.

**Cause.** Only a `float` or a `float64` took the short way, which stores a patch at once. The general way stores only the first 100 changes.

**Fix.** Those three types take the short way too.

The manual also promised too much. A loop of `GetConnections(source, target).weight = ...` takes the general way, and so do connections that are bundled from many small `Connect` calls. After 100 such changes a kill still leaves a run that asks for its script. The manual now names the loops that are stored at once.
It also gave at most 8 bytes of `answers.log` for a neuron. Neurons that fired several times in a call took 8.7 to 11.

**Test.** `test_nest_single_weights.py`: `test_nor_any_that_is_another_kind_of_number`.

**What held.** 180 random scripts that read and set single weights gave NEST 3.11's weights, potentials and events. 62 that were killed after such sets went on like undisturbed ones.
