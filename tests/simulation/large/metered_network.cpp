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

  void hang_up(Rank peer) override {
    after_wake_up(peer, [this, peer] { inner_.hang_up(peer); });
  }

  void poll(Receiver& receiver) override {
    receiver_ = &receiver;
    inner_.poll(*this);
  }

  void send(Rank to, std::span<const ByteView> parts) override {
    after_wake_up(to, [this, to, message = counted(to, parts)] {
      inner_.send(to, std::array{ByteView(message)});
      if (leaves_for(to) && meter().links.emplace(&inner_, to).second) meter().count_links();
    });
  }

  void send_datagram(Rank to, ByteView bytes) override {
    meter().datagrams += leaves_for(to) ? 1 : 0;
    after_wake_up(to, [this, to, message = counted(to, {&bytes, 1})] { inner_.send_datagram(to, message); });
  }

 private:
  bool leaves_for(Rank to) const { return machines().of(to) != machines().of(rank()); }
  Meter& meter() { return owner_.meters_[machines().of(rank())]; }

  Bytes counted(Rank to, std::span<const ByteView> parts) {
    meter().messages += leaves_for(to) ? 1 : 0;
    Bytes message;
    ByteWriter writer(message);
    writer.put<std::uint32_t>(round_ + (leaves_for(to) ? 1 : 0));
    for (const ByteView part : parts) writer.raw(part);
    meter().bytes += leaves_for(to) ? message.size() : 0;
    return message;
  }

  void after_wake_up(Rank to, std::function<void()> action) {
    const Duration delay = leaves_for(to) ? owner_.wake_up(rank(), to) : 0s;
    delay > 0s ? owner_.timeline_.after(delay, std::move(action)) : action();
  }

  void on_link(Rank peer) override { receiver_->on_link(peer); }

  void on_message(Rank from, ByteView message) override {
    ByteReader reader(message);
    round_ = std::max(round_, reader.get<std::uint32_t>());
    owner_.round_ = std::max(owner_.round_, round_);
    receiver_->on_message(from, reader.rest());
  }

  MeteredNetwork& owner_;
  Transport& inner_;
  Receiver* receiver_ = nullptr;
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

void MeteredNetwork::Meter::count_links() {
  std::erase_if(links, [](const auto& link) { return !Network::has_or_calls(*link.first, link.second); });
  most_links = std::max(most_links, links.size());
}

Duration MeteredNetwork::wake_up(Rank from, Rank to) {
  if (longest_wake_up_ == 0s) return 0s;
  Meter& meter = meters_[machines_.of(from)];
  Path& path = meter.paths[machines_.of(to)];
  const Duration now = timeline_.now();
  if (now - std::exchange(path.last_used, now) > 30s) {
    path.open_from = now + timeline_.chance().up_to(longest_wake_up_);
  }
  return path.open_from - now;
}

Costs MeteredNetwork::take_costs() {
  Costs costs{.rounds = round_ - std::exchange(round_taken_, round_)};
  for (Meter& meter : meters_) {
    meter.count_links();
    costs.links = std::max(costs.links, std::exchange(meter.most_links, meter.links.size()));
    costs.datagrams = std::max(costs.datagrams, std::exchange(meter.datagrams, 0));
    costs.bytes = std::max(costs.bytes, std::exchange(meter.bytes, 0));
    costs.messages = std::max(costs.messages, std::exchange(meter.messages, 0));
  }
  return costs;
}

}  // namespace spikemux::simulation
