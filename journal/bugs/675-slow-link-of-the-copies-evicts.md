# Bug 675: a very slow link that only copies take gets a healthy machine evicted

**Found** before 0.8.0 by a model that had not written the code, and tested the fix of [bug 589](589-cut-link-of-the-copies-in-silence.md), which brought it.

**How it shows.** Of six machines with `--evict-after 3`, two have a link of 250 kbit/s that carries data all the time. One is evicted, and the unsaved work is repeated. At 1 Mbit/s and more, the run saves.

**Cause.** `Watch::judge_progress` holds the main channel after 2 s without a probe's round trip. The probe queues behind the copy, and bytes that keep arriving do not count as an answer.

**Fix.** Each end judges the direction that leads to it. The pieces of a long message count as an answer, since the reply may be queued behind them. Their receiver sends a `receipt` about seven times a second, which counts too,
since the probe may be queued. A piece is a fragment that is not its message's last, or a TCP read that adds to a message which has been arriving for over 50 ms. Whole fragments alone would not do: one takes 2 s at 250 kbit/s.
The kernel's acknowledgements would not either, since a paused peer and a proxy give them too.

It costs a new kind of message, and a look at the clock for each read that ends inside a message. MPI shows only whole fragments, so there a link below 260 kbit/s still has its ends named. Nobody is evicted under MPI.

**Test.** `tests/cli/evictions/test_cut_copies.py`: `a_slow_link_that_only_copies_take_gets_nobody_evicted`.
