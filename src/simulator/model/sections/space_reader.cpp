#include "simulator/model/sections/space_reader.hpp"

#include <fmt/format.h>

#include "simulator/model/members.hpp"
#include "simulator/model/pair_inputs.hpp"
#include "simulator/model/sections/masks.hpp"
#include "simulator/space/wrapped_mask.hpp"

namespace spikemux::sim {
namespace {

using Kernel = SearchTask::Kernel;

constexpr double most_images = 10000;

/// Null unless one with positions has them all.
const Population* population_with_positions(const Model& model, NeuronRange neurons) {
  const Population& population = population_of(model, neurons.first);
  return population.layer && overlap(population.neurons, neurons) == neurons.size ? &population : nullptr;
}

Located located(const Population& population) {
  return {{population.layer, &population.layer->points}, population.neurons.first};
}

Located located_on(const Torus& torus, const Population& population, SharedPools& shared) {
  if (!torus.repeats()) return located(population);
  std::shared_ptr<const Points>& points = shared.wrapped_by_period[{population.layer.get(), torus.period}];
  if (!points) points = std::make_shared<const Points>(wrapped(population.layer->points, torus));
  return {points, population.neurons.first};
}

bool is_true(const Table& table, std::string_view key) {
  const auto field = table.find(key);
  return field && field->flag();
}

/// One target for each of some equal stretches, with the synapses that it suggests for its stretch.
struct TargetSample {
  TargetSample(const Projection& projection, const Search& search, std::uint32_t most) {
    const std::uint64_t all = target_count(projection);
    const std::uint32_t sampled = std::min(most, target_count(projection));
    const auto finder = make_partner_finder(projection, search, {});
    for (std::uint32_t i = 0; i < sampled; ++i) {
      const std::uint64_t first = i * all / sampled, size = (i + 1) * all / sampled - first;
      finder->look_around(targets.emplace_back(nth_target(projection, first + mix(i + 1) % size)));
      sum += synapses.emplace_back(static_cast<double>(size) * finder->estimate_sum());
      squares += synapses.back() * synapses.back();
    }
  }

  /// So many targets with equal numbers would tell as much.
  double worth() const { return squares > 0 ? sum * sum / squares : 0; }

  std::vector<SourceId> targets;
  std::vector<double> synapses;
  double sum = 0;
  double squares = 0;
};

/// Samples more targets until enough of them have synapses.
Crowding find_crowding(const Projection& projection, const Search& search, TargetSample sample) {
  constexpr double even_share = 0.75, enough = 256;
  constexpr std::uint32_t most_sampled = 1 << 15;
  if (sample.worth() >= even_share * static_cast<double>(sample.targets.size())) return {};
  try {
    while (sample.worth() < enough &&
           sample.targets.size() < std::min(most_sampled, target_count(projection)))
      sample = {projection, search, 4 * static_cast<std::uint32_t>(sample.targets.size())};
  } catch (const InputError&) {
    // The kernel has no value for some pair. Only the build knows whether it meets that one.
  }
  if (!std::isnormal(sample.worth())) return {};
  Crowding crowding = {sample.sum, {}};
  const double picks_a_synapse = std::ceil(sample.worth()) / sample.sum;
  double passed = 0;
  for (std::size_t i = 0; i < sample.targets.size(); ++i) {
    passed += sample.synapses[i];
    crowding.targets.resize(std::llround(passed * picks_a_synapse), sample.targets[i]);
  }
  return crowding;
}

void estimate_synapses(const Projection& projection, ProjectionSpace& space) {
  const TargetSample sample(projection, space.search.value(), 128);
  // It is 0 only if no pair can be connected, also where the sample has missed the few that can.
  space.kernel_sum = sample.sum > 0 ? sample.sum : std::min(projection.probability, 1.0);
  space.crowding = find_crowding(projection, *space.search, sample);
}

/// Where sources seek a fixed number of targets: lets some of them seek a few.
Crowding find_crowding_of_sought(const Projection& projection, Search search) try {
  constexpr std::uint32_t picks = 1024;
  const std::uint64_t all = source_count(projection), sampled = std::min<std::uint64_t>(picks, all);
  if (all * search.degree <= picks) return {};
  Crowding crowding = {static_cast<double>(all * search.degree), {}};
  search.degree = static_cast<std::uint32_t>(picks / sampled);
  const auto finder = make_partner_finder(projection, search, {});
  for (std::uint32_t i = 0; i < sampled; ++i) {
    const std::uint64_t first = i * all / sampled, size = (i + 1) * all / sampled - first;
    finder->look_around(nth_source(projection, first + mix(i + 1) % size));
    std::ranges::copy(finder->find(), std::back_inserter(crowding.targets));
  }
  return crowding;
} catch (const InputError&) {  // As in find_crowding.
  return {};
}

}  // namespace

// As in NEST, the rule decides whose edges count, and around whom the mask is laid.
SpaceReader::SpaceReader(const Table& table, const Model& model, const Projection& projection,
                         SharedPools& shared)
    : shared_(shared) {
  const bool is_turned_round = is_true(table, "use_on_source");
  const bool may_be_oversized = is_true(table, "allow_oversized_mask");
  task_.sources_seek = projection.rule == Rule::fixed_outdegree;
  const Population* source = population_with_positions(model, projection.sources);
  const Population* target = population_with_positions(model, projection.targets);
  if (source == nullptr || target == nullptr ||
      source->layer->points.axes() != target->layer->points.axes()) {
    for (const std::string_view key : {"mask", "use_on_source"}) {
      if (const auto field = table.find(key))
        field->refuse(fmt::format("{} needs {}", key, need_of_positions));
    }
    return;
  }
  const bool on_sources =
      is_turned_round || projection.rule == Rule::fixed_indegree || projection.rule == Rule::pairwise_poisson;
  const Layer& ground = *(on_sources ? source : target)->layer;
  const Population& pool = task_.sources_seek ? *target : *source;
  pool_layer_ = pool.layer.get();
  if (table.find("mask")) task_.torus = {pool.layer->lower_left, ground.period()};
  Located sources = located(*source), targets = located(*target);
  (task_.sources_seek ? targets : sources) = located_on(task_.torus, pool, shared);
  space_.geometry = {sources, targets, ground.period()};
  task_.geometry = {sources, targets, task_.sources_seek ? source->layer->period() : ground.period()};
  space_.digest = is_turned_round ? 1 : 0;
  if (!table.find("mask")) return;

  Mask mask = read_mask(table.get("mask").table(), ground, may_be_oversized);
  mask.is_mirrored = on_sources;  // So its offsets lead from the source ...
  space_.digest = mask.digest();
  for (Geometry* geometry : {&space_.geometry, &task_.geometry}) geometry->keep_within(mask, ground.period());
  mask.is_mirrored = !on_sources && !task_.sources_seek;  // ... and so from the seeker.
  task_.mask = mask;
  if (table.quirks().has(Quirk::nest_masks)) return;

  task_.holds_once = !projection.allow_multapses && may_hold_twice(task_);
  task_.tries_further_images = needs_further_images(task_);
  if (task_.holds_once || task_.tries_further_images) space_.digest = mix(space_.digest);
  if (task_.tries_further_images && further_images(task_) > most_images) {
    table.get("mask").refuse(fmt::format(
        "a doughnut or a turned mask may span {} copies of the extent around which it wraps; make it smaller",
        most_images));
  }
}

std::vector<ExpressionInput> SpaceReader::kernel_inputs(const Projection& projection) const {
  return pair_inputs(projection, task_.geometry, task_.geometry.separation);
}

std::vector<ExpressionInput> SpaceReader::value_inputs(const Projection& projection) const {
  return pair_inputs(projection, space_.geometry, space_.geometry.separation);
}

std::shared_ptr<const ProjectionSpace> SpaceReader::finish(const Projection& projection) {
  task_.kernel = projection.rule == Rule::pairwise_bernoulli ? Kernel::probability
                 : projection.rule == Rule::pairwise_poisson ? Kernel::mean_count
                                                             : Kernel::relative_chance;
  const Expression* kernel = projection.varying_probability.get();
  if (task_.mask || task_.kernel == Kernel::mean_count ||
      (kernel != nullptr && (task_.kernel == Kernel::relative_chance || reads_positions(*kernel)))) {
    const Search& search = space_.search.emplace(prepare_search(projection));
    if (search.kernel != Kernel::relative_chance) estimate_synapses(projection, space_);
    if (search.sources_seek) space_.crowding = find_crowding_of_sought(projection, search);
  } else if (space_.geometry.axes() == 0) {
    return nullptr;
  }
  return std::make_shared<const ProjectionSpace>(std::move(space_));
}

Search SpaceReader::prepare_search(const Projection& projection) {
  const Members pool = !projection.gaps
                           ? Members(task_.sources_seek ? projection.targets : projection.sources)
                       : task_.sources_seek ? projection.gaps->targets
                                            : projection.gaps->sources;
  task_.pool_size = pool.size();
  task_.degree = static_cast<std::uint32_t>(projection.count);
  task_.allow_autapses = projection.allow_autapses;
  task_.allow_multapses = projection.allow_multapses;
  const auto kernel_bound = [&](const Separation& separation) {
    if (!projection.varying_probability) return projection.probability;
    return projection.varying_probability->range_within(pair_inputs(projection, task_.geometry, separation))
        .high;
  };
  const bool has_quadrants = task_.mask && !pool_layer_->is_drawn;
  const auto index_of_level = [&](int level) {
    std::vector<std::uint32_t> runs;
    for (const Members::Run& run : pool.runs()) runs.insert(runs.end(), {run.first, run.size, run.step});
    auto& index = shared_.indexes[{task_.pool().points.get(), std::move(runs), level, has_quadrants}];
    if (index) return index;
    std::vector<SourceId> members(pool.size());
    for (std::uint32_t nth = 0; nth < members.size(); ++nth) members[nth] = pool[nth];
    auto made = std::make_shared<CellIndex>(*task_.pool().points, task_.pool().first, members, level);
    if (has_quadrants) {
      const Torus& torus = task_.torus;
      made->quadrants.emplace(
          task_.pool(), made->neurons,
          Quadrants::Quadrant{torus.lower_left, torus.repeats() ? torus.period : pool_layer_->extent});
    }
    return index = std::move(made);
  };
  return {task_, kernel_bound, index_of_level};
}

}  // namespace spikemux::sim
