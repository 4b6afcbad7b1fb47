# Binding workers and placing memory

## The problem

A run was bound if it needed more than half of the allowed hardware threads. The users' 48 threads on 48 cores with SMT
need exactly half of 96, so they ran unbound: two could share a core while another was idle, and a worker could leave the
socket that held its memory. This was found by reading the code. No machine with SMT or two NUMA nodes was at hand, so
**nothing here was timed**; the choices are tested on hwloc's synthetic topologies.

## Decisions

- The rule counts physical cores. While there are enough, only each core's first hardware thread is used. Without that
  step hwloc weighs cores by their allowed threads, and a mask with both threads of one core and one of the next would put two
  workers on the first.
- Memory is placed by first touch: a bound worker allocates and fills its own neurons, pending input and tables. Bound workers
  also set the explicit local policy, which keeps the kernel's automatic NUMA balancing away from their pages.
- Not chosen: interleaving everything, which would make half of each worker's own input remote; and `mbind` for the shared
  synapses, which needs the workers' nodes inside the library. All workers scatter synapses into that array from the start of
  the build, so first touch already deals its huge pages among them.

Huge pages were checked in `/proc/PID/smaps` on 6 workers: they hold 99% of the resident memory of `microcircuit` and of `cortex_500k_fanout`. The rest is mostly the
neurons' state, which is read in order and prefetched.

## The rules of 0.4.0

A run that needs more than half of the physical cores binds each worker to one, neighbours in the cache side by side, unless
another run has reserved them. Workers share a core's hardware threads only if they outnumber the cores. The run lets go
whenever a worker has to queue for its core, and binds again after 2 s of calm. A bound worker's memory stays on its NUMA
node, unless you set a policy with `numactl` or `srun --mem-bind`.
