// A faultless network between ranks that are threads of one test process.
#pragma once

#include <condition_variable>
#include <exception>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <utility>
#include <vector>

#include "spikemux/transport.hpp"

namespace spikemux::test {

/// Must outlive its transports.
class LocalNetwork {
 public:
  explicit LocalNetwork(Machines machines) : machines_(std::move(machines)), ports_(machines_.processes()) {}

  /// Called again after the rank's last transport is gone, it gives that of a restarted process: what was
  /// on its way is lost, and its peers see their links come up anew.
  std::unique_ptr<Transport> attach(Rank rank) {
    Port& port = ports_[rank];
    std::vector<bool> linked;
    {
      const std::lock_guard lock(port.mutex);
      port.linked.resize(ports_.size());
      if (std::exchange(port.attached_before, true)) {
        port.events.clear();
        linked = port.linked;
      }
    }
    for (Rank peer = 0; peer < linked.size(); ++peer) {
      if (!linked[peer]) continue;
      post(rank, {peer, true, {}});
      post(peer, {rank, true, {}});
    }
    return std::make_unique<End>(*this, rank);
  }

 private:
  struct Event {
    Rank peer;
    bool is_link;
    Bytes message;
  };

  struct Port {
    std::mutex mutex;
    std::condition_variable changed;
    std::vector<Event> events;
    std::vector<bool> linked;
    bool woken = false;
    bool attached_before = false;
  };

  class End final : public Transport {
   public:
    End(LocalNetwork& network, Rank rank) : network_(network), port_(network.ports_[rank]), rank_(rank) {}

    Rank rank() const override { return rank_; }
    const Machines& machines() const override { return network_.machines_; }
    std::size_t backlog(Rank) const override { return 0; }

    void send(Rank to, std::span<const ByteView> parts) override {
      Bytes message;
      for (const ByteView part : parts) ByteWriter(message).raw(part);
      if (message.size() > max_message_bytes) throw UsageError("a message is too long for the transport");
      if (to == rank_ || to >= network_.ports_.size()) throw UsageError("a message must go to another rank");
      network_.link(rank_, to);
      network_.link(to, rank_);
      network_.post(to, {rank_, false, std::move(message)});
    }

    void poll(Receiver& receiver) override {
      std::unique_lock lock(port_.mutex);
      const std::vector<Event> events = std::exchange(port_.events, {});
      lock.unlock();
      for (const Event& event : events) {
        event.is_link ? receiver.on_link(event.peer) : receiver.on_message(event.peer, event.message);
      }
    }

    void wait(Duration limit, bool) override {
      std::unique_lock lock(port_.mutex);
      port_.changed.wait_for(lock, std::min<Duration>(limit, std::chrono::hours(1)),
                             [this] { return port_.woken || !port_.events.empty(); });
      port_.woken = false;
    }

    void wake() override {
      const std::lock_guard lock(port_.mutex);
      port_.woken = true;
      port_.changed.notify_one();
    }

   private:
    LocalNetwork& network_;
    Port& port_;
    Rank rank_;
  };

  void link(Rank rank, Rank peer) {
    Port& port = ports_[rank];
    const std::lock_guard lock(port.mutex);
    port.linked.resize(ports_.size());
    if (port.linked[peer]) return;
    port.linked[peer] = true;
    port.events.push_back({peer, true, {}});
    port.changed.notify_one();
  }

  void post(Rank to, Event event) {
    Port& port = ports_[to];
    const std::lock_guard lock(port.mutex);
    port.events.push_back(std::move(event));
    port.changed.notify_one();
  }

  Machines machines_;
  std::vector<Port> ports_;
};

/// Runs `body(rank)` for every rank, each on its own thread, and rethrows the error that came first.
inline void run_threads(Rank processes, const std::function<void(Rank)>& body) {
  std::mutex mutex;
  std::exception_ptr first_error;
  std::vector<std::jthread> threads;
  for (Rank rank = 0; rank < processes; ++rank) {
    threads.emplace_back([&, rank] {
      try {
        body(rank);
      } catch (...) {
        const std::lock_guard lock(mutex);
        if (!first_error) first_error = std::current_exception();
      }
    });
  }
  threads.clear();
  if (first_error) std::rethrow_exception(first_error);
}

/// As run_threads, on a LocalNetwork. A rank that throws does not interrupt the others.
inline void run_ranks(const Machines& machines, const std::function<void(Transport&)>& body) {
  LocalNetwork network(machines);
  run_threads(machines.processes(), [&](Rank rank) { body(*network.attach(rank)); });
}

/// `processes` ranks in blocks on machines named host0, host1, ...
inline Machines make_machines(Rank processes, Machine count = 1) {
  std::vector<std::string> names;
  for (Machine machine = 0; machine < count; ++machine) names.push_back("host" + std::to_string(machine));
  return Machines::in_blocks(std::move(names), processes);
}

}  // namespace spikemux::test
