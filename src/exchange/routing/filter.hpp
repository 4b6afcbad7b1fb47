// What a process wishes for, and what a link passes on, origin by origin.
#pragma once

#include "exchange/group/plan.hpp"
#include "exchange/routing/source_ranges.hpp"
#include "exchange/routing/source_set.hpp"

namespace spikemux::routing {

/// The sources whose spikes a process wants.
struct Wish {
  std::span<const std::uint64_t> bits = {};  ///< Bit s % 64 of word s / 64 is source s. May be empty.
  std::span<const SourceRange> ranges = {};  ///< Further ones, as in SourceRanges.

  /// Ranges that hold them all, and no word's sources of which none is wanted.
  SourceRanges outline(std::uint64_t sources) const;
  /// One set for each of `origins`. Those that have no wanted source take next to no time.
  std::vector<SourceSet> by_origin(group::Arc origins, const Placement& placement,
                                   const group::Layout& layout) const;
};

class Filter {
 public:
  /// Passes all.
  Filter() = default;
  /// One set for each origin of the transfer.
  explicit Filter(std::vector<SourceSet> sets);

  bool passes_all() const { return passes_all_; }
  /// Calls `visit(i, set)` for those origins from the `first` up to the `end` of which any source passes.
  template <class Visit>
  void for_each(std::uint32_t first, std::uint32_t end, Visit visit) const {
    if (passes_all_) {
      const SourceSet all = SourceSet::all();
      for (std::uint32_t i = first; i < end; ++i) visit(i, all);
    }
    auto each = std::ranges::lower_bound(passed_, first, {}, &Passed::origin);
    for (; each != passed_.end() && each->origin < end; ++each) visit(each->origin, each->set);
  }
  std::size_t bytes() const;

 private:
  struct Passed {
    std::uint32_t origin;  ///< Its place among the transfer's.
    SourceSet set;
  };

  bool passes_all_ = true;
  std::vector<Passed> passed_;
};

}  // namespace spikemux::routing
