// The machines and workers that a forecast is for.
#pragma once

#include <optional>

#include "launch/folder/files/options.hpp"

namespace spikemux::launch {

struct AssumedLayout {
  /// The processes share `machine_count` machines with as many cores as this one, or have one each.
  AssumedLayout(const Settings& settings, std::optional<Machine> machine_count);

  /// A sentence for the user.
  std::string text() const;

  Machines machines;
  Thread threads;
  Worker workers;  ///< Of each process.
};

}  // namespace spikemux::launch
