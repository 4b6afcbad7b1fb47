# Bug 242: a `run()` of another simulation dropped the input that waited in a host's own loop

**Found by** a model that tested the fix of bug 22. In 0.4.0 every join did so.

**How it showed.** A host forgot `deliver_waiting`, called `run()` for another, finished simulation, and went on to a wrong record.

**Cause.** The dispatcher took any join by `run()` for a sign that its own host had gone back.

**Fix.** It does so only for rows that began to wait under `run()`. Others give the `UsageError` that a plain `join()` gives.

**Test.** `ForgetfulHost.IsToldIfARunOfAnotherSimulationDropsWhatWaitsInItsOwnLoop`.
