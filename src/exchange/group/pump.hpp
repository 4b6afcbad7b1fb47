// Decides which task drives the transport, and puts the others to sleep.
//
// While the main task exchanges it drives the transport itself, and no other thread wakes for a message. The
// service task looks in on a timer, and takes over only once the main task has stayed away for a whole nap.
#pragma once

#include <array>
#include <exception>
#include <memory>
#include <mutex>

#include "exchange/group/fair_mutex.hpp"
#include "exchange/group/wire.hpp"

namespace spikemux::group {

class Pump {
 public:
  static constexpr Duration tick = std::chrono::milliseconds(50);

  /// Called with the lock held.
  class Client : public Receiver {
   public:
    virtual void after_poll() = 0;
    virtual void on_tick(Duration elapsed) = 0;
    virtual void on_failure(std::exception_ptr failure) = 0;
    /// Whether the transport must be driven for a peer to get what was sent.
    virtual bool is_congested() const = 0;
    /// Whether peers can do without the service task.
    virtual bool may_stop() const = 0;
  };

  using Lock = std::unique_lock<FairMutex>;

  Pump(Transport& transport, Scheduler& scheduler, Client& client);

  void start();
  void stop();
  /// Guards the transport and the client. All calls below need it.
  Lock lock() const { return Lock(mutex_); }

  void poll();
  /// The time since the service task's last tick, or 0 if there is no such task.
  Duration unserved() const { return stopping_ || !task_ ? Duration() : scheduler_.now() - last_tick_; }
  /// Releases the lock until something may have happened for `channel`'s task, or at most a short while.
  void sleep(Channel channel, Lock& lock);
  void notify(Channel channel);
  void notify_all();
  /// A background channel is in use, so the service task should be prompt for a while.
  void hasten();
  /// Called when a task goes back to its own work.
  void on_return(Channel channel) {
    if (channel == Channel::main) ++main_visits_;
    if (service_.state == State::napping && client_.is_congested()) hasten();
  }

 private:
  enum class State : std::uint8_t { awake, on_signal, napping, on_transport };

  struct Sleeper {
    std::unique_ptr<Signal> signal;
    State state = State::awake;
  };

  void serve();
  void serve_once(Lock& lock);
  TimePoint next_tick() const;
  void block(Sleeper& sleeper, State state, Duration limit, Lock& lock);
  void rouse(Sleeper& sleeper);
  Sleeper& main_task() { return tasks_[index_of(Channel::main)]; }

  Transport& transport_;
  Scheduler& scheduler_;
  Client& client_;
  mutable FairMutex mutex_;
  std::array<Sleeper, channel_count> tasks_;
  Sleeper service_;
  const Sleeper* on_transport_ = nullptr;
  std::uint64_t main_visits_ = 0;
  std::uint64_t visits_seen_ = 0;
  std::uint64_t still_ticks_ = 0;  // that the main task has spent in one wait on the transport
  bool hastened_ = false;
  bool stopping_ = false;
  TimePoint hasty_until_;
  Duration phase_;
  TimePoint last_tick_;
  std::unique_ptr<Task> task_;
};

}  // namespace spikemux::group
