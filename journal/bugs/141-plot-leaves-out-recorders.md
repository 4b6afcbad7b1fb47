# Bug 141: `plot` left out recorders without a word

**Found by.** A model that tested the inputs and outputs of 0.4.0 independently.

**How it showed.** Beyond twelve panels, further recorders were missing.

**Cause.** A fixed limit.

**Fix.** The limit is gone. A PNG cannot be higher than 32,767 pixels, so its scale goes down from 2 to 1, and beyond
about 120 panels it is refused with advice to use SVG or PDF.

**Test.** `tests/cli/results/test_sampled_records.py`: `test_the_plot_shows_every_recorder`.
