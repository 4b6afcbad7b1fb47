#include "simulator/wiring/rule_drawer.hpp"

#include <fmt/format.h>

#include <cmath>

#include "simulator/model/given_weights.hpp"
#include "simulator/model/pair_inputs.hpp"
#include "simulator/numerics/distribution.hpp"
#include "simulator/numerics/math.hpp"
#include "simulator/wiring/pools.hpp"
#include "simulator/wiring/total_number.hpp"
#include "spikemux/errors.hpp"

namespace spikemux::sim {
namespace {

constexpr std::size_t weight_word = 1;
constexpr std::size_t delay_word = 2;
constexpr auto queue_capacity = static_cast<std::uint32_t>(column_capacity);

/// How many gaps to draw at once for `sources` further trials. It changes the speed, never the result.
std::uint32_t gaps_to_draw(std::uint32_t sources, double probability) {
  const double mean = sources * probability;
  return static_cast<std::uint32_t>(std::min<double>(mean + std::sqrt(mean) + 1.5, queue_capacity));
}

}  // namespace

void RuleDrawer::draw(std::uint32_t projection_index, const OutdegreeTable* table, SourceChoices* choices,
                      const TargetSlice& slice) {
  projection_ = &model_.projections[projection_index];
  choose_targets(slice);
  const Rule rule = projection_->rule;
  if (const Search* search = search_of(*projection_)) {
    draw_found(SearchedSources(model_, *projection_, *search, choices));
  } else if (rule == Rule::one_to_one) {
    draw_one_to_one();
  } else if (rule == Rule::fixed_indegree || rule == Rule::fixed_total_number) {
    draw_sampled();
  } else if (rule == Rule::fixed_outdegree) {
    draw_found(OutdegreeSources(model_, *projection_, *table));
  } else if (rule == Rule::all_to_all || projection_->probability >= 1) {
    draw_all_to_all();
  } else if (projection_->probability > 0) {
    draw_bernoulli();
  }
  write_queue();
}

void RuleDrawer::choose_targets(const TargetSlice& slice) {
  targets_ = slice.neurons;
  first_position_ = slice.first_position;
  if (!projection_->gaps) return;
  members_.clear();
  offsets_.clear();
  for (std::uint32_t i = 0; i < slice.neurons.size(); ++i) {
    if (!projection_->gaps->targets.contains(slice.neurons[i])) continue;
    members_.push_back(slice.neurons[i]);
    offsets_.push_back(i);
  }
  targets_ = members_;
}

void RuleDrawer::draw_one_to_one() {
  ranks_from_ = Ranks::counted;
  for (std::uint32_t i = 0; i < targets_.size(); ++i) {
    const std::uint32_t nth = target_index(*projection_, targets_[i]);
    if (!is_banned_pair(*projection_, nth)) add({position_of(i), targets_[i], 0, 1, nth});
  }
}

void RuleDrawer::draw_all_to_all() {
  ranks_from_ = Ranks::counted;
  for (std::uint32_t i = 0; i < targets_.size(); ++i)
    add({position_of(i), targets_[i], 0, pool_size(*projection_, targets_[i]), 0});
}

template <class Finder>
void RuleDrawer::draw_found(Finder finder) {
  ranks_from_ = Ranks::found;
  for (std::uint32_t i = 0; i < targets_.size(); ++i) {
    const std::span<const SourceId> sources = finder.of(targets_[i]);
    for (std::size_t done = 0; done < sources.size();) {
      const auto part = static_cast<std::uint32_t>(
          std::min<std::size_t>(sources.size() - done, queue_capacity - queued_connections_));
      std::copy_n(&sources[done], part, &listed_ranks_[queued_connections_]);
      add({position_of(i), targets_[i], static_cast<std::uint32_t>(done), part, 0});
      done += part;
    }
  }
}

void RuleDrawer::draw_sampled() {
  const bool repeats = projection_->allow_multapses;
  ranks_from_ = repeats ? Ranks::random : Ranks::distinct;
  indegrees_.assign(targets_.size(), projection_->count);
  if (projection_->rule == Rule::fixed_total_number) {
    draw_indegrees(*projection_, key(Purpose::connection_count), targets_, indegrees_);
  }
  for (std::uint32_t i = 0; i < targets_.size(); ++i) {
    const SourceId target = targets_[i];
    const std::uint32_t pool = pool_size(*projection_, target);
    if (indegrees_[i] > (repeats && pool > 0 ? std::numeric_limits<std::uint32_t>::max() : pool)) {
      throw InputError(fmt::format("{}: neuron {} cannot have {} connections from {} sources",
                                   projection_->origin, id_of(model_, target), indegrees_[i], pool));
    }
    const auto count = static_cast<std::uint32_t>(indegrees_[i]);
    add({position_of(i), target, 0, count, repeats ? pool : pool - count + 1});
  }
}

void RuleDrawer::draw_bernoulli() {
  ranks_from_ = Ranks::skipped;
  for (std::uint32_t i = 0; i < targets_.size(); ++i)
    unfinished_.push_back({position_of(i), targets_[i], 0, 0, 0});
  while (!unfinished_.empty()) {
    open_.swap(unfinished_);
    unfinished_.clear();
    for (TargetRun run : open_) {  // Its base is the next rank to try.
      run.count = gaps_to_draw(pool_size(*projection_, run.neuron) - run.base, projection_->probability);
      if (queued_connections_ + run.count > queue_capacity) write_queue();  // Such a run cannot be split.
      add(run);
    }
    write_queue();
  }
}

inline void RuleDrawer::add(const TargetRun& run) {
  for (std::uint32_t done = 0; done < run.count;) {
    const std::uint32_t part = std::min(run.count - done, queue_capacity - queued_connections_);
    queue_[queued_runs_++] = {run.position, run.neuron, run.first_counter + done, part, run.base};
    queued_connections_ += part;
    done += part;
    if (queued_connections_ == queue_capacity) write_queue();
  }
}

void RuleDrawer::write_queue() {
  if (ranks_from_ == Ranks::skipped && queued_connections_ > 0) skip_through_queue();
  if (queued_connections_ > 0) {
    const BatchWriter::Room room =
        out_.append(projection_->type, port_of(projection_->receptor), queued_connections_);
    expand_runs(queue(), ranks_from_ == Ranks::random ? 0 : 1, sites_, ranks_, room.targets);
    has_words_ = false;
    if (ranks_from_ == Ranks::random || ranks_from_ == Ranks::distinct)
      pick_ranks(sites_.size, words(), ranks_);
    if (ranks_from_ == Ranks::distinct) make_ranks_distinct();
    write_sources(room.sources);
    if (projection_->varying_probability && ranks_from_ != Ranks::found) thin_out(room);
    if (room.weights != nullptr) write_weights(room);
    if (room.delays != nullptr) write_delays(room);
  }
  queued_runs_ = 0;
  queued_connections_ = 0;
}

void RuleDrawer::skip_through_queue() {
  Column<std::uint32_t> unused_positions;
  expand_runs(queue(), 0, sites_, ranks_, unused_positions.data());
  draw_gaps(key(Purpose::connection_source), sites_, math::log1p(-projection_->probability), values_);
  const double* gaps = values_.data();
  std::uint32_t hits = 0;
  for (TargetRun& run : queue()) {
    const std::int64_t pool = pool_size(*projection_, run.neuron);
    const std::uint32_t drawn = run.count;
    const std::uint32_t hits_before = hits;
    std::int64_t rank = std::int64_t{run.base} - 1;
    for (std::uint32_t i = 0; i < drawn; ++i) {
      rank += static_cast<std::int64_t>(gaps[i]) + 1;
      listed_ranks_[hits] = static_cast<std::uint32_t>(rank);
      hits += rank < pool ? 1 : 0;
    }
    gaps += drawn;
    run.count = hits - hits_before;
    if (rank + 1 < pool) {
      unfinished_.push_back(
          {run.position, run.neuron, run.first_counter + drawn, 0, static_cast<std::uint32_t>(rank + 1)});
    }
  }
  std::fill_n(&listed_ranks_[hits], max_lanes, 0);
  queued_connections_ = hits;
}

// Floyd's sampling: the limit grows by one with each draw, and a repeated rank gives way to the newest one.
void RuleDrawer::make_ranks_distinct() {
  std::uint32_t* ranks = ranks_.data();
  for (const TargetRun run : queue()) {
    const std::uint32_t pool = pool_size(*projection_, run.neuron);
    if (run.first_counter == 0) taken_.reset(pool - run.base + 1, pool);
    for (std::uint32_t i = 0; i < run.count; ++i) {
      if (taken_.insert(ranks[i])) continue;
      ranks[i] = run.base + run.first_counter + i - 1;
      taken_.insert(ranks[i]);
    }
    ranks += run.count;
  }
}

void RuleDrawer::write_sources(SourceId* sources) {
  const bool skip_self = !projection_->allow_autapses && projection_->rule != Rule::one_to_one;
  const Column<std::uint32_t>& ranks = ranks_from_ == Ranks::skipped ? listed_ranks_ : ranks_;
  if (ranks_from_ == Ranks::found) {
    std::copy_n(listed_ranks_.begin(), sites_.size, sources);
  } else if (source_count(*projection_) == projection_->sources.size) {
    ranks_to_sources(sites_, ranks, projection_->sources.first, skip_self, sources);
  } else {
    const Members& members = projection_->gaps->sources;
    const std::uint32_t* rank = ranks.data();
    for (const TargetRun run : queue()) {
      const std::uint32_t own =
          skip_self && members.contains(run.neuron) ? members.position_of(run.neuron) : members.size();
      for (std::uint32_t i = 0; i < run.count; ++i, ++rank)
        *sources++ = members[*rank + (*rank < own ? 0 : 1)];
    }
  }
}

void RuleDrawer::thin_out(const BatchWriter::Room& room) {
  const Distribution probability = {.kind = Distribution::Kind::expression,
                                    .expression = projection_->varying_probability};
  draw_values(probability, Purpose::connection_probability, 0, room.sources);
  Column<double> trials;
  draw_deviates(Operation::uniform, 0, key(Purpose::connection_trial), sites_, trials);
  std::size_t kept = 0;
  for (std::size_t i = 0; i < sites_.size; ++i) {
    room.sources[kept] = room.sources[i];
    room.targets[kept] = room.targets[i];
    sites_.neurons[kept] = sites_.neurons[i];
    sites_.counters[kept] = sites_.counters[i];
    kept += trials[i] * projection_->probability < values_[i] ? 1 : 0;
  }
  out_.take_back(sites_.size - kept);
  sites_.size = kept;
  sites_.pad();
}

void RuleDrawer::write_weights(const BatchWriter::Room& room) {
  draw_values(projection_->weight, Purpose::connection_weight, weight_word, room.sources);
  to_weights(sites_.size, values_, room.weights);
  if (has_doubles(*projection_) && sites_.size > 0) write_doubles();
}

void RuleDrawer::write_doubles() {
  double* doubles = out_.doubles_of_last(sites_.size);
  const std::span<const SourceId> targets(sites_.neurons.data(), sites_.size);  // They ascend.
  for (std::size_t first = 0, end = 0; first < targets.size(); first = end) {
    const std::size_t position = find_population(model_.populations, targets[first]);
    const Population& population = model_.populations[position];
    end = std::ranges::lower_bound(targets, population.neurons.first + population.neurons.size) -
          targets.begin();
    if (!has_doubles_onto(*projection_, position)) continue;
    if (!projection_->weight.expression) {
      if (projection_->weight.kind == Distribution::Kind::constant)
        std::fill(doubles + first, doubles + end, listed_double(projection_->weight.mean));
      continue;
    }
    for (std::size_t i = first; i < end; ++i)
      doubles[i] =
          stays_double(model_, projection_->type, population, values_[i]) ? listed_double(values_[i]) : 0;
  }
}

void RuleDrawer::write_delays(const BatchWriter::Room& room) {
  draw_values(projection_->delay_ms, Purpose::connection_delay, delay_word, room.sources);
  if (to_delays(sites_.size, values_, model_.step_ms, room.delays)) return;
  throw InputError(
      fmt::format("{}: a drawn delay lies outside 1 ... {} steps of {} ms; bound it with min and max",
                  projection_->origin, max_delay_steps, model_.step_ms));
}

void RuleDrawer::draw_values(const Distribution& distribution, Purpose purpose, std::size_t word,
                             const SourceId* sources) {
  const Expression* expression = distribution.expression.get();
  if (expression != nullptr) {
    fill_pair_inputs(*projection_, projection_->space ? &projection_->space->geometry : nullptr, *expression,
                     {{sources, sites_.size}, {sites_.neurons.data(), sites_.size}}, inputs_);
  }
  const bool takes_words =
      distribution.kind != Distribution::Kind::constant && !distribution.draws && expression == nullptr;
  try {
    sim::draw(distribution, distribution.draws ? RandomKey{model_.seed} : key(purpose), sites_,
              (takes_words ? words() : words_)[word], values_, inputs_);
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", projection_->origin, error.what()));
  }
}

const Words& RuleDrawer::words() {
  if (!has_words_) random_words(key(Purpose::connection), sites_, words_);
  has_words_ = true;
  return words_;
}

}  // namespace spikemux::sim
