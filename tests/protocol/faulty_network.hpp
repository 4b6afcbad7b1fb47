// A network between threads that can cut links, mangle messages, and hold several processes of one rank.
#pragma once

#include <atomic>
#include <condition_variable>
#include <list>
#include <mutex>
#include <random>
#include <thread>

#include "spikemux/transport.hpp"

namespace spikemux::test {

class FaultyNetwork {
  struct Address;

 public:
  /// Turns a message that was sent into those that arrive. Like a cut, it is called for several ranks at
  /// once.
  using Mangle = std::function<std::vector<Bytes>(const Bytes& message, std::mt19937_64& random)>;

  class Port final : public Transport {
   public:
    Port(FaultyNetwork& network, Rank rank)
        : network_(network), rank_(rank), address_(network.addresses_[rank]) {
      const std::lock_guard lock(address_.mutex);
      address_.ports.push_back(this);
    }
    ~Port() override {
      const std::lock_guard lock(address_.mutex);
      address_.ports.remove(this);
    }

    /// Nothing comes in or goes out.
    void set_isolated(bool isolated) {
      isolated_ = isolated;
      network_.for_each_address([](Address&) {});  // waits for the messages that are under way
    }

    /// The main task, which alone spins, does not come back from a wait.
    void set_stuck(bool stuck) { stuck_ = stuck; }

    Rank rank() const override { return rank_; }
    const Machines& machines() const override { return network_.machines_; }
    std::size_t backlog(Rank) const override { return 0; }

    void send(Rank to, std::span<const ByteView> parts) override {
      Bytes message;
      for (const ByteView part : parts) ByteWriter(message).raw(part);
      Address& address = network_.addresses_[to];
      const std::lock_guard lock(address.mutex);
      ++address.messages;

      if (isolated_ || address.is_cut(rank_, to)) return;
      for (const Bytes& copy : address.mangle(message, address.random)) {
        for (Port* port : address.ports) {
          if (!port->isolated_) port->inbox_.emplace_back(rank_, copy);
          port->changed_.notify_one();
        }
      }
    }

    void poll(Receiver& receiver) override {
      std::unique_lock lock(address_.mutex);
      const auto inbox = std::exchange(inbox_, {});
      lock.unlock();
      for (const auto& [from, message] : inbox) receiver.on_message(from, message);
    }

    void wait(Duration limit, bool spin) override {
      while (spin && stuck_) std::this_thread::sleep_for(std::chrono::milliseconds(1));
      std::unique_lock lock(address_.mutex);
      changed_.wait_for(lock, limit, [this] { return woken_ || !inbox_.empty(); });
      woken_ = false;
    }

    void wake() override {
      const std::lock_guard lock(address_.mutex);
      woken_ = true;
      changed_.notify_one();
    }

   private:
    FaultyNetwork& network_;
    Rank rank_;
    Address& address_;
    std::condition_variable changed_;
    std::vector<std::pair<Rank, Bytes>> inbox_;
    bool woken_ = false;
    std::atomic<bool> isolated_ = false;
    std::atomic<bool> stuck_ = false;
  };

  explicit FaultyNetwork(Machines machines)
      : machines_(std::move(machines)), addresses_(machines_.processes()) {
    for (Rank rank = 0; rank < addresses_.size(); ++rank) addresses_[rank].random.seed(1 + rank);
  }

  const Machines& machines() const { return machines_; }

  void cut(const std::function<bool(Rank from, Rank to)>& is_cut) {
    for_each_address([&](Address& address) { address.is_cut = is_cut; });
  }
  void heal() {
    cut([](Rank, Rank) { return false; });
  }
  void set_mangle(const Mangle& mangle) {
    for_each_address([&](Address& address) { address.mangle = mangle; });
  }

  std::uint64_t messages() {
    std::uint64_t count = 0;
    for_each_address([&](const Address& address) { count += address.messages; });
    return count;
  }

 private:
  /// Where messages to one rank arrive. Each has its own lock: behind a single one, the threads of a large
  /// run queue for every message, and on a busy machine a step takes seconds.
  struct Address {
    std::mutex mutex;
    std::list<Port*> ports;
    std::function<bool(Rank, Rank)> is_cut = [](Rank, Rank) { return false; };
    Mangle mangle = [](const Bytes& message, std::mt19937_64&) { return std::vector<Bytes>{message}; };
    std::mt19937_64 random;
    std::uint64_t messages = 0;
  };

  void for_each_address(const std::function<void(Address&)>& visit) {
    for (Address& address : addresses_) {
      const std::lock_guard lock(address.mutex);
      visit(address);
    }
  }

  Machines machines_;
  std::vector<Address> addresses_;
};

}  // namespace spikemux::test
