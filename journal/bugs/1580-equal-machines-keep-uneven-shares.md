# Bug 1580: equal machines keep uneven shares

**Fixed in 0.9.0.** Found in 0.8.2 by a model that had not written the code.

**How it showed.** In one start of three, four equal cores got shares from 0.81 to 1.18, and kept them.

**Cause.** The calibration took one span at its word, whatever had disturbed a core in it. Going back to equal shares then gained little more than the margin for noise, which every move had to beat.

**Fix.** The calibration takes the best of four rounds, and a move to equal shares needs no margin. See [shards](../shards.md#shares).

**Test.** `Shares.EqualMachinesGetEqualOnesAfterUnevenOnes` in `tests/launch/shares_test.cpp`.
