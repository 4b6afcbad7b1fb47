// Which disks get the copies of the record.
//
// The first site holds all of it, for the readers. The *head*, which is all of a small record, also lies on
// the other keepers. From four sites on, each later *stripe* also lies on three other sites, which outlast
// each rack. So a lost disk takes only a part, and no recovery has to read or refill the first site's copy.
// journal/a-record-of-any-age.md and journal/every-copy-after-a-recovery.md have the reasons.
#pragma once

#include <cstdint>

#include "checkpoint/epoch/context.hpp"

namespace spikemux::checkpoint {

inline bool spreads_record(const Context& context) { return context.sites.count() >= 4; }
/// Whether the stripes are safe without the first site. They are not if all other sites are in one rack.
bool can_do_without_first(const Context& context);

/// Gives work to the sites that have had least. All processes make the same choices.
class SiteChoice {
 public:
  explicit SiteChoice(const Context& context)
      : ring_(context.ring),
        does_without_first_(can_do_without_first(context)),
        loads_(context.sites.count()) {}

  /// The sites beside the first that a stripe on the `holders` lacks. `seed` decides among equals.
  std::vector<Machine> to_be_enough(std::vector<Machine> holders, std::uint64_t seed) const;
  Machine least_loaded(std::span<const Machine> sites, std::uint64_t seed) const;
  void add_load(Machine site, std::uint64_t load) { loads_[site] += load; }

 private:
  std::pair<std::uint64_t, Digest> rank_of(Machine site, std::uint64_t seed) const;
  std::vector<Machine> candidates_beside(std::span<const Machine> holders, std::uint64_t seed) const;

  const Ring& ring_;
  bool does_without_first_;
  std::vector<std::uint64_t> loads_;
};

/// Where an epoch's new segments go.
class Stripes {
 public:
  /// `head_bytes` is the size of the head, if that has not ended.
  Stripes(const Context& context, Step head_end, std::uint64_t head_bytes)
      : context_(context), choice_(context), head_end_(head_end), head_bytes_(head_bytes) {}

  /// The sites for the segment that begins after that step.
  const std::vector<Machine>& holders_after(Step step);
  void on_stored(StepRange range, std::uint64_t bytes);
  Step head_end() const { return head_end_; }

 private:
  const Context& context_;
  SiteChoice choice_;
  Step head_end_;
  std::uint64_t head_bytes_;
  std::vector<Machine> holders_;  // of the open stripe, if there is one
  Step stripe_after_ = 0;
  std::uint64_t stripe_bytes_ = 0;
};

}  // namespace spikemux::checkpoint
