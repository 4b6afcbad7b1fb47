# Bug 2619: rarely firing neurons made memory, checkpoints and the replay grow with the run's age

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** In a learning network with uneven rates, a few neurons fired once in minutes. After 200 s a checkpoint had 29 times its planned size, and the run stopped within its planned budget. A `resume` could take longer than the whole run had.

**Cause.** There were four.

- Every neuron of a process kept its spikes after the last spike of every source of that process, connected to it or not. Together those windows covered the whole past.
- Each link and each brief checkpoint repeated that history.
- A replay tabulated all of it in each turn.
- A replayed synapse took one turn for each of its target's spikes, also for those beyond the horizon, which change nothing.

**Fix.** A neuron keeps an old spike only if one of its own synapses waits for it, and the spike is stored with that synapse's slice. A replay tabulates only what the sources of its turn ask for, and jumps over spikes beyond the horizon.
[The design](../silent-sources.md) has the options and the measurements. `plan` does not count the spikes that remain, which is [bug 2720](2720-the-plan-leaves-out-awaited-spikes.md).

**Test.** `test_rates_from_a_thousandth_to_100_hz_take_the_same_room_at_ten_times_the_age` in `tests/cli/planning/test_growth.py`. `NeededSpikesTest` covers the lists, and `Replaying.KeepsTheSpikesThatSilentSourcesWaitFor` and two sets of rules in `ReplayingRules` the bits.
