// DIR/status/vitals-EPOCH: the vital signs that one epoch has measured. docs/builders/formats.md has the
// format. Like the status, they are not synced, and a run never fails for them.
#pragma once

#include <optional>

#include "launch/status/background_writer.hpp"
#include "simulator/model/vitals.hpp"
#include "spikemux/communicator.hpp"
#include "spikemux/disk.hpp"

namespace spikemux::launch {

class VitalsFile {
 public:
  /// Throws an Error if it cannot be created.
  VitalsFile(const Path& folder, std::uint64_t run, Epoch epoch, const sim::VitalsLegend& legend);

  void add(const sim::Vitals& vitals);
  /// Until all is written, unless the disk hangs.
  void flush();

 private:
  BackgroundWriter writer_;
};

/// What the files of that run hold, without what is damaged. Steps that were simulated again count once.
sim::VitalsCourse read_vitals(const Path& folder, std::uint64_t run);
/// Likewise, but with one reading at most.
sim::VitalsCourse read_last_vitals(const Path& folder, std::uint64_t run);

/// What the files of a run that reaches the model's end take.
double vitals_bytes(const sim::Model& model);

}  // namespace spikemux::launch
