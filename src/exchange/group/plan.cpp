#include "exchange/group/plan.hpp"

#include <algorithm>
#include <optional>

#include "spikemux/hubs.hpp"

namespace spikemux::group {
namespace {

/// A hub sends its pool an extra frame once it has so much, and not only the rest after the slowest.
constexpr double early_share_of_hubs = 0.7;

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

/// The wide stage comes last, where it brings many small frames that the workers deliver as they come.
std::uint32_t last_radix_between(Machine machines, const RouteShape& shape) {
  const bool saves_a_stage = machines <= shape.most_in_two_stages && stages_for(machines, shape.radix) > 2;
  return saves_a_stage ? (machines + shape.radix - 1) / shape.radix : even_radix(machines, shape.radix);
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

Layout::Layout(const Machines& machines, std::uint32_t rows)
    : rows_(machines.count() >= 2 * rows ? rows : 1), position_of_(machines.processes()) {
  const std::vector<Arc> each_row = split({0, machines.count()}, rows_);
  for (Machine nth = 0; nth < machines.count(); ++nth) {
    const Machine machine = each_row[nth % rows_].first + nth / rows_;
    machine_starts_.push_back(size());
    for (const Rank rank : machines.ranks_on(machine)) {
      position_of_[rank] = size();
      rank_at_.push_back(rank);
    }
  }
  machine_starts_.push_back(size());
}

RoutePlan Layout::direct(Rank rank) const {
  const Position self = position_of(rank);
  Stage stage;
  for (std::uint32_t distance = 1; distance < size(); ++distance) {  // so that not all start with one peer
    const Position origin = wrap(self + size() - distance);
    stage.sends.push_back({rank_at(wrap(self + distance)), {self, 1}});
    stage.receives.push_back({rank_at(origin), {origin, 1}});
  }
  return size() == 1 ? RoutePlan{} : RoutePlan{stage};
}

// Each piece of `group` first shares its data within itself. Then every member swaps that with the member at
// the same place in each other piece. Where that piece is too short, its last member of the same row serves.
void Layout::add_butterfly(RoutePlan& plan, const Units& units, Arc group, std::uint32_t self,
                           std::uint32_t radix, std::uint32_t last_radix, std::uint32_t rows) const {
  if (group.count == 1) return;
  std::vector<Arc> pieces = split({0, group.count / rows}, last_radix);
  for (Arc& piece : pieces) piece = {group.first + piece.first * rows, piece.count * rows};
  pieces.back().count += group.count % rows;
  const Arc own = piece_with(pieces, self);
  const std::uint32_t own_rows = own.count >= 2 * rows ? rows : 1;
  add_butterfly(plan, units, own, self, radix, even_radix(own.count / own_rows, radix), own_rows);

  std::rotate(pieces.begin(), std::find(pieces.begin(), pieces.end(), own), pieces.end());
  const std::uint32_t place = self - own.first;
  const auto member = [&](Arc piece, std::uint32_t at) { return rank_at(units.start(piece.first + at)); };
  const auto serving = [&](Arc piece, std::uint32_t at) {
    while (at >= piece.count) at -= rows;
    return at;
  };
  Stage& stage = plan.emplace_back();
  for (const Arc other : std::span(pieces).subspan(1)) {
    stage.receives.push_back({member(other, serving(other, place)), units.positions(other)});
    for (std::uint32_t at = place; at < other.count && serving(own, at) == place; at += rows) {
      stage.sends.push_back({member(other, at), units.positions(own)});
    }
  }
}

RoutePlan Layout::by_way_of(Position parent, Arc own) const {
  return {{{{rank_at(parent), own}}, {{rank_at(parent), all_but(own)}}, true}};
}

RoutePlan Layout::pooling(const std::vector<Arc>& children, RoutePlan plan) const {
  if (children.empty()) return plan;
  plan.emplace(plan.begin());
  plan.emplace_back();
  for (const Arc child : children) {
    plan.front().receives.push_back({rank_at(child.first), child});
    plan.back().sends.push_back({rank_at(child.first), all_but(child)});
  }
  return plan;
}

Machine Layout::machine_at(Position position) const {
  return static_cast<Machine>(std::ranges::upper_bound(machine_starts_, position) - machine_starts_.begin() -
                              1);
}

RoutePlan Layout::between_machines(Machine machine, const RouteShape& shape) const {
  const Units each(&machine_starts_);
  RoutePlan plan;
  if (shape.hubs.empty()) {
    add_butterfly(plan, each, {0, machines()}, machine, shape.radix,
                  last_radix_between(machines() / rows_, shape), rows_);
    return plan;
  }

  const std::size_t pools = shape.hubs.size();
  const auto pool_at = [&](std::size_t index) {
    const Machine first = first_in_pool(index, pools, machines());
    return Arc{first, first_in_pool(index + 1, pools, machines()) - first};
  };
  std::size_t own = 0;
  while (!holds(pool_at(own), machine)) ++own;
  const Arc pool = pool_at(own);
  if (machine != shape.hubs[own]) return by_way_of(each.start(shape.hubs[own]), each.positions({machine, 1}));

  Stage& swap = plan.emplace_back();
  for (std::size_t distance = 1; distance < pools; ++distance) {
    const std::size_t other = (own + distance) % pools;
    const Rank peer = rank_at(each.start(shape.hubs[other]));
    swap.sends.push_back({peer, each.positions(pool)});
    swap.receives.push_back({peer, each.positions(pool_at(other))});
  }
  std::vector<Arc> members;
  for (Machine member = pool.first; holds(pool, member); ++member) {
    if (member != machine) members.push_back(each.positions({member, 1}));
  }
  plan = pooling(members, std::move(plan));
  if (!members.empty()) plan.back().early_origins = static_cast<Rank>(size() * early_share_of_hubs);
  return plan;
}

RoutePlan Layout::routed(Rank rank, const RouteShape& shape) const {
  const Position self = position_of(rank);
  if (machines() == 1 && size() <= shape.most_unpooled) {
    RoutePlan plan;
    add_butterfly(plan, Units(nullptr), {0, size()}, self, shape.radix, even_radix(size(), shape.radix));
    return plan;
  }
  const Machine machine = machine_at(self);
  const Branch branch = find_branch(Units(&machine_starts_).positions({machine, 1}), self, shape.fan_in);
  RoutePlan plan = pooling(branch.children, branch.parent ? by_way_of(*branch.parent, branch.subtree)
                                                          : between_machines(machine, shape));
  if (!branch.children.empty() && machines() > 1) plan.back().early_origins = 1;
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
