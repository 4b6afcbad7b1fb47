# Bug 1761: a NESTML rule that read the target's trace after raising it gave other weights than NESTML

**Found by.** A tester, comparing with NESTML 9.1.0. No release had it.

**How it showed.** With `y += 1` and then `w += a * x * y` at the target's spike, a weight gained 1.9e-4 here and 7.0e-5 there. In the other order they agreed. Both rules of NESTML's triplet tutorial are written so.

**Cause.** NESTML moves the change into the neuron, and the block reads the trace without this spike wherever the change stands. We followed the text.

**Fix.** Such a rule is refused, since either result would surprise some user. Moving the line to the block's end gives NESTML's weights in both programs.

**Test.** `NestmlSynapse.WhatIsNotSupportedIsRefusedByNameAndPlace`.
