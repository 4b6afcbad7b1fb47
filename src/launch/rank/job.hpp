// What all ranks on a machine are to do.
#pragma once

#include "launch/folder/manifest.hpp"
#include "spikemux/communicator.hpp"

namespace spikemux::launch {

struct Job {
  Path folder;
  Manifest manifest;
  Settings settings;
  sim::Model model;
  double largest_share = 1;  ///< That --shares auto may give a rank here, as a multiple of an equal one.
  Launchers launchers = {};
};

}  // namespace spikemux::launch
