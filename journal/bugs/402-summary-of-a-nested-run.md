# Bug 402: another run's damaged summary in a subfolder refused a host's branch

**Found by.** A model that tested the fix of bug 370, which caused it. No release had it.

**Cause.** A summary that could not be read counted as the origin's.

**Fix.** It belongs with the other files of its folder. An intact one of the same model in a subfolder cannot be told from a leaver's, so that is still refused, and the message now names both causes.

**Test.** `FirstStep.OwesNothingToADamagedSummaryOfAnotherRunInASubfolder`.
