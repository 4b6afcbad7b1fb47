# Exports and plots

**SONATA** is written in two passes over the record, the first of which only counts. Growing datasets would need one
pass, but also a chunk size, and no size suits both a population of 1e9 spikes and hundreds of nearly silent ones.
The extra pass is cheap: `compare` reads two records of 100M spikes in 0.65 s, and the whole export takes 2.6 s.

**The raster** shows an evenly spaced sample of about 400 neurons on a grid of 900 columns, so its size is bounded:
300 kB of SVG for 100M spikes. A density image of all neurons would be a uniform area for a large network. The rates
use every recorded neuron. The first version left out the name of a population with too few rows for a label; names
are now moved apart instead.

**HDF5 and cairo** are linked into the one program, which with them loads 65 shared libraries and starts in 20 ms.
They are 10 of the 31 ms that a tiny run takes. A plug-in would save that, but the program would then need a second file wherever it
is copied, so it was not built; the CMake options leave them out. SVG needs neither, so a build without them can still plot.

## What the readers want of a report

BMTK 1.0.6 and libsonata (its source of November 2024) were run on the files; Perfetto's rules are from its source only.

- BMTK wants `index_pointer` and `element_pos`. The first is a hard link, and the second is never written, so neither takes room.
- BMTK counts int((stop − start) / step) frames, so the stop is raised by a last digit where that falls short. libsonata adds up the step until it
  is within 1e-6 ms of the stop, and found one frame too many in 110 s at 0.2 ms. Lowering the stop would mend that and cost BMTK its last frame,
  so the step changes instead, by less than the stop's last digit. I had hoped that some step would also keep libsonata's times within its
  tolerance. One does for 110 s at 0.2 ms, but none of those tried for 100 s at 0.1 ms.
- Perfetto drops an arrow whose end comes before its start, and leads the others from the slice that begins first. So a frame's coming is
  delayed to its sending where the clocks disagree, and both ends have a slice of 2 ns.

So the step in `mapping/time` of a very long report can differ from the recorder's interval in about the eleventh digit.

## When `compare` calls two records equal

Samples are matched by their time, neuron, and quantity or synapse type's name, whatever the recorders are called. A neuron whose weights both runs sample must have the same sources in both.
Records differ if only one has samples, if both have some but none in common, if two populations or recorders have swapped names, or if the models are the same but for the names of other sections.
If neither run has saved anything yet, `compare` exits with 2 and not with 0.
