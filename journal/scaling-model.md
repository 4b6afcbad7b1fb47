# The stand-in and the cost model

**The stand-in's rate.** Scaling the weights by the root of the in-degree was expected to hold the rate at every
size. In NEST it gave 4.7 to 5.7 Hz for in-degrees of 58 to 691, but 3.2 Hz for all of 1 to 43. There the busy
neurons' share of the in-degree rounds to zero, and with it their input. 110 Hz more drive stands in for it, and
gives 4.8 to 5.4 Hz.

**No remote shell.** Every machine starts the same command. With the sizes in rising order, the unused machines
would wait in the next run's handshake, knock at the busy ones' ports, and need a time-out longer than the study.
In falling order, a machine simply leaves when it is no longer needed.

**The model.** Computing and the rest of an interval are fitted apart, by non-negative least squares on relative
errors; absolute ones would let the slowest run decide everything. With a dozen runs and eight costs, the error
on the fitted runs says little, so each run is predicted from the others. A prediction replaces the costs per
round, message and byte, and keeps the rest. How well 48 cores share one memory cannot be learnt from one-core
machines, so it is an option, and the output names it as an assumption.
