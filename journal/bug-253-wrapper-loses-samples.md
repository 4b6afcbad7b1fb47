# Bug 253: a wrapper that forwards `take_samples()` but not `has_more_samples()` loses samples (open)

**Found by.** It was a lead of a model that tested the library, and a model that tried to fix it repeated it with a real host of 0.5.0.

**How it showed.** Of three portions in each interval, the record held the first: 4,000 of 12,000 samples, with status 0. Only a host that
keeps the rest for a later interval gets a `UsageError`.

**Cause.** To `run()` the wrapper is a host with one portion.

**What was tried.** Asking once more after the last portion, until nothing or nothing new comes. The wrapper then got all 12,000 samples. But a
host that follows the guide, and adds an electrode's noise from a counter in `take_samples()`, got other samples than before, also with status 0.
That is worse, so it was not kept.

**Why no fix keeps the guide's hosts as they are.** Take the wrapper, and a host whose only portion is the wrapper's first. They answer alike to every
sequence of calls that `run.hpp` allows. So `run()` can tell them apart only by a further `take_samples()` in one interval, which the second host need
not survive: it may count, draw, or pop from a queue there. Making `has_more_samples()` pure would end the bug, and stop every host without it from
compiling. A wrapper that forgets `take_samples()` itself is likewise a host without samples.

**Test.** `ForgetfulHost.LosesNoSamplesToAWrapperThatAsksForNoMore`, which is expected to fail.
