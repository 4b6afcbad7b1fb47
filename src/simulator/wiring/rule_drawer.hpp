// Draws the projections that follow a rule.
//
// Each connection has one random block, found by its projection, target and counter: two words for the
// source, one for the weight and one for the delay. So runs of any length, of many targets, share full
// vectors.
#pragma once

#include <vector>

#include "simulator/numerics/rank_set.hpp"
#include "simulator/wiring/batch_writer.hpp"
#include "simulator/wiring/kernels.hpp"
#include "simulator/wiring/outdegree.hpp"
#include "simulator/wiring/searched.hpp"

namespace spikemux::sim {

/// Scratch space for one thread.
class RuleDrawer {
 public:
  RuleDrawer(const Model& model, BatchWriter& out) : model_(model), out_(out) {}

  /// Only fixed_outdegree needs a `table`, or with a search its `choices`.
  void draw(std::uint32_t projection_index, const OutdegreeTable* table, SourceChoices* choices,
            const TargetSlice& slice);

 private:
  /// Where the connections' ranks come from. `found` ones are the sources themselves.
  enum class Ranks { counted, random, distinct, skipped, found };

  /// Sets `targets_` to those of the slice that lie in no gap.
  void choose_targets(const TargetSlice& slice);
  std::uint32_t position_of(std::uint32_t nth) const {
    return first_position_ + (projection_->gaps ? offsets_[nth] : nth);
  }

  void draw_one_to_one();
  void draw_all_to_all();
  void draw_sampled();
  void draw_bernoulli();
  template <class Finder>
  void draw_found(Finder finder);

  /// Queues a target's connections, and writes the queue whenever it is full.
  void add(const TargetRun& run);
  void write_queue();
  /// Turns queued trials into the connections that they hit. Targets that may have more go to `unfinished_`.
  void skip_through_queue();
  void make_ranks_distinct();
  void write_sources(SourceId* sources);
  /// Of connections that were drawn with the largest probability, keeps each with the rest of its own.
  void thin_out(const BatchWriter::Room& room);
  void write_weights(const BatchWriter::Room& room);
  void write_doubles();
  void write_delays(const BatchWriter::Room& room);
  void draw_values(const Distribution& distribution, Purpose purpose, std::size_t word,
                   const SourceId* sources);
  const Words& words();

  RandomKey key(Purpose purpose) const { return wiring_key(model_, *projection_, purpose); }
  std::span<TargetRun> queue() { return {queue_.data(), queued_runs_}; }

  Sites sites_;
  Words words_;
  Column<std::uint32_t> ranks_;
  Column<std::uint32_t> listed_ranks_;  ///< The skipped or found ones.
  Column<double> values_;
  std::array<TargetRun, column_capacity> queue_;
  std::size_t queued_runs_ = 0;
  std::uint32_t queued_connections_ = 0;
  bool has_words_ = false;

  const Model& model_;
  BatchWriter& out_;
  const Projection* projection_ = nullptr;
  Ranks ranks_from_ = Ranks::counted;
  std::span<const SourceId> targets_;
  std::uint32_t first_position_ = 0;
  std::vector<SourceId> members_;       ///< With gaps: the targets ...
  std::vector<std::uint32_t> offsets_;  ///< ... and their places in the slice.
  std::vector<Column<double>> inputs_;
  RankSet taken_;
  std::vector<std::uint64_t> indegrees_;
  std::vector<TargetRun> open_;
  std::vector<TargetRun> unfinished_;
};

}  // namespace spikemux::sim
