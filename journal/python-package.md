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

The first version listed the switches that it had to refuse, so it dropped what the list lacked, such as initial conductances: 0
spikes for NEST's 57. Now each value needs a rule in `nest_rules`: carried over, harmless, or fixed at its default. The first run
against NEST then named a parrot's `flush_event_send_interval`, which no list had. It also took the largest double for infinity everywhere,
but a `V_reset` there decays back and one at `-inf` does not; and it dropped a `start` at infinity, which started the device at 0.

**A generator with many weights.** Relaying it through a parrot would allow any weights, but needs two steps of delay and shortens the
interval. A stimulus for each weight repeats the waveform. So a stimulus takes an array. For 10,000 values onto 500 neurons:

| | Model file | `from_nest` | Run | Memory of a process |
| --- | ---: | ---: | ---: | ---: |
| A stimulus for each weight, as users reported it | 143 MB | 36 s | 22 s | 1,069 MB |
| An array | under 0.5 MB | 0.2 s | 0.2 s | 12 MB |
