# Bug 1702: held steps missed a baseline that a schedule set

**Found by.** A model that tested the learning rules before their release, by running the random models with more cases than usual.

**How it showed.** With spikes held back, dopamine synapses delivered other weights than the reference's. Only scripts hold spikes back, and they have no schedules yet, so no command could show it.

**Cause.** `Modulation::extend` took one phase's `b` for all its steps. An exchange ends with a phase, but `Engine::hold` does not.

**Fix.** `extend` cuts its steps at each phase itself.

**Test.** `tests/engine/random_models_test.cpp`: `HeldSpikes.MeetTheBaselineThatAScheduleSetsAmongThem`.
