# What the fixes of 0.8.1 cost

No fix changes the delivery of spikes. Only the cost of `from_nest` below was timed.

- On several disks, each epoch has one more synced write and three small collectives. Each further disk reads its model's files in each epoch, and at the end. A finished run's `resume` reads the older checkpoint too.
- Four or more disks in two or three machines take half as much room again for checkpoints, as do three that an eviction has left. A move of slices writes about an eighth more.
- `status` takes up to 2.5 s longer if a rank on another machine seems silent.
- A job's node that cannot execute the program costs one timeout in place of 2 s.
- With a million learning synapses and drawn delays, the trial of `from_nest` took 10 s of the call's 41 s.
- Until it is resumed, an old `iaf_cond_exp` run with edge files or masks may draw its connections for each command.

## Formats and protocol

The format is still 5, with further fields. `known_mistakes` is 2, and new runs have the salt 81. `run.json` may have `sum_limit` and `doubtful_gains`, a model `first_twin` and `passed_streams`, `saved-with.toml` `follows_populations`, and `machine-N.json` `meetings`.
A mark on several disks ends with its identity. A summary has the step that `run()` was called for. The protocol is 8.
