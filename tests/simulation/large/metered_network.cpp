#include "simulation/large/metered_network.hpp"

#include <array>
#include <utility>

namespace spikemux::simulation {

/// Puts the sender's round before each message.
class MeteredNetwork::Port final : public Transport, Receiver {
 public:
  Port(MeteredNetwork& owner, Transport& inner) : owner_(owner), inner_(inner) {}

  Rank rank() const override { return inner_.rank(); }
  const Machines& machines() const override { return inner_.machines(); }
  std::size_t backlog(Rank to) const override { return inner_.backlog(to); }
  void wait(Duration limit, bool spin) override { inner_.wait(limit, spin); }
  void wake() override { inner_.wake(); }

  void stop_calling(Rank peer) override {
    Meter& meter = owner_.meters_[machines().of(rank())];
    if (!linked_.contains(peer)) meter.calls_given_up += meter.links.erase({rank(), peer});
    inner_.stop_calling(peer);
  }

  void poll(Receiver& receiver) override {
    receiver_ = &receiver;
    inner_.poll(*this);
  }

  void send(Rank to, std::span<const ByteView> parts) override {
    const bool leaves = machines().of(to) != machines().of(rank());
    Bytes message;
    ByteWriter writer(message);
    writer.put<std::uint32_t>(round_ + (leaves ? 1 : 0));
    for (const ByteView part : parts) writer.raw(part);
    auto pass_on = [this, to, message = std::move(message)] {
      inner_.send(to, std::array{ByteView(message)});
    };
    const Duration delay = leaves ? owner_.count(rank(), to) : 0s;
    delay > 0s ? owner_.timeline_.after(delay, std::move(pass_on)) : pass_on();
  }

 private:
  void on_link(Rank peer) override {
    linked_.insert(peer);
    receiver_->on_link(peer);
  }

  void on_message(Rank from, ByteView message) override {
    ByteReader reader(message);
    round_ = std::max(round_, reader.get<std::uint32_t>());
    owner_.round_ = std::max(owner_.round_, round_);
    receiver_->on_message(from, reader.rest());
  }

  MeteredNetwork& owner_;
  Transport& inner_;
  Receiver* receiver_ = nullptr;
  std::set<Rank> linked_;
  std::uint32_t round_ = 0;
};

MeteredNetwork::MeteredNetwork(Timeline& timeline, const Machines& machines, Duration longest_wake_up)
    : timeline_(timeline),
      machines_(machines),
      longest_wake_up_(longest_wake_up),
      meters_(machines.count()) {}

MeteredNetwork::~MeteredNetwork() = default;

Transport& MeteredNetwork::attach(Actor& actor, Rank rank) {
  Transport& inner = network_.attach(actor, machines_.of(rank), machines_, rank, [] {});
  return *ports_.emplace_back(std::make_unique<Port>(*this, inner));
}

Duration MeteredNetwork::count(Rank from, Rank to) {
  Meter& meter = meters_[machines_.of(from)];
  ++meter.messages;
  meter.links.emplace(from, to);
  meter.most_links = std::max(meter.most_links, meter.links.size());
  Path& path = meter.paths[machines_.of(to)];
  const Duration now = timeline_.now();
  if (now - std::exchange(path.last_used, now) > 30s && longest_wake_up_ > 0s) {
    path.open_from = now + timeline_.chance().up_to(longest_wake_up_);
  }
  return path.open_from - now;
}

Costs MeteredNetwork::take_costs() {
  Costs costs{.rounds = round_ - std::exchange(round_taken_, round_)};
  for (Meter& meter : meters_) {
    costs.links = std::max(costs.links, std::exchange(meter.most_links, meter.links.size()));
    costs.calls_given_up = std::max(costs.calls_given_up, meter.calls_given_up);
    costs.messages = std::max(costs.messages, std::exchange(meter.messages, 0));
  }
  return costs;
}

}  // namespace spikemux::simulation
