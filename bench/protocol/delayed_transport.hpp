// Holds every incoming message back for a while, as a slower network would.
#pragma once

#include <algorithm>
#include <atomic>
#include <deque>
#include <thread>

#include "spikemux/transport.hpp"

namespace spikemux::bench {

class DelayedTransport final : public Transport, Receiver {
 public:
  DelayedTransport(std::unique_ptr<Transport> inner, Duration delay)
      : inner_(std::move(inner)), delay_(delay) {}

  Rank rank() const override { return inner_->rank(); }
  const Machines& machines() const override { return inner_->machines(); }
  void send(Rank to, std::span<const ByteView> parts) override { inner_->send(to, parts); }
  std::size_t backlog(Rank to) const override { return inner_->backlog(to); }
  void wake() override { inner_->wake(); }

  void poll(Receiver& receiver) override {
    receiver_ = &receiver;
    inner_->poll(*this);
    for (; !held_.empty() && held_.front().due <= Clock::now(); held_.pop_front()) {
      receiver.on_message(held_.front().from, held_.front().bytes);
    }
    next_due_ = held_.empty() ? TimePoint::max() : held_.front().due;
  }

  /// Naps briefly while it holds a message, so that the next one's delay starts about when it comes.
  void wait(Duration limit, bool spin) override {
    const TimePoint due = next_due_;
    if (due == TimePoint::max()) return inner_->wait(limit, spin);
    std::this_thread::sleep_until(std::min(due, Clock::now() + std::chrono::microseconds(50)));
  }

 private:
  using Clock = std::chrono::steady_clock;

  struct Held {
    TimePoint due;
    Rank from;
    Bytes bytes;
  };

  void on_message(Rank from, ByteView message) override {
    held_.push_back({Clock::now() + delay_, from, {message.begin(), message.end()}});
  }
  void on_link(Rank peer) override { receiver_->on_link(peer); }

  std::unique_ptr<Transport> inner_;
  Duration delay_;
  Receiver* receiver_ = nullptr;
  std::deque<Held> held_;
  std::atomic<TimePoint> next_due_ = TimePoint::max();
};

}  // namespace spikemux::bench
