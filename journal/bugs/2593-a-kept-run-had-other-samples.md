# Bug 2593: a kept run had other samples than its script

**Found** in 0.10.0 by a model that tested it and had not written it.

**How it showed.** A script set a multimeter's `stop` to 17 ms at 20 ms. NEST and the script had 17 samples, and the kept run had 20.

**Cause.** NEST judges a slice's samples when the next slice begins, and so did the script. The program stored them at once, by the old window.

**Fix.** `SteeredEngine` holds samples back like spikes, and judges them by the windows of the time when those pass. So does the reference. An earlier kept run whose script changed a multimeter must be accepted before it goes on.

**Test.** `test_nest_recorder_changes.py`: `a_new_window_acts_on_the_kept_samples_of_the_last_slice`; `test_earlier_scripts.py`.
