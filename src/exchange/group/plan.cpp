#include "exchange/group/plan.hpp"

#include <algorithm>
#include <optional>

namespace spikemux::group {
namespace {

bool holds(Arc arc, std::uint32_t index) { return index - arc.first < arc.count; }

/// At most `parts` pieces, whose sizes differ by at most one.
std::vector<Arc> split(Arc whole, std::uint32_t parts) {
  std::vector<Arc> pieces;
  Position first = whole.first;
  for (std::uint32_t i = 0; i < std::min(parts, whole.count); ++i) {
    pieces.push_back({first, whole.count / parts + (i < whole.count % parts ? 1 : 0)});
    first += pieces.back().count;
  }
  return pieces;
}

Arc piece_with(const std::vector<Arc>& pieces, std::uint32_t index) {
  return *std::find_if(pieces.begin(), pieces.end(), [&](Arc piece) { return holds(piece, index); });
}

std::uint32_t stages_for(std::uint32_t count, std::uint32_t radix) {
  std::uint32_t stages = 0;
  for (std::uint64_t reach = 1; reach < count; reach *= radix) ++stages;
  return stages;
}

/// The smallest radix that needs no more stages than `radix` does.
std::uint32_t even_radix(std::uint32_t count, std::uint32_t radix) {
  while (radix > 2 && stages_for(count, radix - 1) == stages_for(count, radix)) --radix;
  return radix;
}

/// A process's place in the tree over one machine. Every subtree's root is its first position.
struct Branch {
  Arc subtree;
  std::optional<Position> parent;
  std::vector<Arc> children;
};

Branch find_branch(Arc machine, Position self, std::uint32_t fan_in) {
  Branch branch{machine, std::nullopt, {}};
  while (true) {
    branch.children = split({branch.subtree.first + 1, branch.subtree.count - 1}, fan_in);
    if (branch.subtree.first == self) return branch;
    branch.parent = branch.subtree.first;
    branch.subtree = piece_with(branch.children, self);
  }
}

}  // namespace

class Layout::Units {
 public:
  /// Null if every rank is a unit.
  explicit Units(const std::vector<Position>* starts) : starts_(starts) {}
  Position start(std::uint32_t unit) const { return starts_ ? (*starts_)[unit] : unit; }
  Arc positions(Arc units) const {
    return {start(units.first), start(units.first + units.count) - start(units.first)};
  }

 private:
  const std::vector<Position>* starts_;
};

Layout::Layout(const Machines& machines) : position_of_(machines.processes()) {
  for (Machine machine = 0; machine < machines.count(); ++machine) {
    machine_starts_.push_back(size());
    for (const Rank rank : machines.ranks_on(machine)) {
      position_of_[rank] = size();
      rank_at_.push_back(rank);
    }
  }
  machine_starts_.push_back(size());
}

Plan Layout::direct(Rank rank) const {
  const Position self = position_of(rank);
  Stage stage;
  for (std::uint32_t distance = 1; distance < size(); ++distance) {  // so that not all start with one peer
    const Position origin = wrap(self + size() - distance);
    stage.sends.push_back({rank_at(wrap(self + distance)), {self, 1}});
    stage.receives.push_back({rank_at(origin), {origin, 1}});
  }
  return size() == 1 ? Plan{} : Plan{stage};
}

// Each piece of `group` first shares its data within itself. Then every member swaps that with the member at
// the same place in each other piece. A shorter piece's last member also serves a longer piece's last.
void Layout::add_butterfly(Plan& plan, const Units& units, Arc group, std::uint32_t self,
                           std::uint32_t radix) const {
  if (group.count == 1) return;
  std::vector<Arc> pieces = split(group, even_radix(group.count, radix));
  const Arc own = piece_with(pieces, self);
  add_butterfly(plan, units, own, self, radix);

  std::rotate(pieces.begin(), std::find(pieces.begin(), pieces.end(), own), pieces.end());
  const std::uint32_t place = self - own.first;
  const auto member = [&](Arc piece, std::uint32_t at) { return rank_at(units.start(piece.first + at)); };
  Stage& stage = plan.emplace_back();
  for (const Arc other : std::span(pieces).subspan(1)) {
    stage.receives.push_back({member(other, std::min(place, other.count - 1)), units.positions(other)});
    const std::uint32_t end = place + 1 == own.count ? other.count : std::min(place + 1, other.count);
    for (std::uint32_t at = place; at < end; ++at) {
      stage.sends.push_back({member(other, at), units.positions(own)});
    }
  }
}

Plan Layout::routed(Rank rank, const Shape& shape) const {
  const Position self = position_of(rank);
  const auto machines = static_cast<std::uint32_t>(machine_starts_.size() - 1);
  Plan plan;
  if (machines == 1 && size() <= shape.most_unpooled) {
    add_butterfly(plan, Units(nullptr), {0, size()}, self, shape.radix);
    return plan;
  }

  const Units units(&machine_starts_);
  const auto machine = static_cast<Machine>(
      std::upper_bound(machine_starts_.begin(), machine_starts_.end(), self) - machine_starts_.begin() - 1);
  const Branch branch = find_branch(units.positions({machine, 1}), self, shape.fan_in);
  const auto all_but = [&](Arc arc) { return Arc{wrap(arc.first + arc.count), size() - arc.count}; };
  Stage pool;
  Stage spread;
  for (const Arc child : branch.children) {
    pool.receives.push_back({rank_at(child.first), child});
    spread.sends.push_back({rank_at(child.first), all_but(child)});
  }

  if (!branch.children.empty()) plan.push_back(pool);
  if (branch.parent) {
    const Rank parent = rank_at(*branch.parent);
    plan.push_back({{{parent, branch.subtree}}, {{parent, all_but(branch.subtree)}}, true});
  } else {
    add_butterfly(plan, units, {0, machines}, machine, shape.radix);
  }
  if (!branch.children.empty()) plan.push_back(spread);
  return plan;
}

std::vector<Rank> Layout::neighbours(Rank rank) const {
  std::vector<Rank> peers;
  for (const Stage& stage : routed(rank)) {
    for (const Transfer& transfer : stage.sends) peers.push_back(transfer.peer);
    for (const Transfer& transfer : stage.receives) peers.push_back(transfer.peer);
  }
  std::sort(peers.begin(), peers.end());
  peers.erase(std::unique(peers.begin(), peers.end()), peers.end());
  return peers;
}

}  // namespace spikemux::group
