# Stored formats 1 and 2

Release 0.4.0 reads these, and writes [version 3](../docs/builders/formats.md), which earlier releases refuse.

| Version | Written by | Difference from the next version |
| --- | --- | --- |
| 2 | 0.3.0 | All parts are whole. Blocks of samples lack the 2^30, and are read wherever they stand. They hold whole steps, laid out like spikes. A sample there is the difference of its recorder and of its source, modulo 2^32, its index (three varints) and its value. |
| 1 | Up to 0.2.1 | An entry of a part's index has 24 bytes: source (u32), size (u32), offset in the file (u64) and the whole checksum (u64). The entries are by ascending source. There are no samples. Marks count by their names. The JSON files have `format` 1 and no checksum, so damage to `run.json` is noticed only from the first `resume` on. |
