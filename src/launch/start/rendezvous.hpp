// DIR/rendezvous: how ranks that srun started without MPI find each other, through a folder that they share.
#pragma once

#include <array>

#include "launch/start/task_environment.hpp"
#include "launch/system/listener.hpp"
#include "spikemux/tcp_transport.hpp"

namespace spikemux::launch {

/// Before the first rank of a command enters.
void clear_rendezvous(const Path& folder);

/// Each rank leaves a note with its address and ports in a private folder. Rank 0 collects them into one
/// table, with a random secret, so that every other rank reads one file however many there are.
class Rendezvous {
 public:
  /// Returns when all ranks have come. Each learns every rank's `binding`.
  Rendezvous(const Path& folder, const TaskEnvironment& task, const std::string& address, Digest binding,
             Duration timeout);

  const std::vector<Digest>& bindings() const { return bindings_; }

  /// Each stage has its own ports, since one rank may be in the run while another still agrees on it.
  enum Stage : std::size_t { agreeing, running, stages };
  /// Once for each stage.
  std::unique_ptr<Transport> connect(Stage stage, Digest run, bool spin);

 private:
  Rank rank_;
  std::array<ListeningSocket, stages> listeners_;
  std::vector<std::string> host_names_;
  std::vector<Machine> machine_of_rank_;
  std::array<std::vector<Endpoint>, stages> endpoints_;
  std::vector<Digest> bindings_;
  Bytes secret_;
};

}  // namespace spikemux::launch
