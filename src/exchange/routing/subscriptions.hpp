// Which sources' spikes a process wants, and which it passes on over each link of its plan.
#pragma once

#include <span>
#include <vector>

#include "exchange/group/member.hpp"
#include "spikemux/placement.hpp"

namespace spikemux::routing {

/// Some of one rank's sources, by index. All and none take no memory.
class SourceSet {
 public:
  SourceSet() = default;
  /// A bit for each of `sources`.
  SourceSet(std::vector<std::uint64_t> bits, std::uint32_t sources);
  static SourceSet read(ByteReader& reader, std::uint32_t sources);
  void write(ByteWriter& writer) const;

  bool is_all() const { return all_; }
  bool is_none() const { return !all_ && bits_.empty(); }
  bool contains(std::uint32_t index) const {
    return bits_.empty() ? all_ : (bits_[index / 64] >> index % 64 & 1) != 0;
  }
  void merge(const SourceSet& other, std::uint32_t sources);
  /// Becomes all if it holds at least this share of them.
  void round_up(std::uint32_t sources, double share);
  std::size_t bytes() const { return sizeof(*this) + bits_.capacity() * sizeof(std::uint64_t); }

 private:
  std::vector<std::uint64_t> bits_;
  bool all_ = false;
};

/// One set for each origin of a transfer, or no sets if all is passed on.
using Filter = std::vector<SourceSet>;

struct Subscriptions {
  std::vector<SourceSet> wanted;             ///< By position.
  std::vector<std::vector<Filter>> filters;  ///< By stage and send.
  std::size_t bytes() const;
};

/// Collective. Where at least `whole_share` of an origin's sources are wanted, its block is passed on whole.
Subscriptions subscribe(group::Member& member, const group::Plan& plan, const Placement& placement,
                        std::span<const std::uint64_t> wanted, double whole_share);

}  // namespace spikemux::routing
