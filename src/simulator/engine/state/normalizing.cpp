#include "simulator/engine/state/normalizing.hpp"

#include <algorithm>

#include "simulator/engine/state/learning_rows.hpp"

namespace spikemux::sim {

Normalizing::Normalizing(Network& network, Workers& workers)
    : network_(network),
      workers_(workers),
      kept_(network.model(), network.share().neurons().size()),
      sums_(workers.size()) {}

double Normalizing::predict_bytes(const Model& model, double neurons, Worker workers) {
  return has_normalization(model) ? neurons * workers * sizeof(WeightSum) : 0;
}

void Normalizing::make_rounds(Step step) {
  for (SynapseType type = 0; const SynapseTypeSpec& spec : network_.model().synapse_types) {
    if (spec.normalization && spec.normalization->has_round_in(step)) make_round(type, step);
    ++type;
  }
}

void Normalizing::make_round(SynapseType type, Step step) {
  const Normalizer normalizer(network_.model().synapse_types[type].in_step(step));
  const std::size_t positions = network_.share().neurons().size();
  LearningRows rows(network_, all_slices, type);
  workers_.run([&](Worker worker) {
    sums_[worker].assign(positions, {});
    rows.pass(worker, [normalizer, sums = sums_[worker].data()](const LearningRow row) {
      for (std::size_t i = 0; i < row.targets.size(); ++i)
        normalizer.add(row.weights[i].value, sums[row.targets[i]]);
    });
  });
  std::vector<double> factors(positions);
  workers_.run([&](Worker worker) {
    const std::size_t end = positions * (worker + 1) / sums_.size();
    for (auto position = static_cast<std::uint32_t>(positions * worker / sums_.size()); position < end;
         ++position) {
      WeightSum sum;
      for (const std::vector<WeightSum>& part : sums_) sum.add(part[position]);
      factors[position] = normalizer.factor(sum);
      if (kept_since_ && network_.learning_onto(position) > 0) kept_.add(position, factors[position]);
    }
  });
  rows.rewind();
  workers_.run([&](Worker worker) {
    rows.pass(worker, [normalizer, of = factors.data()](const LearningRow row) {
      for (std::size_t i = 0; i < row.targets.size(); ++i)
        row.weights[i].value = normalizer.applied(of[row.targets[i]], row.weights[i].value);
    });
  });
}

void Normalizing::keep_since(Step step, Step now) {
  step = std::min(step, also_since_);
  if (!kept_.any() || std::exchange(kept_since_, step) == step) return;
  kept_.keep_last(RoundFactors::count(network_.model(), step, now));
}

void Normalizing::forget() {
  kept_since_.reset();
  also_since_ = max_step;
  kept_.keep_last(0);
}

}  // namespace spikemux::sim
