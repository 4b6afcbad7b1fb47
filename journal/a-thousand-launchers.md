# A fault among a thousand launchers

## The question

With 0.10.0, 1,008 launchers on 63 machines never recovered from the death of 16. [The new watch](watching-many-machines.md) passes the simulation and the tests with 32 machines on narrow links.
One machine cannot show whether it holds with a thousand real processes, real kernels' queues and a real network. So: does such a run lose one machine while it simulates, and another in its last save,
evict just their launchers within `--evict-after` and 15 s, and end with an undisturbed run's digests?

## The run

It does. This is one run of `8c8f9e29`, on 63 virtual machines of 8 cores with 16 launchers each, and etcd 3.4 on a further one.
The model was `areas.py 16 --scale 0.05 --learning` with the seed 90417, for 1,500 ms. The options were `--threads 1 --shares equal --evict-after 20 --spares 16 --timeout 120`.

| Fault | Evicted | Seconds to the eviction | Seconds to the next step |
| --- | --- | ---: | ---: |
| One machine was destroyed with its disk while the run simulated. | Just its 16. The spares took their places. | 21 | 49 |
| Another's launchers were killed in the last save. | Just those 16. The run went on with fewer. | 21 | 47 |

All 976 launchers that were left exited with 0. The digests of the record and of the weights equal those of an undisturbed run on one machine.

| TCP connections that a machine opened or accepted | 0.10.0, in 170 s after its fault | Now, in the whole run |
| --- | ---: | ---: |
| The busiest | 2,500,000 | 18,600 |
| A usual one | 160,000 | about 4,300 |

The first two machines have the most, since [the start still has one leader](bugs/2700-the-start-has-one-leader.md).
During both recoveries and the last save, the log named up to 40 healthy ranks for 1 to 3 s. Each machine had 16 ranks and 16 launchers on 8 cores, so that is probably [bug 147](bugs/147-starved-rank.md).

Not run: 256 machines with one launcher each.
