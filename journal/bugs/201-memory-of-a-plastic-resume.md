# Bug 201: the resume of a plastic model took up to twenty times the memory of its run

**Found by** a model that tested the fix of bug 62, which made it worse. With STDP, 0.4.0 had it at under half the size.

**How it showed.** 783 MB for a run of 38 MB, with lognormal weights and delays of up to 100 ms.

**Cause.** A loaded sum was queued only if it was of the first plane. Any other took a whole block for its tile and window.

**Fix.** Sums of all planes are queued, as float32 parts that the block deals out to the planes again.

**Test.** `test_a_resume_of_plastic_synapses_with_long_delays_takes_what_the_run_took`.
