// Starts, watches and ends a run. Both functions tell the user what happens, and return the exit status.
#pragma once

#include "launch/folder/seat.hpp"
#include "launch/options.hpp"
#include "simulator/model/model_file.hpp"

namespace spikemux::launch {

enum class TransportChoice { automatic, tcp, mpi };

struct Request {
  std::string program = "spikemux";  ///< As the user would type it again.
  Path folder;
  std::optional<Path> model_file;  ///< Empty to resume.
  sim::ModelOverrides overrides;   ///< But for the duration, which is one of the options.
  bool resume_if_started = false;
  Options options;
  Seat seat;
  TransportChoice transport = TransportChoice::automatic;
};

/// As one rank if mpirun or srun started this process, and else as the launcher of this machine's ranks.
/// It forks, so call it before starting any thread.
int simulate(Request request);

int simulate_reference(Request request);

}  // namespace spikemux::launch
