// What the MPI transport holds for each of its MPI calls.
#pragma once

#include <memory>
#include <mutex>
#include <utility>

#include "spikemux/transport.hpp"

namespace spikemux {

class CallLock {
 public:
  /// `shared` is for others that call MPI, and may be null.
  explicit CallLock(std::shared_ptr<std::mutex> shared) : shared_(std::move(shared)) {}

  void lock() {
    if (shared_) shared_->lock();
    own_.lock();
  }
  bool try_lock() { return shared_ ? std::try_lock(*shared_, own_) == -1 : own_.try_lock(); }
  void unlock() {
    own_.unlock();
    if (shared_) shared_->unlock();
  }
  /// Enough to keep the transport's other threads out, for a caller that may hold the shared one already.
  std::mutex& own() { return own_; }

 private:
  std::shared_ptr<std::mutex> shared_;
  std::mutex own_;
};

/// For MpiSession, whose calls never wait for what a transport has yet to send.
std::unique_ptr<Transport> make_session_transport(std::shared_ptr<std::mutex> calls);

}  // namespace spikemux
