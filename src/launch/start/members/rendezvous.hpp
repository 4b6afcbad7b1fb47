// DIR/rendezvous: how ranks that srun started without MPI find each other, through a folder that they share.
#pragma once

#include <array>

#include "launch/folder/files/options.hpp"
#include "launch/start/members/deputy.hpp"
#include "launch/start/members/task_environment.hpp"
#include "launch/system/listener.hpp"
#include "spikemux/tcp_transport.hpp"

namespace spikemux::launch {

/// Before the first rank of a command enters.
void clear_rendezvous(const Path& folder);

/// For a rank that has yet to come, several times a second: those that wait do not take it for missing.
void tell_of_loading(const Path& folder);

/// How a rank that is asked to stop before all have met tells the others, also those that have yet to start.
class StopWord {
 public:
  StopWord(Path folder, const TaskEnvironment& task);

  /// Throws Interrupted if another rank has left it.
  void heed() const;
  /// Call it as this rank ends without having met the others.
  void leave(bool stops_others) const;
  /// Whether a rank has yet to take it, and would take it for an earlier job's if it has yet to start.
  bool may_be_missed() const;

 private:
  std::string heading(Duration now) const;
  std::string read() const;
  bool is_meant() const;

  Path folder_;
  Path file_;
  std::string job_;  // empty if it has no name
  Duration began_;
  Rank rank_;
  Rank ranks_;
};

/// Each rank leaves a note with its address and ports in a private folder. Rank 0 collects them into one
/// table, with a random secret, so that every other rank reads one file however many there are.
class Rendezvous {
 public:
  /// Returns when all ranks have come. Each learns every rank's `binding`.
  Rendezvous(const Path& folder, const TaskEnvironment& task, const std::string& address, Digest binding,
             const Settings& timeouts, Deputy& deputy);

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
