# Bug 254: a host's samples of its synapses depended on the checkpoints

**Found by.** It was a lead of a model that tested the library, and a model that fixed it repeated it with a real host of 0.5.0.

**How it showed.** A host with `delay_of` read its synapses in `take_samples()`, and left out `deliver_waiting`. Its samples were wrong with status 0,
and differed with the period of the checkpoints. One that changed synapses would get another record.

**Cause.** The fix of [bug 22](22-save-while-deliveries-wait.md) made waiting a choice only in a host's own loop. Under `run()` deliveries still
waited by default, but for the intervals before a checkpoint.

**Fix.** One rule for both: nothing waits unless `deliver` is given `Then::next_interval`. Hosts under `run()` that do not give it keep their
results, and lose the overlap with the next exchange.

**Test.** `ForgetfulHost.SamplesItsSynapsesRightlyUnlessItHasLetDeliveriesWait`.
