#include "exchange/group/sign_summary.hpp"

namespace spikemux::group {
namespace {

/// The signs of so few ranks are no longer than the rest of their message.
constexpr std::size_t most_told_exactly = 48;
constexpr std::size_t states = 4;
constexpr std::size_t age_classes = 3;

}  // namespace

SignSummary::SignSummary(const Layout& layout, Rank rank) : parts_(layout.size()) {
  for (const Stage& stage : layout.routed(rank)) {
    for (const Transfer& transfer : stage.receives) {
      for (std::uint32_t i = 0; i < transfer.origins.count; ++i)
        parts_[layout.rank_at(layout.at(transfer.origins, i))] = static_cast<std::uint16_t>(part_count_);
      ++part_count_;
    }
  }
}

std::vector<LifeSign> SignSummary::of(const LifeSigns& signs, const Limits& limits) const {
  std::vector<LifeSign> summary(signs.all().begin(), signs.all().end());
  if (summary.size() <= most_told_exactly) return summary;
  std::vector<LifeSign> oldest(part_count_ * states * age_classes);
  const auto for_each_alike = [&](const auto& visit) {
    for (Rank rank = 0; rank < summary.size(); ++rank) {
      const std::size_t age_class = signs.age(rank) < limits.young ? 0 : signs.age(rank) < limits.old ? 1 : 2;
      const std::size_t kind = parts_[rank] * states + static_cast<std::size_t>(signs.state(rank));
      if (age_class != 1 || limits.are_rest_alike)
        visit(summary[rank], oldest[kind * age_classes + age_class]);
    }
  };
  for_each_alike([](LifeSign sign, LifeSign& of_all) { of_all = std::max(of_all, sign); });
  for_each_alike([](LifeSign& sign, LifeSign of_all) { sign = of_all; });
  return summary;
}

}  // namespace spikemux::group
