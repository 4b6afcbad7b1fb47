# Bug 2571: a replaced `weight_recorder`'s events could not be read from the kept run

**Found** in 0.10.0 by a model that tested it and had not written it.

**How it showed.** After `SetDefaults` had given a synapse model another recorder, `traces` called the first one unknown, although the script had read its 672 events.

**Cause.** The client described only the present recorders, so its edit dropped the section. Readers know the sections of a run's last model.

**Fix.** `WeightSections` only appends. A change ends the open section at the step up to which spikes have passed, and opens another there. A window that is only lengthened keeps its section, and so does one that has seen nothing yet.
Closed sections stay with their true windows, which `compare` needs. A kept run of 0.10.0 still lacks such a section in its last model.

**Cost.** Each closed section adds about 1.5 µs to each later call. 1,000 calls with a new window each took 2.3, 2.5 and 2.3 s on a busy machine, against 1.6, 1.6 and 1.7 s in 0.10.0.

**Test.** `test_nest_recorder_changes.py`: `each_section_of_a_weight_recorder_can_be_read`.
