# A fault among a thousand launchers

## The question

With 0.10.0, 1,008 launchers on 63 machines never recovered from the death of 16. [The new watch](watching-many-machines.md) passes the simulation and the tests with 32 machines on narrow links.
One machine cannot show whether it holds with a thousand real processes, real kernels' queues and a real network. So: does such a run lose one machine while it simulates, and another in its last save,
evict just their launchers within `--evict-after` and 15 s, and end with an undisturbed run's digests?
