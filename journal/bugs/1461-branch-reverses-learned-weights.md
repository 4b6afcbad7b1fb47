# Bug 1461: a branch turned learned inhibition into excitation

**Found** before 0.9.0 by a model that tested the new learning rules. Release 0.8.2 has it for `stdp_synapse` and `stdp_synapse_hom`.

**How it showed.** The weights began at 0 under a `Wmax` of -50, and a branch with a `Wmax` of 50 was accepted. In 0.8.2, weights of -5.5 were 4.3 after 10 ms.

**Cause.** Only the initial weights were compared with `Wmax`, and 0 fits both signs.

**Fix.** A branch refuses a new sign of `Wmax` for a type that is in use. It goes by the two models and reads no weights, so it also refuses if all of them are still 0.
The [judgement](../one-judgement.md) asks the same of a stored branch and its `saved-with.toml`. A branch of such a branch takes the reason from its origin, if that is in place.

**Test.** `tests/cli/branches/test_branch_signs.py`, with branches that 0.8.2 wrote.
