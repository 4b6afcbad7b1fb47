# Bug 586: a run that learns of its end on the way fails if deliveries wait

**Found by.** A model that had not written the code, testing the library.

**How it showed.** An application under `run()` passed `Then::next_interval`, and lowered `Simulation::last_step()` to the end of the interval that it was in. `run()` threw "deliveries are waiting for their deadline", without a last save.

**Cause.** `IntervalLoop::simulate_interval` decides before `advance()` whether the interval is the last.

**Fix.** `deliver` asks for the last step when it is about to let rows wait. Several workers may then read it at once, so the header says that it must not change beside that call.
An application may also learn of its end after its deliveries, as from the tally. If rows then still wait at `close()` or at the save, the run ends its epoch and makes the steps since its last save again.
A vote in that interval's ballot tells all processes that nothing may wait. This costs one recovery, which the application can spare by calling `deliver_waiting()`.

Two other ways were rejected. A callback that outlives `deliver` would change the public interface. Letting nothing wait in any application that overrides `last_step()` would take the gain from all its intervals.

**Test.** `ForgetfulHost.FinishesAtASuddenEndWhileDeliveriesAreWaiting`, with an end that is learned before the deliveries, and one after them.
