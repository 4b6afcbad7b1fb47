#include "launch/rehearsal/lone_rank.hpp"

#include "simulator/engine/state/exchange_cuts.hpp"

namespace spikemux::launch {

LoneRank::LoneRank(const sim::Model& model, const Settings& settings, const Machines& machines, Rank rank,
                   Workers& workers)
    : model_(model),
      workers_(workers),
      placement_(settings.engine.placement(model, settings.processes)),
      inputs_(model, placement_),
      others_(machines, rank, [this](Rank other) { return inputs_.sources_of(other); }),
      communicator_(others_.transport(), *scheduler_, {.routing = settings.routing, .stand_ins = &others_}),
      engine_(model, communicator_, workers, settings.engine),
      maker_(model) {
  communicator_.join();
  engine_.connect();
  engine_.reset();
}

std::vector<SourceId> LoneRank::neurons() const {
  const Rank rank = communicator_.rank();
  std::vector<SourceId> neurons(placement_.count_on(rank));
  for (std::uint32_t i = 0; i < neurons.size(); ++i) neurons[i] = placement_.source_at(rank, i);
  return neurons;
}

void LoneRank::prepare(Interval interval, Activity activity) {
  for (std::size_t i = 0; i < activity.size(); ++i) {
    const sim::NeuronRange neurons = model_.populations[i].neurons;
    const SourceRange range = {neurons.first, neurons.first + neurons.size};
    const bool has_some =
        placement_.count_below(number(), range.first) < placement_.count_below(number(), range.end);
    if (!has_some && !others_.may_reach(range)) activity[i].rate_hz = 0;
  }
  for (Interval exchange{0, interval.first - 1}; exchange.last < interval.last;) {
    exchange = {exchange.last + 1, interval.last};
    exchange.last = sim::end_of_exchange(model_, exchange);
    others_.prepare(exchange, maker_.make(exchange, activity), !are_fair_samples(placement_));
  }
}

std::span<const Spike> LoneRank::advance(Interval interval) {
  record_.clear();
  others_.release(interval.last);
  engine_.advance(interval, {}, record_);
  for (bool has_more = true; has_more; samples_.clear()) has_more = engine_.take_portion(samples_);
  return record_;
}

void LoneRank::restart() {
  engine_.close();
  engine_.connect();
  engine_.reset();
}

}  // namespace spikemux::launch
