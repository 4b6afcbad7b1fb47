#include "launch/rehearsal/lone_rank.hpp"

namespace spikemux::launch {

LoneRank::LoneRank(const sim::Model& model, const Settings& settings, const Machines& machines, Rank rank,
                   Workers& workers)
    : model_(model),
      workers_(workers),
      placement_(settings.engine.placement(model, settings.processes)),
      others_(machines, rank),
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

void LoneRank::prepare(Interval interval, const Activity& activity) {
  for (Interval exchange{0, interval.first - 1}; exchange.last < interval.last;) {
    exchange = {exchange.last + 1, end_of_exchange({exchange.last + 1, interval.last})};
    others_.prepare(exchange, maker_.make(exchange, activity));
  }
}

Step LoneRank::end_of_exchange(Interval steps) const {
  std::uint64_t end = steps.last;
  for (const sim::Recorder& recorder : model_.recorders) {
    const auto* sampler = std::get_if<sim::WeightSampler>(&recorder.model);
    if (sampler != nullptr && sim::learns(model_.synapse_types[sampler->type]))
      end = std::min(end, recorder.next_sample(steps.first));
  }
  return static_cast<Step>(end);
}

std::span<const Spike> LoneRank::advance(Interval interval) {
  record_.clear();
  others_.release(interval.last);
  engine_.advance(interval, {}, record_);
  for (; engine_.has_more_samples(); samples_.clear()) engine_.take_samples(samples_);
  return record_;
}

void LoneRank::restart() {
  engine_.close();
  engine_.connect();
  engine_.reset();
}

}  // namespace spikemux::launch
