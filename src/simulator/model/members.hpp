// The sources and targets of a projection, where they have gaps.
#pragma once

#include <span>

#include "simulator/model/model.hpp"

namespace spikemux::sim {

/// Ascending neurons, kept as evenly spaced runs. Equal sets have equal runs, however they were put together.
class Members {
 public:
  struct Run {
    SourceId first = 0;
    std::uint32_t size = 0;
    std::uint32_t step = 1;
    std::uint32_t before = 0;  ///< The members of the earlier runs.
  };

  Members() = default;
  explicit Members(NeuronRange range) { append({range.first, range.size}); }

  /// It must begin above all members so far.
  void append(Run run);

  std::span<const Run> runs() const { return runs_; }
  std::uint32_t size() const { return runs_.empty() ? 0 : runs_.back().before + runs_.back().size; }
  /// The smallest that holds them. There must be some.
  NeuronRange range() const { return {runs_[0].first, (*this)[size() - 1] - runs_[0].first + 1}; }

  SourceId operator[](std::uint32_t nth) const {
    const Run* run = runs_.data();  // Random members are asked for, so this search has no branch to predict.
    for (std::size_t left = runs_.size(); left > 1; left -= left / 2)
      run += run[left / 2].before <= nth ? left / 2 : 0;
    return run->first + (nth - run->before) * run->step;
  }
  /// How many members are below `neuron`, which need not be one.
  std::uint32_t position_of(SourceId neuron) const;
  std::uint32_t count_in(NeuronRange range) const {
    return position_of(range.first + range.size) - position_of(range.first);
  }
  bool contains(SourceId neuron) const { return count_in({neuron, 1}) > 0; }

 private:
  std::vector<Run> runs_;
};

struct ProjectionEnds {
  ProjectionEnds(Members all_sources, Members all_targets, bool allow_autapses);

  Members sources;
  Members targets;
  Members avoiding;  ///< The sources that are targets too, and may not connect to themselves ...
  Members others;    ///< ... and the rest of them.
};

/// Also for a projection without gaps.
std::shared_ptr<const ProjectionEnds> ends_of(const Projection& projection);

inline std::uint32_t source_count(const Projection& projection) {
  return projection.gaps ? projection.gaps->sources.size() : projection.sources.size;
}
inline std::uint32_t target_count(const Projection& projection) {
  return projection.gaps ? projection.gaps->targets.size() : projection.targets.size;
}
inline SourceId nth_source(const Projection& projection, std::uint32_t nth) {
  return projection.gaps ? projection.gaps->sources[nth] : projection.sources.first + nth;
}
inline SourceId nth_target(const Projection& projection, std::uint32_t nth) {
  return projection.gaps ? projection.gaps->targets[nth] : projection.targets.first + nth;
}
inline std::uint32_t source_index(const Projection& projection, SourceId source) {
  return projection.gaps ? projection.gaps->sources.position_of(source) : source - projection.sources.first;
}
inline std::uint32_t target_index(const Projection& projection, SourceId target) {
  return projection.gaps ? projection.gaps->targets.position_of(target) : target - projection.targets.first;
}

/// How many of its targets within `range` are sources too, and may not connect to themselves.
inline std::uint32_t banned_autapses(const Projection& projection, NeuronRange range) {
  if (projection.allow_autapses) return 0;
  return projection.gaps ? projection.gaps->avoiding.count_in(range) : overlap(projection.sources, range);
}

/// The positions of the populations that have some of its targets.
std::vector<std::size_t> target_populations(const Model& model, const Projection& projection);

/// For a message about an id that no neuron has.
std::string describe_ids_near(std::uint64_t id, const Model& model);

}  // namespace spikemux::sim
