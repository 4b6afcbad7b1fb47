# Bug 60: `iaf_cond_exp` missed a spike of NEST's, and passed its stated error

**Closed** in 0.6.0: what remains below is the error of NEST's solver, so the manual and the test now state the bound against the equation.

**Found by** the model that tested the engine of 0.4.0; the missed spike stood in an earlier record.

**How it showed.** A neuron that passed its threshold within a step of 0.1 ms and fell back was 0.1 mV off. Dense input gave 0.008 mV, for a stated 0.00005.

**Cause.** There were two. An undivided step ignored the threshold after its start. And two stages are too few once the conductances add up to several
hundred nS, as they do under dense input, or with a small `C_m`.

**Fix.** Both now go through `ConductanceSpan`. A lane that may have touched the threshold and ended below it is followed across it. One whose conductances
are large and fall fast is halved until that changes less than 4e-6 mV. A step that was within that tolerance keeps its bits, and every choice goes by the lane.

The largest distance in mV over 60 ms of random input, at 0.1 ms, from Runge-Kutta at 0.2 µs:

| Input | 0.4.0 | Now | NEST 3.10 |
| --- | ---: | ---: | ---: |
| 20 nS at 2 kHz | 3e-7 | 3e-7 | 1e-5 |
| 20 nS at 20 kHz | 9e-5 | 3e-5 | 7e-6 |
| 20 nS at 80 kHz, no threshold | 1e-3 | 1e-5 | 2e-5 |
| The same with the threshold | 3e-2 | 5e-6 | 2e-3 |
| 1,000 nS | 6e-3 | 5e-6 | 3e-2 |
| `C_m` of 5 pF | 1e-2 | 4e-6 | 3e-3 |
| 10,000 and 20,000 nS, step 0.5 ms | 0.15 | 3e-5 | 6e-3 |
| 200 nS, `tau_syn_ex` of 0.02 ms | 0.14 | 3e-4 | 3e-5 |

**What remains.** Where a neuron falls back from the threshold, NEST's own solver is further from the equation than the manual's bounds, so the distance from
NEST still passes them there. Only NEST's solver itself, with its step sizes, would have its error. That would give up the exact conductances that the same
promise names, change every model's bits, and be less right. It was not built.

**Cost.** Steps that are halved take several times as long.

No parameter shows whether a stored run met either cause. Refusing all would have locked out right ones. So the first resume simulates the saved steps in the reference,
with both kernels side by side, and goes on only if they never differ. A branch, or a run of over 10^7 synapses or 2·10^8 updates, is refused unchecked. All can still be read.

**Tests.** `Conductances.FollowTheEquationAcrossTheThresholdAndUnderStrongInput` and `Conductances.ThatTurnANeuronBackJustAboveItsThresholdGiveNestsSpike`.
