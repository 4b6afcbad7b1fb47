# Bug 1780: a run on a slow network stopped for a whole checkpoint

**Found by.** A model that tested the saving of learned weights before 0.9.0. No release had the bug.

**How it showed.** Three machines with 146 MB of weights each and links of 2 MB/s had sent four links apart, in 7 s each.
Then the run took a whole checkpoint for cheap, and had saved nothing for as long as that was being copied, which takes over a minute.

**Cause.** What a whole checkpoint costs is guessed until two saves with slices have been timed. A link that is sent apart is part of no
save, so the guess of 2 ns a byte stayed for good. By default, any gap between two links that was 50 times as long as that guess then brought a whole checkpoint.

**Fix.** The time that such a link took to copy counts as its cost.

**Test.** `Forms.AreNotWholeOnANetworkThatIsTooSlowEvenForALink` in `tests/checkpoint/form_choice_test.cpp`.
