# Bug 2220: a disturbed start gave equal machines uneven shares

**Fixed in 0.10.0.** Found in 0.9.0 by the model that ran [faults on real machines](../faults-on-real-machines.md).

**How it showed.** Machines of equal speed got shares from 0.48 to 1.38, and kept them for minutes.

**Cause.** The first shares came from a timing of one second at most, and a host can steal time for longer. The best of four rounds, which mended [bug 1580](1580-equal-machines-keep-uneven-shares.md), did not help then.

**Fix.** [Nothing is timed before the build](../balancing.md#the-end-of-the-calibration). The first shares follow the ranks' cores.

**Test.** `test_a_disturbed_start_gives_equal_machines_equal_shares` in `tests/cli/placement/test_balance.py`, and `Shares.OnlyFewerCoresOrALastingSlownessLeaveUnevenOnes`.
