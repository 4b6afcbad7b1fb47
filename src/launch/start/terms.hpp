// What the roll call carries for a run without reading it: each member's holdings, and the terms of all.
#pragma once

#include "launch/agreement/card.hpp"
#include "launch/folder/manifest.hpp"
#include "spikemux/communicator.hpp"

namespace spikemux::launch {

struct Holdings {
  std::optional<Manifest> manifest;  ///< Of its copy of the model, if it has an intact one.
  std::uint64_t launcher = 0;        ///< See Launchers.
  Epoch newest_epoch = 0;            ///< On its disk.

  Bytes encode() const;
  static Holdings of(const Card& card);
};

struct RunTerms {
  std::optional<Manifest> manifest;  ///< Without files. Empty if no member has one.
  Machine origin = 0;                ///< The member that it came from.
  Launchers launchers = {};          ///< By host.
  Epoch newest_epoch = 0;            ///< On any disk.

  /// With the newest manifest that any of `cards` holds.
  static RunTerms draft(const std::map<Machine, const Card*>& cards, Machine hosts);
  Terms encode() const;
  static RunTerms of(const Terms& terms);
};

}  // namespace spikemux::launch
