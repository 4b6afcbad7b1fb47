// Starts and ends MPI for a program that has no other use for it. Part of spikemux::mpi.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <string>

#include "spikemux/transport.hpp"

namespace spikemux {

/// At most one in a process's life, made and destroyed on one thread. It must outlive its transports.
class MpiSession {
 public:
  MpiSession();
  /// Collective, and so waits for a paused rank without limit. Left by an exception, it does nothing, and
  /// the process's exit then ends the job.
  ~MpiSession();
  MpiSession(const MpiSession&) = delete;
  MpiSession& operator=(const MpiSession&) = delete;

  Rank rank() const { return rank_; }
  Rank size() const { return size_; }
  /// mpi_network_warning() as it was at the start.
  const std::string& network_warning() const { return network_warning_; }
  /// Collective: each process exchanges a message with rank 0, and with its peers in collectives. Unlike
  /// MPI's own collectives, it can tell whom it cannot reach, and gives them to `on_missing` whenever they
  /// change. It returns after `limit` at last.
  void call_roll(Duration limit, const std::function<void(const std::vector<Rank>&)>& on_missing) const;
  /// Collective: every process's value, by rank.
  std::vector<std::uint64_t> gather(std::uint64_t own) const;
  /// Collective: make_mpi_transport for all processes of the job.
  std::unique_ptr<Transport> make_transport() const;
  /// Ends all processes of the job at once: the way out when a peer does not answer. Safe from any
  /// thread, also while the transports are in use.
  [[noreturn]] void abort(int exit_status) const;

 private:
  Rank rank_ = 0;
  Rank size_ = 0;
  std::string network_warning_;
  std::shared_ptr<std::mutex> calls_ = std::make_shared<std::mutex>();
};

}  // namespace spikemux
