# Bug 2661: a script that rewired was never measured

**Found** by a model that tested 0.10.0.

**How it showed.** With a `Connect` at least every 500 ms, `status` had no rates and no weights. Any script lacked its last reading.

**Cause.** Each rebuild dropped the counts, as each recovery did ([bug 2692](2692-a-fault-changes-what-stop-above-sees.md)). And the slice that ends a call took no reading.

**Fix.** The counts pass from one engine to the next as a checkpoint's totals do, and that slice takes a reading that is due.

**Test.** `tests/python/test_nest_measurements.py`.
