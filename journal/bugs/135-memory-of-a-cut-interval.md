# Bug 135: a last, partial interval took several times the planned memory

**Found by** the model that tested the engine of 0.4.0.

**How it showed.** A million neurons took 694 MB for 31 ms, and 182 MB for 30 ms. `plan` said 204 MB.

**Cause.** A tile kept its block of sums until the end of the window, so an interval that ended inside one left every tile with a block. A weight sample did the same.

**Fix.** Unless whole intervals cut windows, which `plan` counts, such a tile only borrows a block, and its queue stays as it is. The run now takes 181 MB. Counting
the blocks in `plan` would have been true too, but would have refused models that fit.

**Cost.** The queued deliveries of a cut window are added twice, and its block is cleared twice.

**Test.** `test_an_interval_that_is_cut_short_takes_no_more_than_planned`.
