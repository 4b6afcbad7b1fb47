# Bug 354: a sum that 0.5.0 had saved inexactly passed for exact under queues

**Found by** a model that tested the fix of bug 282. Release 0.5.0 did the same with its own checkpoint.

**How it showed.** A run that was saved while 400,000 tiny deliveries were pending stopped on one thread, and went on with a wrong last digit under `--sharing by-source`.

**Cause.** Queues take a stored sum as a few deliveries, which no longer show that its plane was past the limit.

**Fix.** Such a sum goes into its plane whole, so the run stops on every layout. A new run of that model finishes.

**Test.** `test_a_sum_that_was_saved_inexactly_stops_the_run_on_any_layout`.
