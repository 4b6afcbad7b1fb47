#include "simulator/model/members.hpp"
#include <fmt/format.h>

namespace spikemux::sim {

void Members::append(Run run) {
  // Each neuron goes on with the last run if it can. After three, that run has the new one's step.
  for (int taken = 0; taken < 3 && run.size > 0; ++taken, --run.size, run.first += run.step) {
    if (!runs_.empty() && runs_.back().size == 1) runs_.back().step = run.first - runs_.back().first;
    if (!runs_.empty() && run.first - runs_.back().first == runs_.back().size * runs_.back().step) {
      ++runs_.back().size;
    } else {
      runs_.push_back({run.first, 1, 1, size()});
    }
  }
  if (run.size > 0) runs_.back().size += run.size;
}

std::uint32_t Members::position_of(SourceId neuron) const {
  const auto after = std::ranges::lower_bound(runs_, neuron, {}, &Run::first);
  if (after == runs_.begin()) return 0;
  const Run& run = *(after - 1);
  return run.before + std::min(run.size, (neuron - run.first - 1) / run.step + 1);
}

ProjectionEnds::ProjectionEnds(Members all_sources, Members all_targets, bool allow_autapses)
    : sources(std::move(all_sources)), targets(std::move(all_targets)) {
  if (allow_autapses || overlap(sources.range(), targets.range()) == 0) {
    others = sources;
    return;
  }
  for (std::uint32_t nth = 0; nth < sources.size(); ++nth) {
    const SourceId source = sources[nth];
    (targets.contains(source) ? avoiding : others).append({source, 1});
  }
}

std::shared_ptr<const ProjectionEnds> ends_of(const Projection& projection) {
  if (projection.gaps) return projection.gaps;
  return std::make_shared<const ProjectionEnds>(Members(projection.sources), Members(projection.targets),
                                                projection.allow_autapses);
}

std::vector<std::size_t> target_populations(const Model& model, const Projection& projection) {
  if (projection.rule == Rule::from_file) return {projection.given_onto.begin(), projection.given_onto.end()};
  const NeuronRange targets = projection.targets;
  const std::size_t last = find_population(model.populations, targets.first + targets.size - 1);
  std::vector<std::size_t> positions;
  for (std::size_t at = find_population(model.populations, targets.first); at <= last; ++at) {
    if (!projection.gaps || projection.gaps->targets.count_in(model.populations[at].neurons) > 0)
      positions.push_back(at);
  }
  return positions;
}

std::string describe_ids_near(std::uint64_t id, const Model& model) {
  const auto next = std::ranges::upper_bound(model.populations, id, {}, &Population::first_id);
  if (next != model.populations.begin() && next != model.populations.end())
    return fmt::format("no neuron has an id between {} and {}", (next - 1)->last_id(), next->first_id());
  return fmt::format("neuron ids are whole numbers from {} to {}", model.populations.front().first_id(),
                     model.populations.back().last_id());
}

}  // namespace spikemux::sim
