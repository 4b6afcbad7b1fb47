# Bug 191: `InputSums` lost the digits of tiny weights

**Found by.** It was a lead of the model that tested the clients.

**How it showed.** With `doubles` and a `small` of 1e-30, a weight kept 9 digits. At 1e-50 it became 0.

**Cause.** The grid stops at a quantum of 2^-126, for the built-in simulator's floats, and `InputSums` did not notice.

**Fix.** Such bounds get further planes, and doubles if a float cannot hold them. A `small` below 1e-290 is refused.
Other bounds keep their bits and their saved bytes. These get other keys, so input that 0.4.0 saved for them is a
`FormatError`, and never goes on into a mixture.

**Test.** `InputSums.KeepTheDigitsOfTinyWeightsThroughASave` and `RefuseTinyWeightsThatWereSavedWithoutTheirDigits`.
