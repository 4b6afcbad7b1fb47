# Bug 253: a wrapper that forwarded `take_samples()` but not `has_more_samples()` lost samples

**Found by.** It was a lead of a model that tested the library, and a model that tried to fix it repeated it with a real host of 0.5.0.

**How it showed.** Of three portions in each interval, the record held the first: 4,000 of 12,000 samples, with status 0.

**Cause.** `take_samples()` meant "all" in one host and "the next portion" in another, and only a second, optional call told which.

**Fix.** `take_samples()` always gives all. A host with portions derives from `PortionedSimulation`, whose only call for samples is the pure `take_portion()`.
Its `take_samples()` is final, and joins the portions. So a wrapper is either a plain `Simulation`, and gets all samples for more memory, or cannot compile without
`take_portion()`. `has_more_samples()` is deleted and final, so an old host with portions does not compile, also without `override`.

**Cost.** Such hosts, and wrappers that passed `has_more_samples()` on, must be edited. All others stay as they are.

**What lost.** Asking once more after the last portion changed the samples of a host that draws noise in `take_samples()`. One call with a sink would have
broken every host that has samples. Two optional calls, one for all and one for portions, let a subclass that overrides the first be passed over.

A wrapper that leaves out `take_samples()` itself is a host without samples, as it may mean to be.

**Test.** `ForgetfulHost.LosesNoSamplesToAWrapperThatAsksForNoMore`.
