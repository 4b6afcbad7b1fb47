# Finding the cut links before choosing whom to evict

**The problem.** The manual says that of two machines that cannot reach each other, the one with more broken connections goes. The leader knew too little for that.
Ranks told it of one link on which they waited (bug 596). It took the machines that it did not hear for dead (bug 478), and had one clock for all cuts (bug 597).

| Option | Outcome |
| --- | --- |
| Ranks report all peers that do not answer | Not built. They still know only the links that the run uses, and the report of a machine that the leader does not hear never arrives. |
| All launchers call each other in every wait | Not built. A thousand machines would open half a million connections. |
| Once there is a cut, the leader names up to eight machines, which all its followers call | Chosen. A dead machine alone causes no further calls. |

**What it took beyond that.** We ran the simulation of generations with 1,000 drawn faults: 4 to 9 machines, 1 to 4 cut links, some of them one way, and in a quarter of the runs a crash too.

- A leader with two cut links may not reach enough voters to leave itself out. So it leaves the lead to the next machine until the wait ends.
- The first version went on in 727 runs, against 714 before, but lost 7 that had gone on before. A generation that had not run took every machine back that answered, so the ends of two cuts took turns for ever.
  Now the machines that were left out are called too, and one that would bring a cut link back stays out.
- A machine that was left out gave up after its timeout, and took the others along. Only a member of the generation can do that now.
- On four machines with two separate cuts, no majority is possible. Rival leaders kept proposing generations, which began every timeout anew. Not uniting all machines beside a known cut did not end that alone.
  Now a leader evicts only if a majority is left once every known cut has lost an end.

In the end, 891 of the 1,000 runs go on. None that went on before fails now, or loses more machines.

**Costs.** An end of a cut link goes after 3 s at the earliest, since the calls need that long. If the leader is that end, the next one counts anew. A launcher's message has three more sets of machines and a flag.
The rules for entering a generation, on which safety rests, are unchanged.

**Limits.** The ends are chosen greedily, and go one at a time. With more than eight ends, the links of the others count only as far as ranks or the leader notice them.
