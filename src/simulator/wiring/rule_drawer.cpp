#include "simulator/wiring/rule_drawer.hpp"

#include <fmt/format.h>

#include <cmath>

#include "simulator/model/given_weights.hpp"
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

void RuleDrawer::draw(std::uint32_t projection_index, const TargetSlice& slice) {
  projection_ = &model_.projections[projection_index];
  const Rule rule = projection_->rule;
  if (rule == Rule::one_to_one) {
    draw_one_to_one(slice);
  } else if (rule == Rule::fixed_indegree || rule == Rule::fixed_total_number) {
    draw_sampled(slice);
  } else if (rule == Rule::all_to_all || projection_->probability >= 1) {
    draw_all_to_all(slice);
  } else if (projection_->probability > 0) {
    draw_bernoulli(slice);
  }
  write_queue();
}

void RuleDrawer::draw_one_to_one(const TargetSlice& slice) {
  if (has_only_banned_autapses(*projection_)) return;
  ranks_from_ = Ranks::counted;
  std::uint32_t position = slice.first_position;
  for (const SourceId target : slice.neurons)
    add({position++, target, 0, 1, target - projection_->targets.first});
}

void RuleDrawer::draw_all_to_all(const TargetSlice& slice) {
  ranks_from_ = Ranks::counted;
  std::uint32_t position = slice.first_position;
  for (const SourceId target : slice.neurons)
    add({position++, target, 0, pool_size(*projection_, target), 0});
}

void RuleDrawer::draw_sampled(const TargetSlice& slice) {
  const bool repeats = projection_->allow_multapses;
  ranks_from_ = repeats ? Ranks::random : Ranks::distinct;
  indegrees_.assign(slice.neurons.size(), projection_->count);
  if (projection_->rule == Rule::fixed_total_number) {
    draw_indegrees(*projection_, key(Purpose::connection_count), slice.neurons, indegrees_);
  }
  for (std::uint32_t i = 0; i < slice.neurons.size(); ++i) {
    const SourceId target = slice.neurons[i];
    const std::uint32_t pool = pool_size(*projection_, target);
    if (indegrees_[i] > (repeats && pool > 0 ? std::numeric_limits<std::uint32_t>::max() : pool)) {
      throw InputError(fmt::format("{}: neuron {} cannot have {} connections from {} sources",
                                   projection_->origin, id_of(model_, target), indegrees_[i], pool));
    }
    const auto count = static_cast<std::uint32_t>(indegrees_[i]);
    add({slice.first_position + i, target, 0, count, repeats ? pool : pool - count + 1});
  }
}

void RuleDrawer::draw_bernoulli(const TargetSlice& slice) {
  ranks_from_ = Ranks::skipped;
  std::uint32_t position = slice.first_position;
  for (const SourceId target : slice.neurons) unfinished_.push_back({position++, target, 0, 0, 0});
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
    const bool skip_self = !projection_->allow_autapses && projection_->rule != Rule::one_to_one;
    ranks_to_sources(sites_, ranks_from_ == Ranks::skipped ? skipped_ranks_ : ranks_,
                     projection_->sources.first, skip_self, room.sources);
    if (room.weights != nullptr) write_weights(room.weights);
    if (room.delays != nullptr) write_delays(room.delays);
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
      skipped_ranks_[hits] = static_cast<std::uint32_t>(rank);
      hits += rank < pool ? 1 : 0;
    }
    gaps += drawn;
    run.count = hits - hits_before;
    if (rank + 1 < pool) {
      unfinished_.push_back(
          {run.position, run.neuron, run.first_counter + drawn, 0, static_cast<std::uint32_t>(rank + 1)});
    }
  }
  std::fill_n(&skipped_ranks_[hits], max_lanes, 0);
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

void RuleDrawer::write_weights(float* weights) {
  draw_values(projection_->weight, Purpose::connection_weight, weight_word);
  to_weights(sites_.size, values_, weights);
  if (has_doubles(*projection_))
    std::fill_n(out_.doubles_of_last(sites_.size), sites_.size, listed_double(projection_->weight.mean));
}

void RuleDrawer::write_delays(Step* delays) {
  draw_values(projection_->delay_ms, Purpose::connection_delay, delay_word);
  if (to_delays(sites_.size, values_, model_.step_ms, delays)) return;
  throw InputError(
      fmt::format("{}: a drawn delay lies outside 1 ... {} steps of {} ms; bound it with min and max",
                  projection_->origin, max_delay_steps, model_.step_ms));
}

void RuleDrawer::draw_values(const Distribution& distribution, Purpose purpose, std::size_t word) {
  const bool takes_words = distribution.kind != Distribution::Kind::constant && !distribution.draws;
  try {
    sim::draw(distribution, distribution.draws ? RandomKey{model_.seed} : key(purpose), sites_,
              (takes_words ? words() : words_)[word], values_);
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
