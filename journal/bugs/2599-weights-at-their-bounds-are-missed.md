# Bug 2599: `status` and the histogram missed weights at a lower, individual or scheduled bound

**Found** by a model that tested 0.10.0.

**How it showed.** All weights equalled a bound, and the share at the bounds was 0.

**Cause.** `status` knew only 0 and a type's largest `Wmax`. The histogram took the type's first parameters.

**Fix.** Both take the rule's range at that step, and a synapse's own `Wmax` where it has one. `status` now speaks of the weak and the strong bound, since a `Wmin` may be either. Its JSON keeps its keys.

**Test.** `tests/cli/results/test_true_weights.py`.
