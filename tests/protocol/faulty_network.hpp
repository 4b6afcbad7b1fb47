// A network between threads that can cut links, mangle messages, and hold several processes of one rank.
#pragma once

#include <condition_variable>
#include <list>
#include <mutex>
#include <random>

#include "spikemux/transport.hpp"

namespace spikemux::test {

class FaultyNetwork {
 public:
  /// Turns a message that was sent into those that arrive.
  using Mangle = std::function<std::vector<Bytes>(const Bytes& message, std::mt19937_64& random)>;

  class Port final : public Transport {
   public:
    Port(FaultyNetwork& network, Rank rank) : network_(network), rank_(rank) {
      const std::lock_guard lock(network_.mutex_);
      network_.ports_[rank].push_back(this);
    }
    ~Port() override {
      const std::lock_guard lock(network_.mutex_);
      network_.ports_[rank_].remove(this);
    }

    /// Nothing comes in or goes out.
    void set_isolated(bool isolated) {
      const std::lock_guard lock(network_.mutex_);
      isolated_ = isolated;
    }

    Rank rank() const override { return rank_; }
    const Machines& machines() const override { return network_.machines_; }
    std::size_t backlog(Rank) const override { return 0; }

    void send(Rank to, std::span<const ByteView> parts) override {
      Bytes message;
      for (const ByteView part : parts) ByteWriter(message).raw(part);
      const std::lock_guard lock(network_.mutex_);
      ++network_.messages_;

      if (isolated_ || network_.is_cut_(rank_, to)) return;
      for (const Bytes& copy : network_.mangle_(message, network_.random_)) {
        for (Port* port : network_.ports_[to]) {
          if (!port->isolated_) port->inbox_.emplace_back(rank_, copy);
          port->changed_.notify_one();
        }
      }
    }

    void poll(Receiver& receiver) override {
      std::unique_lock lock(network_.mutex_);
      const auto inbox = std::exchange(inbox_, {});
      lock.unlock();
      for (const auto& [from, message] : inbox) receiver.on_message(from, message);
    }

    void wait(Duration limit, bool) override {
      std::unique_lock lock(network_.mutex_);
      changed_.wait_for(lock, limit, [this] { return woken_ || !inbox_.empty(); });
      woken_ = false;
    }

    void wake() override {
      const std::lock_guard lock(network_.mutex_);
      woken_ = true;
      changed_.notify_one();
    }

   private:
    FaultyNetwork& network_;
    Rank rank_;
    std::condition_variable changed_;
    std::vector<std::pair<Rank, Bytes>> inbox_;
    bool woken_ = false;
    bool isolated_ = false;
  };

  explicit FaultyNetwork(Machines machines) : machines_(std::move(machines)), ports_(machines_.processes()) {}

  const Machines& machines() const { return machines_; }

  void cut(std::function<bool(Rank from, Rank to)> is_cut) {
    const std::lock_guard lock(mutex_);
    is_cut_ = std::move(is_cut);
  }
  void heal() {
    cut([](Rank, Rank) { return false; });
  }
  void set_mangle(Mangle mangle) {
    const std::lock_guard lock(mutex_);
    mangle_ = std::move(mangle);
  }

  std::uint64_t messages() const {
    const std::lock_guard lock(mutex_);
    return messages_;
  }

 private:
  mutable std::mutex mutex_;
  Machines machines_;
  std::vector<std::list<Port*>> ports_;
  std::function<bool(Rank, Rank)> is_cut_ = [](Rank, Rank) { return false; };
  Mangle mangle_ = [](const Bytes& message, std::mt19937_64&) { return std::vector<Bytes>{message}; };
  std::mt19937_64 random_{1};
  std::uint64_t messages_ = 0;
};

}  // namespace spikemux::test
