# Bug 586: a run that learns of its end on the way fails if deliveries wait (open)

**Found by.** A model that had not written the code, testing the library.

**How it showed.** An application under `run()` passed `Then::next_interval`, and lowered `Simulation::last_step()` to the end of the interval that it was in. `run()` threw "deliveries are waiting for their deadline", without a last save.

**Cause.** `IntervalLoop::simulate_interval` decides before `advance()` whether the interval is the last.

**Why it is open.** No fix was tried. Asking `last_step()` during `deliver` would call the application from several workers at once, and would miss an end that it learns after the delivery. To deliver the rest later, the library needs a callback that outlives `deliver`, which changes the public interface.

**Test.** `ForgetfulHost.FinishesAtASuddenEndWhileDeliveriesAreWaiting`, which is skipped while exactly this error shows, and fails otherwise.
