#include "simulator/reference/verify.hpp"

#include "simulator/dynamics/input/learned_range.hpp"
#include "simulator/reference/network.hpp"

namespace spikemux::sim {
namespace {

/// The workers meet once for so many spikes, which still fit a core's cache.
constexpr std::size_t spikes_at_once = 1 << 15;

bool is_all_recorded(const Model& model, NeuronRange range) {
  const std::uint64_t end = std::uint64_t{range.first} + range.size;
  for (std::uint64_t next = range.first; next < end;) {
    const NeuronRange population = population_of(model, static_cast<SourceId>(next)).neurons;
    next = std::min(end, std::uint64_t{population.first} + population.size);
    // A population records its first neurons.
    if (!is_recorded(model, static_cast<SourceId>(next - 1))) return false;
  }
  return true;
}

std::vector<bool> candidates_of(const Model& model) {
  std::vector<bool> is_candidate(model.neurons());
  for (const Population& population : model.populations)
    std::fill_n(is_candidate.begin() + population.neurons.first, population.recorded, true);
  for (const Projection& projection : model.projections) {
    const std::optional<SourceId> transmitter = model.synapse_types[projection.type].transmitter;
    if (!is_all_recorded(model, projection.sources) || (transmitter && !is_recorded(model, *transmitter)))
      std::fill_n(is_candidate.begin() + projection.targets.first, projection.targets.size, false);
  }
  return is_candidate;
}

/// One worker's part of the sample.
class Follower {
 public:
  Follower(const Model& model, const InputGrid& grid, const Wiring& wiring,
           const std::vector<SourceId>& neurons)
      : network_(model, grid, wiring, reference::Subset(neurons), false), neurons_(neurons) {}

  /// Takes the record's next spikes, and those among them that are of the whole sample.
  void follow(std::span<const Spike> spikes, std::span<const Spike> sampled) {
    while (!spikes.empty() && go_to(spikes[0].step)) {
      std::ranges::copy(take_step(spikes), std::back_inserter(undelivered_));
      std::ranges::copy_if(take_step(sampled), std::back_inserter(recorded_),
                           [&](Spike spike) { return std::ranges::binary_search(neurons_, spike.source); });
    }
  }

  void finish(Step last_step) {
    if (go_to(last_step) && compare()) deliver();
  }

  const std::optional<Verdict::Difference>& difference() const { return difference_; }
  std::uint64_t deliveries() const { return network_.deliveries(); }

 private:
  std::span<const Spike> take_step(std::span<const Spike>& spikes) const {
    const std::size_t size = std::ranges::upper_bound(spikes, step_, {}, &Spike::step) - spikes.begin();
    return std::exchange(spikes, spikes.subspan(size)).first(size);
  }

  /// Returns whether all earlier steps agree. The next batch may have more spikes of this one.
  bool go_to(Step step) {
    while (!difference_ && step_ < step && compare()) {
      deliver();
      fired_ = network_.advance(++step_);
    }
    return !difference_;
  }

  /// A modulator's spikes count for all others of their step, so that must be whole.
  void deliver() {
    if (step_ > 0) network_.modulate(undelivered_);
    network_.deliver(undelivered_);
    undelivered_.clear();
  }

  bool compare() {
    const auto [own, other] = std::ranges::mismatch(fired_, recorded_);
    if (other != recorded_.end() && (own == fired_.end() || *other < *own)) {
      difference_ = {*other, true};
    } else if (own != fired_.end()) {
      difference_ = {*own, false};
    }
    recorded_.clear();
    return !difference_;
  }

  reference::Network network_;
  std::vector<SourceId> neurons_;
  Step step_ = 0;
  std::span<const Spike> fired_;    ///< In that step ...
  std::vector<Spike> recorded_;     ///< ... and what the record has of it so far.
  std::vector<Spike> undelivered_;  ///< All of that step.
  std::optional<Verdict::Difference> difference_;
};

std::optional<Verdict::Difference> first_difference(std::span<const std::unique_ptr<Follower>> followers) {
  std::optional<Verdict::Difference> first;
  for (const auto& follower : followers) {
    const auto& found = follower->difference();
    if (found && (!first || found->spike < first->spike)) first = found;
  }
  return first;
}

}  // namespace

NeuronSample sample_to_verify(const Model& model, std::uint32_t size, std::uint64_t seed) {
  const std::vector<bool> is_candidate = candidates_of(model);
  NeuronSample sample;
  sample.candidates = std::count(is_candidate.begin(), is_candidate.end(), true);
  std::uint64_t left = sample.candidates;
  for (SourceId neuron = 0; left > 0; ++neuron) {
    if (is_candidate[neuron] && mix(mix(seed) + neuron) % left-- < size - sample.neurons.size())
      sample.neurons.push_back(neuron);
  }
  return sample;
}

Verdict verify_spikes(const Model& model, std::span<const SourceId> sample, Step last_step,
                      const NextSpikes& next, Workers& workers) {
  std::vector<bool> is_sampled(model.neurons());
  for (const SourceId neuron : sample) is_sampled[neuron] = true;
  const InputGrid grid(with_widest_sums(model));
  const Wiring wiring(model, [&](SourceId target) -> bool { return is_sampled[target]; });

  std::vector<std::unique_ptr<Follower>> followers(std::min<std::size_t>(workers.size(), sample.size()));
  const auto on_all = [&](const std::function<void(Worker)>& job) {
    workers.run([&](Worker worker) {
      if (worker < followers.size()) job(worker);
    });
  };
  on_all([&](Worker worker) {
    std::vector<SourceId> own;
    for (std::size_t i = worker; i < sample.size(); i += followers.size()) own.push_back(sample[i]);
    followers[worker] = std::make_unique<Follower>(model, grid, wiring, own);
  });

  Verdict verdict;
  std::vector<Spike> spikes;
  std::vector<Spike> sampled;
  for (bool has_ended = false; !has_ended && !verdict.difference;) {
    spikes.clear();
    sampled.clear();
    while (spikes.size() < spikes_at_once && !has_ended) {
      const std::span<const Spike> batch = next();
      spikes.insert(spikes.end(), batch.begin(), batch.end());
      has_ended = batch.empty();
    }
    std::ranges::copy_if(spikes, std::back_inserter(sampled),
                         [&](Spike spike) -> bool { return is_sampled[spike.source]; });
    on_all([&](Worker worker) {
      followers[worker]->follow(spikes, sampled);
      if (has_ended) followers[worker]->finish(last_step);
    });
    verdict.spikes += sampled.size();
    verdict.difference = first_difference(followers);
  }
  for (const auto& follower : followers) verdict.deliveries += follower->deliveries();
  return verdict;
}

}  // namespace spikemux::sim
