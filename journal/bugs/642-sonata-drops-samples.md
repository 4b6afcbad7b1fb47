# Bug 642: SONATA drops most samples of a kept run

**Found by.** A model that had not written the code, testing the operator's tools of 0.7.1.

**How it showed.** After a script had moved its multimeter's window, the report had 100 of 400 samples.

**Cause.** The export looked for earlier samples only if the run had a past recording, which a moved window does not make.

**Fix.** The report's times and neurons are always taken from the samples, which costs a further pass over them.

**Test.** `test_the_report_has_the_samples_of_every_window` in `tests/python/test_kept_reports.py`.
