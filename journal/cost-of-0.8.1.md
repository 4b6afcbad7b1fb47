# What the fixes of 0.8.1 cost

`bench/suite/suite.py --repeats 1 --scale 0.2 --core-s 12 --seed 83` ran on 32 cores of an AMD EPYC, in turns. It took 20.5, 33.2 and 26.5 s with 0.7.1, and 25.4, 23.5 and 19.1 s with `163e08c7`.
The host was busy, so single models varied up to fourfold with either version. The worst by the medians was `learning_areas`, with real-time factors of 2.07, 1.17 and 0.60 against 0.73, 0.73 and 0.70. The two quietest runs differ by 7%, in favour of the fixes.

Of the following, only the cost of `from_nest` was timed.

- On several disks, each epoch has one more synced write and three small collectives. Each further disk reads its model's files in each epoch, and at the end. A finished run's `resume` reads the older checkpoint too.
- Four or more disks in two or three machines take half as much room again for checkpoints, as do three that an eviction has left. A move of slices writes about an eighth more.
- `status` takes up to 2.5 s longer if a rank on another machine seems silent.
- A job's node that cannot execute the program costs one timeout in place of 2 s.
- With a million learning synapses and drawn delays, the trial of `from_nest` took 10 s of the call's 41 s.
- Until it is resumed, an old `iaf_cond_exp` run with edge files or masks may draw its connections for each command.

## Formats and protocol

The format is still 5, with further fields. `known_mistakes` is 2, and new runs have the salt 81. `run.json` may have `sum_limit` and `doubtful_gains`, a model `first_twin` and `passed_streams`, `saved-with.toml` `follows_populations`, and `machine-N.json` `meetings`.
A mark on several disks ends with its identity. A summary has the step that `run()` was called for. The protocol is 8.
