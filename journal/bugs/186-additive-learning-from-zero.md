# Bug 186: `lambda` could not be changed where additive learning began at weights of 0

**Found by.** A model, while it mended bug 84.

**How it showed.** `SetDefaults` to freeze such learning ended the next `Simulate` with `a branch cannot change the
range of its weights`.

**Cause.** The grid of input then follows `lambda`, and a branch converted the input on its way only if a gain had
changed.

**Fix.** It also converts it for another grid, which a branch may have together with a `rescale`. A script's new
`lambda` or `mu` comes with one by 1.

**Test.** `tests/data/pynest/changing_weights.py`, beside what NEST prints for it.
