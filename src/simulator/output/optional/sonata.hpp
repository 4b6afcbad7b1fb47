// Writes SONATA files. The writers are built only with HDF5.
#pragma once

#include "simulator/output/destination.hpp"
#include "simulator/output/sample_table.hpp"

namespace spikemux::sim {

void write_sonata(Selection& selection, const Path& file);
void write_sonata_report(const Selection& selection, SampleTable& table, const Path& file);

/// Has `write` make the file. Without HDF5, a generic lambda that calls a writer is never instantiated.
template <class Write>
void export_sonata([[maybe_unused]] const Path& output, [[maybe_unused]] Write write) {
#ifdef SPIKEMUX_HAS_HDF5
  if (output.empty()) throw InputError("a SONATA file cannot go to standard output; give --output FILE");
  Destination destination(output);
  destination.refuse_earlier_content();
  write(destination.path_to_write());
  destination.commit();
#else
  throw InputError("SONATA needs HDF5, which this spikemux was built without; install HDF5 and build again");
#endif
}

}  // namespace spikemux::sim
