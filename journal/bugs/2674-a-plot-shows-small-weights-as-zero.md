# Bug 2674: `plot` showed small weights as a flat line at 0

**Found** by a model that tested the clients of 0.10.0.

**How it showed.** Weights of about 1e-12, as in SI units, had an axis from -1e-9 to 1e-9.

**Cause.** An axis had a least margin of 1e-9, in whatever unit.

**Fix.** The margin is relative, unless all values are 0.

**Test.** `the_plot_fits_its_axes_to_weights_in_any_units` in `tests/cli/results/test_vitals.py`.
