#include "spikemux/mpi_transport.hpp"

#include <unistd.h>

#include <atomic>
#include <limits>
#include <mutex>
#include <utility>

#include "base/spin.hpp"
#include "spikemux/scheduler.hpp"
#include "transport/message.hpp"
#include "transport/mpi/call_lock.hpp"
#include "transport/mpi/communicator_handle.hpp"
#include "transport/mpi/thread_level.hpp"
#include "transport/mpi/transfers.hpp"

namespace spikemux {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr Duration spin_limit = 2ms;
constexpr Duration closing_limit = 5s;
constexpr std::size_t most_open_sends = 16;  // for each peer; a paused one must not use up MPI's resources

class MpiTransport final : public Transport {
 public:
  MpiTransport(MPI_Comm communicator, std::shared_ptr<std::mutex> calls, bool can_be_shut_out)
      : communicator_(communicator), can_be_shut_out_(can_be_shut_out), calls_(std::move(calls)) {
    // MPI_Finalize deletes these attributes first, while MPI still works.
    const auto on_delete = [](MPI_Comm, int, void* transport, void*) {
      static_cast<MpiTransport*>(transport)->end();
      return MPI_SUCCESS;
    };
    check_mpi(MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, on_delete, &key_, nullptr),
              "MPI_Comm_create_keyval");
    check_mpi(MPI_Comm_set_attr(MPI_COMM_SELF, key_, this), "MPI_Comm_set_attr");
  }

  ~MpiTransport() override {
    if (!end()) return;
    MPI_Comm_delete_attr(MPI_COMM_SELF, key_);
    MPI_Comm_free_keyval(&key_);
  }

  Rank rank() const override { return rank_; }
  const Machines& machines() const override { return machines_; }
  const char* name() const override { return "mpi"; }
  bool can_be_shut_out() const override { return can_be_shut_out_; }

  void send(Rank to, std::span<const ByteView> parts) override {
    Bytes message(checked_size(*this, to, parts));
    copy_from_parts(parts, 0, message);
    const std::lock_guard lock(calls_);
    transfers().send(to, std::move(message));
    note_link(to);
  }

  std::size_t backlog(Rank to) const override {
    const std::lock_guard lock(calls_);
    return transfers().backlog(to);
  }

  void poll(Receiver& receiver) override {
    arrived_.clear();
    std::unique_lock lock(calls_);
    transfers().progress();
    transfers().take_arrived(arrived_);
    for (const Transfers::Arrival& message : arrived_) note_link(message.from);
    const std::vector<Rank> links = std::exchange(new_links_, {});
    lock.unlock();
    for (const Rank peer : links) receiver.on_link(peer);
    for (const Transfers::Arrival& message : arrived_) receiver.on_message(message.from, message.bytes);
  }

  /// MPI has no wait with a time limit, so this one looks between naps that grow with the time waited.
  void wait(Duration limit, bool spin) override {
    const TimePoint start = Clock::now();
    if (spin && may_spin_ && spin_until(std::min(limit, spin_limit), [this] { return has_news(); })) return;
    while (!has_news()) {
      const Duration waited = Clock::now() - start;
      if (waited >= limit) return;
      nap_->wait(std::min(std::clamp<Duration>(waited / 8, 10us, 1ms), limit - waited));
    }
  }

  void wake() override {
    woken_.store(true);
    nap_->notify();
  }

 private:
  Transfers& transfers() const {
    if (!transfers_) throw UsageError("the MPI transport is used after MPI_Finalize");
    return *transfers_;
  }

  /// False if it had ended before.
  bool end() {
    const std::lock_guard lock(calls_.own());
    if (!transfers_) return false;
    try {
      if (close()) {
        transfers_.reset();
        communicator_.free();
        return true;
      }
    } catch (const Fault&) {  // MPI has failed, and nothing more can be done for the peers
    }
    communicator_.abandon();
    static_cast<void>(transfers_.release());  // NOLINT(bugprone-unused-return-value): MPI may still use it
    return true;
  }

  bool has_news() {
    if (woken_.load() && woken_.exchange(false)) return true;
    const std::unique_lock lock(calls_, std::try_to_lock);  // a busy sender must not queue behind a wait
    return lock && (!transfers_ || transfers_->progress() || !new_links_.empty());
  }

  void note_link(Rank peer) {
    if (!is_linked_[peer]) new_links_.push_back(peer);
    is_linked_[peer] = true;
  }

  /// MPI wants every message received and every request completed. Once all farewells are in, which the
  /// barrier shows, nothing more can come. Returns whether that happened in time.
  bool close() {
    const TimePoint deadline = Clock::now() + closing_limit;
    const auto discard_until = [&](const auto& is_done) {
      for (; !is_done(); std::this_thread::sleep_for(20us)) {
        if (Clock::now() >= deadline) return false;
        transfers_->progress();
        std::vector<Transfers::Arrival> unread;
        transfers_->take_arrived(unread);
      }
      return true;
    };
    for (Rank peer = 0; peer < machines_.processes(); ++peer) {
      if (is_linked_[peer]) transfers_->send_farewell(peer);
    }
    if (!discard_until([this] { return transfers_->is_idle(); })) return false;
    MPI_Request barrier = MPI_REQUEST_NULL;
    check_mpi(MPI_Ibarrier(communicator_.get(), &barrier), "MPI_Ibarrier");
    return discard_until([&] { return has_completed(barrier) && transfers_->is_idle(); });
  }

  CommunicatorHandle communicator_;
  const Rank rank_ = communicator_.rank();
  const Machines machines_ = communicator_.find_machines();
  const bool may_spin_ = std::ssize(machines_.ranks_on(machines_.of(rank_))) <= sysconf(_SC_NPROCESSORS_ONLN);

  const bool can_be_shut_out_;
  int key_ = MPI_KEYVAL_INVALID;

  mutable CallLock calls_;  ///< Held for every MPI call, and for the next three members.
  /// Null after the end. If the application can shut it out, the application's own call must find all sends
  /// begun.
  std::unique_ptr<Transfers> transfers_ = std::make_unique<Transfers>(
      communicator_.get(), machines_.processes(),
      can_be_shut_out_ ? std::numeric_limits<std::size_t>::max() : most_open_sends);
  std::vector<bool> is_linked_ = std::vector<bool>(machines_.processes());
  std::vector<Rank> new_links_;

  std::vector<Transfers::Arrival> arrived_;
  std::atomic<bool> woken_ = false;
  std::unique_ptr<Signal> nap_ = make_system_scheduler()->make_signal();
};

}  // namespace

std::unique_ptr<Transport> make_mpi_transport(MPI_Comm communicator, std::shared_ptr<std::mutex> calls) {
  if (mpi_is_running() && provided_thread_level() == MPI_THREAD_MULTIPLE)
    return std::make_unique<MpiTransport>(communicator, nullptr, false);
  return std::make_unique<MpiTransport>(communicator, std::move(calls), true);
}

std::unique_ptr<Transport> make_session_transport(std::shared_ptr<std::mutex> calls) {
  return std::make_unique<MpiTransport>(MPI_COMM_WORLD, std::move(calls), false);
}

}  // namespace spikemux
