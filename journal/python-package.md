# The Python package

**Problem.** Python users need runs on several processes, and spikes as arrays, with no logic written twice.

| Option | For | Against |
| --- | --- | --- |
| An extension module | No pipe | Ranks are processes anyway; one wheel per Python version; a crash takes the interpreter along |
| Parse the text export | Nothing new | Formats and parses every number |
| Bundle the program and read a binary export (chosen) | One wheel; the command line's checks and messages | 20 ms to start the program for each call |

Only the chosen one was built. Writing 100M spikes takes 1.0 s in binary and 2.4 s as text (`bench_output`).

**`from_nest`.** NEST does not tell which model a copied synapse type came from. The first guess was that its keys and
`sizeof` identify it. A test that copies every synapse model of NEST showed one collision that would have given wrong
spikes silently: `cont_delay_synapse_hpc` looks like `static_synapse_hom_w`. Only the former has a weight in each
connection, which now tells them apart. A guard against generators on plastic synapses was dropped, because NEST
refuses such connections itself.

A stimulus reaches a whole population with one weight. Relaying a generator through a parrot would allow any weights,
but needs two steps of delay and shortens the interval. So populations are split instead, down to single neurons
if every weight differs.
