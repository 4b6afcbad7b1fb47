# Bug 736: some odd calls raised another class than in NEST

**Found** by the model that fixed [bug 730](730-value-errors-of-nest-are-missed.md), in its comparison of errors with NEST 3.11.

**How it showed.** `nodes.set(V_m={"distribution": "normal"})` raised `NESTError`, and `KeyError` in NEST. For several connections that all lack the key, `get("U")` raised `KeyError`,
where NEST gives `[]`. A script that caught such an error could take another path than in NEST.

**Cause.** NEST has no check for most of these arguments, so its outcome follows from how it happens to use them. Its `set`, for one, indexes whatever can be iterated.

**Fix.** Of the twenty calls, 17 now end as in NEST. Three are refused: two matrices, whose outcome NEST leaves to NumPy, and a dimension that no layer has.
We then compared about 135 neighbouring calls, which showed some 45 more such differences and [bug 915](915-a-label-beside-a-list.md). Those are mended or refused too.

Three of them stay as they were, since NEST raises and we do what they ask: `record_to` or one list of `spike_times` beside a list for each node, and `CollocatedSynapses` with arrays of ids.
To raise there would only break scripts that work. The comparison is by examples, so yet other odd calls may differ.

**Tests.** `tests/python/test_nest_errors.py` and `test_nest_calls.py`, with NEST's outcomes in `errors.txt` and `calls.txt` of `tests/data/pynest`.
