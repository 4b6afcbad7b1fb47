# Bug 2636: the ranks' alarm keeps a slow link full for ever

**Found** in 0.10.0 by a model that tested it and had not written it.

**How it showed.** Of 32 machines, one had a link of 115 packets a second. After another's pause of 4 s, the run did at most 60 steps in a minute.

**Cause.** In an alarm, every neighbour probed the slow rank 20 times a second, repeated unanswered probes, and dialled its link anew. So it counted as missing, which kept the alarm up. Ranks that found it by a knock opened further links to it, and hung up when those were slow.

**Fix.** A peer whose answers queue is left alone for a multiple of their delay. Probes, greetings and queries are not repeated behind one that is still under way. A rank asks for few calls when it is knocked at, and a rank that hears few others soon knocks slowly. See [the design](../watching-many-machines.md).

**Test.** `LargeRuns.LeaveASlowLinkRoomInALongWait` and `LargeRuns.KnockEverLessFromAMachineThatHearsNobody`.
